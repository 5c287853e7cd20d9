# SURGE-8: a starved node kept leading after a zone's loss

**Found by** a model's runs of the fleet. A model wrote this fix. [The first part](bug-surge-8-waiting-beside-idle-cores.md) of SURGE-8 had another cause.

**How it showed.** After a zone's loss, a node with a fifth of its cores called itself healthy and led 8 shards. They had a p99 of seconds, and failed requests.

**Cause.** A node was slow only if another voter would commit faster as the leader. With one voter down, both others are in every commit, so their estimates are equal, however starved one is. Placement's own rules did not make up for that:

- In a saturated cluster, a node needed 2.5 times its share of the work to count as overloaded.
- A shard that was moving took no transfer, and a quiet shard's leader filled no peer beyond 1.15 times the mean.
- The node's advice to clients compared it with its median *fellow voter*, so three starved voters all stayed gateways.

**Fix.** `leadership.starvationDetector` makes a node slow while it is starved and some majority needs it. Hand-overs, transfers, splits and placement already follow that verdict, also while frozen or moving. Nodes and placement now share one definition of starvation, `signals.IsStarved`, by the upper quartile of the peers. A starved node's overload also begins at the ordinary skew.

**Tests.** `TestStarvedLeaderHandsOverWhileAnotherVoterIsDead`, `TestStarvedNodeIsSlowOnlyWhileMajorityNeedsIt`, `TestRequiredNodeKeepsItsLeaderships`, `TestStarvedNodeIsRelievedInSaturatedCluster`, `TestSourceOfRepairsShedsLeadersToFollowerWithFarLessWork`.

**Result.** On [the fleet](fleet.md#a-zones-repair-with-and-without-yielding), the node with the competing process was slow in no second of one earlier run, and led 2 to 7 shards. In the three runs with the fix whose readings we looked at, it stayed slow after the zone's loss, and led none.

**What the fix caused.**

- At first, 1.6 times less CPU sufficed. Nodes with 1.3 of 4 cores for a few seconds gave ten shards to two peers, one of which then led 18. Now it takes half of a healthy node's.
- That still happened with 1.0 cores. The peer had a backlog for 20 s, and a p99 of up to 4.9 s, while the node had recovered and led nothing. A repair's snapshots excuse any saturation, and balance skips a shard that lacks a voter. `shedDegradedLeaders` now returns such leaderships. Its gain was not measured by itself.
- Two starved survivors were both slow, so [both kept leading](bug-surge-1-starved-voter-beside-dead-one.md#both-survivors-kept-leading).

**What stays.** The worst second of a repair was 1.1, 5.5 and 4.2 s, no better than before. In the last two runs, the hosts took over a core from four and two other survivors. No rule spares a voter its work as a follower, which `TestKnownBugRequiredFollowerWithoutCPUDelaysWrites` shows.
