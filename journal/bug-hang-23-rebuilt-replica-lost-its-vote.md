# HANG-23: with one node down, 3 s of read errors stopped a shard

**Found by** the model tester `stores`: `stores/brief-read-errors-lose-majority.sh`. It was a regression from the fix of LOSS-3, which stops a replica whose reads keep failing.

**Symptom.** The replica stopped, and a snapshot rebuilt it 0.24 s later. The shard then had no leader until its third node returned.

**Cause.** Every replica that a snapshot rebuilt started as recovering, and so needed a leader with a majority, or all other voters. The snapshot had deleted a store that would have been reinstated with its vote.

**Fix.** A damaged replica that keeps its ID also keeps its `recovering` flag, vote floor and recovered index (`keepsRaftState`).

**Why it may vote.** A damaged replica [keeps its term, vote and log](bug-loss-3-irreversible-damage.md), and a new disk epoch sets its flag. `Batch.Create` then does what Raft does with a snapshot. If the log has the snapshot's entry, the log stays. If the log ends before that entry or conflicts with it, the snapshot holds every local entry that can ever commit. The replica still recovers in three cases:

- The snapshot precedes the start of its log, which drops acknowledged entries.
- A start found that the store does not fit the log. The log may be the older of the two.
- An earlier release marked it, and recorded no reason.

**Tests.** `TestReplicaRebuiltFromSnapshotKeepsItsVote` fails without the fix. `TestRebuiltReplicaThatMayHaveForgottenVotesRecovers` shows who must not vote.

**Cost.** None.
