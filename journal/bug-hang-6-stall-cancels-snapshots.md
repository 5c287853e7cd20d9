# HANG-6: a stalled leader cancelled the snapshots that would end the stall

**Found by** the model tester `reports`, with `reports/stalled-leader-cancels-snapshots.sh`.

**Symptom.** With one corrupt and one lagging follower, the leader stepped down every 4 s, was elected again, and restarted both snapshots. The shard never served.

**Cause.** Nothing commits until a snapshot has arrived. The leader took that for a stall that another leader might not have, and the end of its term cancels its transfers.

**Fix.** A leader that waits for a quorum stays while a voter has accepted its snapshot. A transfer whose peer falls silent ends by itself, and the leader may then step down.

The tester's lead nearby was real too. A leader that discarded its state within a term cancelled its transfers without telling raft, which then sent that follower nothing more. `followers.close` now reports them as failed.

**Rejected.** Counting sent bytes as progress fails when a transfer waits 4 s behind other shards' snapshots, or for the receiver's disk.

**Tests.** `TestLeaderStaysWhileBothFollowersReceiveSlowSnapshots` and `TestSnapshotRestartsAfterLeaderDiscardsItsStateWithinTerm` fail on 729ebc2. In the script, the shard served after 10 s, the time of one snapshot (one run).

**Cost.** A leader whose entries do not reach one follower, although its heartbeats do, stays until the other follower's snapshot ends.
