# HANG-7: each new leader handed over before its first entry committed

**Found by** a rerun of `reports/slow-syncs-repeat-elections.sh` at 5ab7676, which failed 4 of 4 times. It is a regression of HANG-3's fix.

**Symptom.** With log syncs of 1 s and one node down, 11 of 16 shards did not serve after 41 s and 137 candidacies. Every election succeeded.

**Cause.** A leader that had not applied the entries of earlier terms after 1 s handed over, in case another member had less to apply. That wait also includes the commit of its own first entry, which took longer on both voters. The timer stood in for evidence.

**Fix.** It hands over only if it is itself behind in applying committed entries, by the test that a successor must pass (`isCurrent`).

**Test.** `TestTwoVotersWithSlowSyncsElectLeader` ended at the election, and so missed this. It now also requires the leader to keep its term and answer a read. Two of its three variants fail without the fix. The script passes with syncs of 0.5, 1 and 2 s, in 3, 5 and 11 s, with one candidacy for each shard.

**Cost.** None measured.
