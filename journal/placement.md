# Placement

## Problem

After a split both children sit on the parent's three nodes. Placement has to spread them within seconds, rebuild lost replicas, and otherwise do nothing: a needless move copies 25 GB, and an oscillating balancer does so forever.

## Decisions

### Termination by construction

Thresholds and cool-downs alone only slow an oscillation. Here each rule must lower its own measure and leave those of higher rules no worse: missing voters, shared failure domains, then the sums of squares of each node's work, replica count and leader count. `TestEachActionLowersThePotential` checks this on single actions with every delay removed. Two more properties check that random clusters come to rest when true CPU costs differ from the estimate by up to 2x, and that readings with 5% noise repeat no action. Each passed 1,200 random cases.

Three choices follow from that argument:

- **Decide on work, trigger on pressure.** CPU readings lag by a second, and saturate. Work is computed from shard rates and the projected layout, so it changes as soon as an action is decided. Pressure only says where to look.
- **Never move the leader's replica.** Where the leadership lands would be outside the plan. A drain transfers first.
- **Balance may not worsen work**, or it would undo relief.

The rule "the target ends below 85% of the source" also means that a single hot shard is never moved. That matters, because a move would block the split that it needs.

### Finding a target

Repairing a zone by comparing each shard with each node is 10,000 x 3,300 comparisons a round. Nodes are kept sorted within each zone, so a choice costs about one comparison for each zone. If the best node has no free slot, the shard waits, because a worse one would need a second move. The simulated loss of a zone takes exactly one move for each lost replica at every size (10,001 at 5,000 nodes), and 26 s after the timeout, whatever the size.

Ties among equally loaded nodes are broken by a hash of ID and count. By ID alone, shards would fall into a few disjoint triples, and a dead node would have only two sources of snapshots. [voter-sets.md](voter-sets.md) later gave up most of that spread for fewer packets.

## What real clusters showed

Runs of `bench onsale --local-nodes 6 --no-split --shard-size 2GiB --share-preload --disk-throttle 50MB --request-timeout 1s` at 70,000 to 90,000 writes/s. The machine was shared, with a load average of 50 to 130 on 32 cores, and p99 often exceeded 25 ms even at 2,000 writes/s. The order of events is reliable; latencies are not. Every run passed the checker.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| Overload with low CPU and no storage pressure | neither reading shows a slow log or a serial bottleneck | refusing 1% of requests counts as pressure | the first moves of three runs had this reason |
| Moves began 6.6 s after the cutover | children start with empty memory tables, so storage pressure vanishes for a while | pressure is remembered for 6 s | 0.7 to 1.2 s |
| The split began 28 s after the surge | refusals come in bursts between flushes, never for three windows in a row | storage pressure also starts a split | 15 to 33 s: no clear gain, as the pressure fluctuates too |
| A move never finished | with several tables waiting, the checkpoint waited for only one flush. The snapshot predated the learner, which refused it after receiving 1.3 GB | the checkpoint waits for every sealed table | snapshots are accepted |
| A second snapshot followed the first | a new child has no durable index yet, so no log was kept for its learner | keep the log from the applied index | one snapshot |
| A child split 0.1 s after its move, and blocked the next move for 15 s | the split's cool-down had expired during the move | 15 s of cool-down after a move | not measured |

Wrong guess: the unfinished move was first blamed on leaders that step down when their apply stalls. Logging the end of each transfer showed the real error in the next failing run. The modelled shards could have found none of the last three.

## Time to relief: not met

These are the first attempts. [relief.md](relief.md) has the later ones.

Disk-bound, last run (85,000/s, 50 MB/s): the split began 15 s after the surge and took 6 s; the moves began 1 s later. Each waited 6 s for its checkpoint, copied 1.3 GB in 30 s, and replayed the backlog for 26 s. They ended 86 s after the surge, against a target of 60 s, and p99 did not stay under 25 ms afterwards. The offered rate was probably above 1.5 times the sustained capacity, which could not be measured on this machine.

The copy and the replay are bound by the target's disk, which must write the child and all that arrives meanwhile. For a child of S bytes whose load takes a share u of a disk of B bytes/s, that is about S / (B (1 - u)). At 1.5 times the capacity u is 0.75, so 1 GB needs about 80 s at 50 MB/s and 40 s at 100 MB/s, less whatever compaction is put off. A faster decision cannot gain more than the first 15 s.

CPU-bound (one core a node, 90,000/s, 128 MiB): the split began 4 s after the surge and took 2.4 s, the two moves began 1.1 and 3.1 s later and took 3 to 4 s, and no request failed from 10 s after the surge. The pinned cores were shared with other processes, p99 never returned under 25 ms, and a run at 120,000/s never recovered. This needs separate machines. In the model, two hot leaders are apart within 2 s, and three actions in all end the pressure.

## Pacing by machine

