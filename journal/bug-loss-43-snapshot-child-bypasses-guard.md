# LOSS-43: a child that a snapshot created counted an old copy of 7744f2b

**Found by** the model tester of `copies/`, with `copies/old-copy-seeds-child.sh`. 729ebc2 has it too.

**How it showed.** An upgraded node missed a split. A node of 7744f2b acknowledged a hold in a child on a copy of its
directory, and returned to the original. It sent the upgraded node a leaderless snapshot, and the two elected a leader
without the hold.

**Cause.** The guard of [LOSS-9](bug-loss-9-earlier-release-on-old-copy.md) trusted a shard that it did not list, on the
assumption that a replica from a snapshot recovers. A node that is known to have missed the cutover skips that recovery.
Messages that were parked for a future child passed for the same reason.

**Fix.** An unlisted shard takes the state of its nearest listed ancestor, found by ID and key range, and is unconfirmed
without one. The guard applies when a message reaches a running replica, so it covers parked messages, and an absent
replica is still reported to the sender.

**Safety.** An ancestor's confirmation by a commit precedes its cutover. The child is then younger than the guarded
process, which can have forgotten nothing of it. After a confirmation by recovery, the child recovers too unless the
cutover follows the floor.

**Test.** `TestChildFromSnapshotInheritsGuardAgainstEarlierRelease`. Its other variant checks that a confirmed process
still forms a majority with the new child.

**Cost.** A replica that moves in beside 7744f2b asks for a confirmation, at intervals of 400 ms, before it counts that node.
