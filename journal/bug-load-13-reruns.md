# LOAD-13: fixes whose case was never rerun (open)

**Found by** the model that listed the known bugs from this journal.

Each run is `splitkv bench onsale --seed 1`, with all nodes and the driver on three cores that other jobs shared. None lost or repeated a write.

| Case | Flags | Result |
|---|---|---|
| 34 concurrent `--verify` splits | `--local-nodes 3 --shard-size 1MiB --freeze-automation --onsales 34 --shards 34 --rate 500 --base-rate 100 --duration 12s --verify` | **Still there:** pauses of 4.0, 2.9 and 1.0 s, and 1.8 s in one run without `--verify`. No request failed. The cause was not traced |
| Zero goodput at ten times the capacity | `--local-nodes 3 --shard-size 16MiB --no-split --freeze-automation --rate 900000 --surge-at 2s --surge-end 14s --duration 26s` | 93,000/s applied, against 87,000/s in a closed loop, and recovery after the surge. But the excess never left the driver, and the original showed only on separate machines |
| Splitting on two working replicas | `--local-nodes 6 --shard-size 16MiB --no-split --rate 100000 --faults pause-follower --fault-duration 12s --split-at 3s --duration 20s` | Inconclusive: no split, 30,000/s applied, and 817,800 failed or unknown, of which the driver never sent 812,668 |
| A ready split that waited 65 s | Not run: it needs 120,000 writes/s, more than these cores serve | See [HANG-3](bug-hang-3-followers-apply-late.md) |
| 30 needless splits | Not run | |
| Founders that crashed in `cluster init` | Not run: it had 588 nodes | |

None of the six is thereby shown to be fixed.

**Test.** `taskset -c 0-2 go test ./test/benchmark -v -run TestKnownBugConcurrentVerifiedSplitsPauseWrites -saturate` runs the first. It depends on the machine.
