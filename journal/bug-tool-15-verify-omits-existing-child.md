# TOOL-15: `--verify` reported success for one of two children

**Found by** the model tester `elections`: `elections/split-verify-omits-child-after-restart.sh`.

**Symptom.** A node restarted with one child flushed and one pending. `split status --wait` printed "ok" for it with 100 of 2,000 records, and exited with 0.

**Cause.** The result counted only the children that this cutover built. A child from an earlier snapshot had the same effect.

**Fix.** Those children are still compared. The result then says how many were not, and the command exits with 4.

**Tests.** `TestReplayThatBuildsOneChildDoesNotVerifySplit` fails without the fix. `TestCutoverDoesNotRecreateChildThatCameBySnapshot` required the false success. It now requires compared rows, no mismatch and that error.