Ten nodes on a machine ran 80 moves at once through one disk and one link. A machine now has twice a node's slots. One node's worth would be the strict reading, but makes the repair of such a machine ten times slower. A full machine's nodes sort last among the targets; with only a check at the start of a move, every shard would pick the same full node and wait. In simulation, with five nodes a machine, the repair of a zone now takes 42 s after the timeout instead of 26 s. The model gives a move 8 s however many share its disk, so it shows the cost and not the gain.

## Pins

An operator's pins are in the directory's head record. A record kind of their own would have been read by an older system leader as the settings, and so have unfrozen automation. The head's unknown fields are ignored.

## The system leader changed during each loaded repair

The logs of those runs are gone, so the cause is not proven. Reading found two paths that need load, and each was reproduced in a test and closed:

- The system shard writes a route for each finished move, which makes it a busy shard. Relief then transferred its leadership away from any node under pressure (`TestReliefKeepsTheSystemLeader`).
- A leader whose flush was slow sealed a table for every request to release log, four a second. At eight sealed tables it stopped applying, and a second later gave up its term (`TestLogReleaseDoesNotStallALeaderWhoseFlushIsSlow`). That transfer was silent, and is logged now.

The loss of a zone was not run again. [repair.md](repair.md) has the later pacing by delay, and the timeouts that outlast a system leader.

## Not done

- A shard moves one replica at a time, so the third node of a split waits for a second round of moves. By then neither child needs it for a quorum.
- Relief assumes equal nodes.

## The resulting limits

A new system leader continues each timeout from the last message that any other node has had from the silent one, and decides nothing in its first 4 s. Until then, a node that has not reported to it shows as unknown (`liveness_unknown`). When one of several nodes that fell silent together returns, the others get 10 s more, so a healing partition starts no repair. Raise `--dead-node-timeout` on the system shard's nodes above your reboot time if shards are large; a node that returns stops any repair that has not started.

- Shards share few sets of voters, which saves packets: two for each node of a new cluster. Repair, drain and balance prefer nodes that already share shards, but move nothing for that alone. Zones of equal size work best.
- The cluster starts at most 32 commands a second, and one more for every four nodes that have headroom.
- A shard does not return to a node within 30 s, unless for repair.
- A node sends two snapshots at once and receives two (eight of shards under 64 MiB), each at up to `--snapshot-rate`. All nodes of one `--machine` together send and receive twice as many, and for relief one node may send all of those, but only one for each saturated core or link, or two from one core that is far short of its demand. The moves of a shard that has had no leader for 5 s do not count. A target keeps its disk reserve.
- Moves yield to requests. Each node reports how long its pings queue (`queueing_delay_seconds` in `cluster status --output json`). Above a mean of 2 ms, a machine runs proportionally fewer moves: half as many at 4 ms, and a quarter from 8 ms on. Relief is exempt. A repair on saturated machines therefore leaves shards with two replicas for longer.
- If too few zones are left, replicas share one, and are separated again later. No replica moves to the machine of another; a repair waits for a third machine.
- A move whose target falls silent, drains or fills up is cancelled. After a failed move, its target gets no replica for 15 s, doubling up to 10 minutes, or until it restarts. After a failed transfer, the same holds for leaderships from balance, which also skips a follower that lags.
- A node that starts asks another to dial its `--advertise` address. An empty node gets no replica before the answer. While the dial fails, it gets none, and `cluster status` says why.
- Relief allows for the nodes' numbers of cores. Otherwise, relief and balance assume that all nodes are equal. Neither transfers the system shard's leader.

## The resulting limits

- Use equal nodes, in zones of equal size. Only relief allows for different numbers of cores.
- If too few zones are left, replicas share one, and are separated again later. No replica moves to the machine of another; a repair waits for a further machine.
- A node sends two snapshots at once and receives two (eight of shards under 64 MiB), each at up to `--snapshot-rate`. Moves other than relief yield to requests, so a repair takes longer on saturated machines.
- A node gets no replica while others cannot dial its `--advertise` address, and `cluster status` says why. After a failed move, its target gets none for 15 s, doubling up to 10 minutes, or until it restarts.

`splitkv cluster events` lists the last 8,192 splits, merges, moves, changes of leader and operators' commands, each with its reason and outcome. What happens while the system shard is down may be missing.

The new replica starts as a learner, and receives a snapshot from one of the voters. It verifies the files, replays the rest of the log, and replaces the old voter by joint consensus. The old replica is deleted about 5 s later. Idle nodes copy at full speed; busy ones slow down, to no less than 64 MiB/s.

Until joint consensus, `shard move ID --cancel` gives up a shard's moves, and so does a split. A move may take any time, but fails if its target does not answer in the first 10 s, is down for 30 s, or makes no progress for 2 minutes. Placement cancels a move whose target falls silent, drains or fills up.

Up to 20,000 shards can be pinned. At most 16 automatic splits run at once in the cluster; `shard list` shows why one was declined.

If shards are large, raise `--dead-node-timeout` on the system shard's nodes above your reboot time. A node that returns stops any repair that has not started. For 4 s after the system shard changes its leader, a node can show as unknown (`liveness_unknown`).
