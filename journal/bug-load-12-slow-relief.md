# LOAD-12: requests failed during relief (a matter of speed)

**Found by** benchmark runs, in [relief.md](relief.md#latest-results) and [load-splits.md](load-splits.md), which give the likely causes.
Both offered more than the shard's nodes could serve, and moves take capacity before they add any. The first was relieved after 5 s.

These runs offer 1.1 times the capacity of one of nine nodes, with timeouts of 10 s:

| Run | Result |
|---|---|
| `bench onsale --seed 1 --local-nodes 9 --shard-size 16MiB --no-split --disk-throttle 5MiB --connections 4 --node-arg=--memory-limit=1GiB --rate 14300 --duration 50s`, on two cores | Two splits, no failure, and a longest pause of 746 ms. The worst second's p99 was 5.1 s |
| Simulated CPU or disk, 500 writes/s of 8 KiB, four seeds each | No failure |
| Simulated network, two seeds | Relieved after 15 s without a failure, and after 39 s with 14 of 21,586 writes failed or unknown |
| Each of the three at 100 writes/s, three seeds | No split in 60 s. With the network, 10 to 40% failed or ended unknown |

The last load is below `MinSaturatingCost`, so placement by design takes its nodes for slow, not saturated. No run hung, and no
check found a lost or repeated write. The sell-out needs cores of their own for nine nodes, which were not available. On three
shared cores it was plain overload: of 365,889 failures, the driver never sent 358,906.

**Cause and fix.** The first seconds of a relief took most of the saturated cores for snapshots, and the overloaded
leader kept receiving its excess. [busy-cluster-relief.md](busy-cluster-relief.md) has the measurements and the changes.

**Test.** `TestReliefOfMildOverloadFailsNoWrite` is the second and third rows. The third had a rejection in seed 4. With credits,
the client without probes and the new relief, seeds 1 to 20 failed no write in 30 s; we did not separate those three changes.
A saturated network still takes 12 to 17 s to relieve: two leaders in turn count as slow, so the third leads every child.
The runs on separate machines were not repeated.
