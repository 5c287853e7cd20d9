# TOOL-26 and TOOL-27: what `--as-of latest` means

[An audit](final-promise-audit.md) by a model found TOOL-26, and the model tester `archive` TOOL-27. A model wrote the fixes and this entry.

`latest` is now the greatest time that a replay accepts. A refusal that an earlier time avoids carries that limit, and the search repeats below it.

| How it showed | Cause | Fix |
|---|---|---|
| With `--prefix`, the decisions of pending intents were not archived yet | Only the requested keys' logs counted | The homes join the search |
| After an interrupted prefix restore, no recent time could be restored, but the status reported them | Fences were ignored | The status and `latest` stay before the clear, and the refusal names its time |
| Entries that awaited their upload were called corruption (TOOL-26) | Names cannot tell them from a gap | The last position that the successor has logged can. While it lists them as missing for under 10 s, the log counts as ending there: exit code 5, or an earlier `latest` |
| A base that finished meanwhile prevented `--resume` | It changed the sections, and so the marker's key | The marker lists its bases, up to 20,000 |

Lowering `latest` below *every* gap was rejected: one lost file would then silently restore a state that is hours old. A bound on a file's age was rejected too, because it gives another answer once the cluster has died.

**Tests.** Those of internal/tools/pointintime/replay_test.go, and `TestRestorableTimeStaysWhileKeysAreHalfRestored`. The three scripts pass.

**Cost.** When the search repeats, so does the replay.
