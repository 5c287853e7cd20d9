# TOOL-6: `shard prepare` misreported what it had done

**Found by** the model tester of status commands, with `status/prepare-succeeds-without-spreading.sh` and `status/prepare-exits-5-after-splitting.sh`, and that of splits with `split/prepare-repeat.sh`.

**Symptom.** It exited 0 without spreading, split again when repeated, and exited 5 after a split.

**Cause.** A scatter skipped shards with an unavailable voter and did not count them. `--parts` ignored existing boundaries. The last refusal became the exit code.

**Fix.** The directory refuses such a scatter as unavailable, before it pins anything; the command retries for a minute. Counting those shards as pending was rejected, because a scatter that never ends renews its pins indefinitely. An existing boundary replaces a chosen key that is within half a part's rows of it. After a split, codes 3 and 5 become 4. Still open: on an empty prefix, `--parts` guesses keys, as its help says; nothing is known there from which to choose better ones. For any keys that it picks, some later rows fall between two of them. A refusal would break a documented use of 729ebc2, for random IDs, which `split/prepare-repeat.sh` relies on too.

**Regression.** The first fix counted every existing shard toward `--parts`, even an empty one, so the command exited 0 with 1,940 of 2,000 rows in one shard. The model tester of commands found that with `commands/prepare-counts-empty-shards.sh`. The test had required that result; it now counts the shards that hold the rows too.

**Test.** `TestToolsReportMissingNodes`, `TestRepeatedPrepareAddsOnlyMissingParts`. Only the script covers the exit code.

**Cost.** With a voter down and no node to replace it, the command splits and then exits 4.
