# TOOL-2: under a leader of 7744f2b, `cluster status --wait` took a stopped voter for current

**Found by** the model tester `upgrades`, with `status-wait-ignores-damaged-voter.sh` and `status-wait-returns-during-recovery.sh`.

**Symptom.** The command returned while a voter's store was corrupt, or while the voter waited to confirm a peer's rollback. The next stop of a rolling restart ended the shard's writes.

**Cause.** 7744f2b counts a silent follower on a live node as current, by its last applied index.

**Fix.** At cluster version 1, the command also asks each live node for its replicas that cannot vote, and waits for those that are voters. Doing that in the node was rejected, because the endpoint may itself run 7744f2b.

**What failed.** The first version also waited for a node that it could not ask, and so never returned behind a load balancer (the model tester `links`, `status-wait-needs-every-address.sh`). Such a node is now skipped [after 7 s](bug-tool-21-wait-ignores-hung-node.md), so the bug remains where neither the node nor an upgraded endpoint can be dialed. Only that script covers this.

**Test.** `TestStatusWaitsForDamagedVoterUnderReleasedLeader` fails without the fix. Both scripts pass.

**Cost.** At version 1, one connection to each node for each poll that finds no other obstacle.

## The node's own report had two gaps

**Found by** CI, where the test above failed once: `--wait` returned while the snapshot was being installed, and `node status` then listed the replica again.

**Cause.** The node listed a replica that does not run only if its record said damaged. An installation makes the record active, syncs it, and only then starts the replica, so a poll during that sync found nothing. A pending child and a stopping replica were omitted too. And a recovering replica's first view had no reason, until its queue had run.

**Fix.** An active or damaged record without a running replica is listed, and at version 1 a pending one. The first view takes its reason from the record.

**Test.** `TestRebuiltReplicaIsListedAsUnavailableUntilItVotes` suspends the installation, and then reads the report after every simulated event. It fails without either part. `TestUnstartedChildIsListedAsUnavailableDuringUpgrade` covers the child.

**Cost.** `splitkv_unavailable_replicas` briefly counts a replica that starts or stops. Its alert waits 5 minutes.
