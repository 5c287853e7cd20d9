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

No fix was made. Faster relief would shorten the overload.

**Test.** `TestReliefOfMildOverloadFailsNoWrite` is the second row.

`TestKnownBugReliefOfMildOverloadFailsWrite` is the third row, and needs `-relief-seeds 20`. It stops at the first failed write, which was a rejection in seed 4.
