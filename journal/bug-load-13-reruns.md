# LOAD-13: fixes whose case was never rerun (partly fixed)

**Found by** the model that listed the known bugs from this journal.

Each run is `splitkv bench onsale --seed 1`, with all nodes and the driver on three cores that other jobs shared. None lost or repeated a write.

| Case | Flags | Result |
|---|---|---|
| 34 concurrent `--verify` splits | `--local-nodes 3 --shard-size 1MiB --freeze-automation --onsales 34 --shards 34 --rate 500 --base-rate 100 --duration 12s --verify` | Pauses of 4.0, 2.9 and 1.0 s, and 1.8 s in one run without `--verify`. No request failed. See [below](#concurrent-splits) |
| Zero goodput at ten times the capacity | `--local-nodes 3 --shard-size 16MiB --no-split --freeze-automation --rate 900000 --surge-at 2s --surge-end 14s --duration 26s` | 93,000/s applied, against 87,000/s in a closed loop, and recovery after the surge. But the excess never left the driver, and the original showed only on separate machines |
| Splitting on two working replicas | `--local-nodes 6 --shard-size 16MiB --no-split --rate 100000 --faults pause-follower --fault-duration 12s --split-at 3s --duration 20s` | Inconclusive: no split, 30,000/s applied, and 817,800 failed or unknown, of which the driver never sent 812,668 |
| A ready split that waited 65 s | Not run: it needs 120,000 writes/s, more than these cores serve | See [HANG-3](bug-hang-3-followers-apply-late.md) |
| 30 needless splits | Not run | |
| Founders that crashed in `cluster init` | Not run: it had 588 nodes | |

None of the six is thereby shown to be fixed.

## Concurrent splits

**Cause.** In an execution trace of a pause of 3.4 s, the nodes fetched almost no rows for 2 s, while each made 68 cuts at once. Verifications
then took the largest share of the cores for 2 s more. Both were unbounded, and verifications never yielded, whereas new requests do. The cutovers
are short: in a run with a pause of 1.6 s, one node's 20 took under 0.5 s each.

**Fix.** A node's splits take turns to cut (`Store.RunCut`). A turn ends after 1 s at most, so a slow or hung store blocks no other.
A resume does not wait, because a flush meanwhile would make its files unusable; nor does a cut after the cutover, for which writes may wait.
The scans of `--verify` and `shard verify` yield every 16 KiB.

| Build, on a machine with a load average of 50 to 70 | Longest pause, s | Failed or unknown |
|---|---|---|
| Before, alternating with the next row | 6.0, 5.9, 3.8 | 6,995, 114,767, 0 |
| After | 1.9, 2.1, **4.3** | 0, 0, 0 |
| After, 20 minutes earlier | 1.2, 1.2, 1.4 | 0, 0, 0 |
| After, with tracing | 2.5 | 0 |
| The same load without a split | 0.4, 0.9 | 0, 0 |

**Cost.** The last of the 34 splits ends after 10 to 14 s, against 7 to 28 s. On a slow disk, each earlier split can delay a cut by 1 s.

**Still open.** The load alone nearly saturates these cores: in the traced run, p99 was over 1 s before any split began, and the driver's own p99
send delay reaches 2.5 s. No one class of work dominates the later trace. It shows verifications, collections and the children's flushes, and on one node a
burst of concurrent cuts, probably of splits that reached their cutover before their turn.

**Tests.** `TestConcurrentSplitsCutOneAtATime`, `TestStalledOrAbortedSplitBlocksNoOtherCut` and `TestVerifyYieldsOnBusyCore` fail without the fix.
`taskset -c 0-2 go test ./test/benchmark -v -run TestKnownBugConcurrentVerifiedSplitsPauseWrites -saturate` shows the rest in some runs. It depends on the machine.

**Why it stopped reproducing.** On three cores that nothing else uses, `--rate 500` leaves enough CPU: the pauses were 0.4 and 0.7 s. At `--rate 2000`,
which saturates them, they were 1.4 and 2.9 s, with no failed request. So the bug stays open, and its test now uses that rate. In those two runs the
driver, on the same cores, was itself 2.5 and 4.0 s late at p99, and the disk was shared; no control without splits was run.
