# TOOL-2: under a leader of 7744f2b, `cluster status --wait` took a stopped voter for current

**Found by** the model tester `upgrades`, with `status-wait-ignores-damaged-voter.sh` and `status-wait-returns-during-recovery.sh`.

**Symptom.** The command returned while a voter's store was corrupt, or while the voter waited to confirm a peer's rollback. The next stop of a rolling restart ended the shard's writes.

**Cause.** 7744f2b counts a silent follower on a live node as current, by its last applied index.

**Fix.** At cluster version 1, the command also asks each live node for its replicas that cannot vote, and waits for those that are voters. Doing that in the node was rejected, because the endpoint may itself run 7744f2b.

**What failed.** The first version also waited for a node that it could not ask, and so never returned behind a load balancer (the model tester `links`, `status-wait-needs-every-address.sh`). Such a node is now judged by its load report [after 7 s](bug-tool-21-wait-ignores-hung-node.md), as described below.

**Test.** `TestStatusWaitsForDamagedVoterUnderReleasedLeader` fails without the fix. Both scripts pass.

**Cost.** At version 1, one connection to each node for each poll that finds no other obstacle.

## The node's own report had two gaps

**Found by** CI, where the test above failed once: `--wait` returned while the snapshot was being installed, and `node status` then listed the replica again.

**Cause.** The node listed a replica that does not run only if its record said damaged. An installation makes the record active, syncs it, and only then starts the replica, so a poll during that sync found nothing. A pending child and a stopping replica were omitted too. And a recovering replica's first view had no reason, until its queue had run.

**Fix.** An active or damaged record without a running replica is listed, and at version 1 a pending one. The first view takes its reason from the record.

**Test.** `TestRebuiltReplicaIsListedAsUnavailableUntilItVotes` suspends the installation, and then reads the report after every simulated event. It fails without either part. `TestUnstartedChildIsListedAsUnavailableDuringUpgrade` covers the child.

**Cost.** `splitkv_unavailable_replicas` briefly counts a replica that starts or stops. Its alert waits 5 minutes.

## A node that cannot be asked

**Cause.** The command trusted a node that it could reach neither directly nor through an endpoint.

**Fix.** The load report lists the shards of the node's unavailable replicas, and the command waits for those that are voters. A count would not do: a stopped replica does not know whether it is still a voter.

**Test.** `TestStatusWaitUsesReportOfNodeThatItCannotAsk`. On real processes, with 7744f2b as the leader and the only reachable endpoint, the command had returned after 10 s beside a damaged voter. It now returns after 23 s, once that runs, and after 9 s without damage. The field also passed through a leader and endpoint of 729ebc2.

**Cost.** One more pass over the node's replicas for each report.

**Still open.** A node that itself runs 7744f2b reports no such list, and its system leader overwrites the reported replica count. Refusing to trust it would never return behind a load balancer: `TestKnownBugStatusWaitTrustsEarlierReleaseThatItCannotAsk`.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
