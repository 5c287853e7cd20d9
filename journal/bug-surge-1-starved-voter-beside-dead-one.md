# SURGE-1: a sale with one voter dead and another starved

**Found by** a model's runs of the fleet. A model traced it and wrote these fixes.

## Why a sale got under 8,000 writes/s

It recurred in the first [new run](fleet.md#a-zones-repair-with-and-without-yielding): 2,000 to 11,000 writes/s for 36 s, and 2 million failed requests.

1. Relief began to move the whole shard, 2.3 GB, off its starved follower.
2. The leader died, and that follower won the election. With a voter down it [never counted as slow](bug-surge-8-starved-node-after-zone-loss.md), and placement transfers no moving shard. It led seven shards on 0.9 cores, and the other voter none.
3. Only a *follower's* move yielded to a split, and the node's projected work already lacked the shard. So nothing happened until the copy had ended, after 41 s.

The node applied 17,000 to 24,000 writes/s, of which its six quiet shards took 12,000. So no CPU was lost; the wrong node led, and the shard stayed whole.

## What else showed

On one machine, six nodes of one core took a sale of 512 MiB and 30,000 writes/s. Its leader died at the surge, and both other voters had a sixth of a core.

| Observation | Change | Test |
|---|---|---|
| The fleet: the move above | A hot shard of over 1 GiB splits before it leaves a starved follower | `TestLargeHotShardSplitsBeforeItLeavesStarvedFollowers` |
| | A large shard with a backlog splits although its starved leader is leaving | `TestLargeShardSplitsAlthoughItsStarvedLeaderIsMoving` |
| Children split again on the same starved voters, which cancelled their moves | A shard under 512 MiB that needs a starved follower ends its moves first | `TestSplitDiscardsNoMoveOfSmallShardThatNeedsStarvedFollower` |
| Nine such grandchildren counted as quiet, and stayed for the rest of the run | A quiet shard that needs the node waits 10 s, not 60, and no time if it has a backlog. Its silent voter is replaced first | `TestQuietShardsThatNeedStarvedVotersLeaveOnceTheirBacklogGrows` |
| Moves off a node that led nothing were never urgent. 180 MB took 25 s | The shards that wait for a starved follower count as its backlog | `TestMovesOffStarvedFollowerAreUrgentWhileItsShardsHaveBacklog` |
| The fleet: children had their parent's readings, without a backlog. Their moves ran at 130 MB/s, against 275 when urgent, beside one for balance | New children that need a starved follower move urgently, and balance waits | `TestAllChildrenThatNeedStarvedFollowerMoveAtOnceAndBalanceWaits` |
| The fleet: just under 2 GiB split into three, not six | The count of children by size rounds up | `TestChildCountBySizeRoundsUp` |

**One change did harm at first.** On the fleet, three quiet shards replaced their dead voter beside the sale's children, from the same source, and went first because they were smaller. They now wait for the hot ones (`TestQuietShardsLeaveStarvedVotersAfterHotOnes`).

## Results

| Both survivors with a sixth of a core, on a crowded machine, in alternation | Failed or unknown, of a million |
|---|---|
| Before | 302,868; 332,973; 245,203 |
| After | 501,677; 108,486; 497,666 |

**So that case is no better, and was worse in two runs of three.** In the first of those, the driver stalled for 3.6 s. In the other, three copies took 17 to 25 s, although one or more were urgent. Two causes were suspected, and [tested later](#both-survivors-kept-leading). Both nodes now count as slow and so both keep leading, where one used to hand everything over and then had its CPU for copies. And each [challenged](source-races.md) the other's copies, so six ran for three moves. The system shard's leader was one of them and handed over, so its successor did not know the children as new.

With one starved voter, the script of [LOAD-39](bug-load-39-starved-voter-leads.md) still passes.

On the fleet, the final build failed none, 951,227 and 169,989 of the sale's requests, against 2,024,777 and 355,727 before. A run without these changes also failed none, so **the fleet shows no gain beyond its noise.** No later run kept the shard whole on a starved leader.

## Both survivors kept leading

Another model repeated that case, with the builds interleaved on otherwise unused cores of a crowded machine.

| Build | Failed or unknown, thousands | Runs in which one survivor led nothing |
|---|---|---|
| Before | 568, 236, 210, 131, 214, 207 | 6 of 6 |
| After | 408, 170, 547, 423, 88, 174 | 0 of 6; in the best, from about 10 s after the surge |
| After, with races between slow nodes only if the source has stalled | 569, 543 | 0 of 2 |
| After, without races | 402, 271 | 0 of 2 |
| After, without the verdict by starvation | 51, 10 | 2 of 2 |
| With the fix below | 1, 328, 81, 129 | 4 of 4 |

The first two rows overlap, so the counts alone prove no regression. But the logs differ in every run, and the verdict cancelled the gain of the other changes. Races occur in the earlier build too, and removing them did not help.

**Cause.** Both survivors declared themselves slow, and a slow leader hands over only to a voter that is not. So both led, and their snapshots waited behind their requests. Four urgent copies of 60 MB took 17 s from such a node. In the earlier build, a survivor that led nothing sent two of 87 MB in under 4 s.

**Fix.** A starved node is not slow for that reason while one of its shards has no answering voter with clearly more CPU. The comparison of latencies then decides, as it did before, and made one of the two hand over. The test is `TestStarvedNodeIsNotSlowWhileOneShardHasOnlyStarvedVoters`.

**Cost.** The verdict covers the whole node. So the other of the two keeps its remaining shards' leaderships until placement moves them. The quiet shards failed no request in those four runs. The fix was not run on the fleet.

## What stands in the way

- In the worst run, both survivors had 0.9 cores. They served 6,000 to 39,000 writes/s while they sent 2 GiB, for 12 to 31 s. Two quiet shards moved beside the children even so, which was not traced.
- A shard splits into only three while one of its voters is unhealthy, as in two runs. Each child of 700 MB then took 9 to 18 s.
- A dead voter's replacement must be in its zone. On noisy hosts, one child had no move for 23 s, probably because no node there could take work.
