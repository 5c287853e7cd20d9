# LOAD-12: requests failed during relief (open, not reproduced)

**Found by** benchmark runs, in [relief.md](relief.md#latest-results) and [load-splits.md](load-splits.md), which give the likely causes.

| Run | Result |
|---|---|
| The simulation of `TestOverloadEndsAndPlacementComesToRest` at 1.1 times the CPU's or the disk's capacity, seed 1, 15 s | No failure. The longest write took 0.2 and 0.8 s, against 1.5 s without automation |
| `bench onsale --seed 1 --local-nodes 6 --shard-size 16MiB --no-split --rate 100000 --mix sell-out --duration 20s`, on three shared cores | One split, and 365,889 failures, of which the driver never sent 358,906. No write was lost or repeated |

The second is plain overload: where all nodes share their cores, no move adds capacity. The original cases need cores of their
own for nine nodes, which were not available. No test shows the bug, and no fix was attempted.
