# Figures up to 9ca7879

The runs that [the current figures](../docs/performance.md) replaced. The ratio to Dragonboat below is void: [our adapter limited it](dragonboat.md).

## Method

The [benchmark](../docs/benchmark.md) is an open loop, counts latency from each request's scheduled time, and checks every answer. Settings are the defaults, with fsync on. Cells list every run. No run had a wrong answer, and none had a failed request unless it says so. The figures are from several commits of this release; the linked journal pages have the details. [Those of 7744f2b](figures-at-7744f2b.md) cover what was not measured again: etcd, reads, unary gRPC, long copy cuts and power loss.

| Setting | Hardware |
|---|---|
| One machine | 32 vCPUs of an AMD EPYC. Three nodes and the driver have 8 cores each, **share one disk, and talk over loopback**. Flags are added to `splitkv bench onsale --local-nodes 3 --cores-per-node 8` |
| Separate machines | Virtual machines with a round trip of 2 to 3 ms. Their traffic passes through a tunnel on their own cores, and their speed changes within minutes. *The floor* is the p99 of a server that only replicates and syncs |

## An on-sale from 5,000 clients

Separate machines, TLS, 2 GiB: three replicas of 8 cores, six spare nodes of 4, and eight drivers, each with `--rate 7500 --base-rate 250 --connections 625 --shard-size 256MiB --surge-at 5s --duration 305s`. The first splits at 30 s. Ranges are over the drivers.

| Writes/s | Failed | p99, ms | Worst second, ms | Floor before; after, ms | Cores stolen from a replica |
|---|---|---|---|---|---|
| 60,000 | 0 | 39-47 | 303 | 24; 322 | 0.5-0.9 |
| 60,000, for 195 s | 0 | 33-36 | 182 | 22; 332 | 0.3-0.4 |
| 120,000 | 0 | 56-62 | 471 | 1,900; 590 | 0.3-0.4 |
| 120,000 | 0 | 254-348 | 958 | 44; 445 | 0.2-0.3 |
| 120,000 | **12 million** | 10,000 | 13,300 | 41; 770 | 0.2-0.4 |

**Missed:** 1.25 times the floor at 60,000/s, and 1.5 times at 120,000/s. In the last run, automation kept splitting on two working replicas; the guard against that is tested only in a model. Eleven other mixes failed no request in a minute each, at a p99 of 24 to 206 ms.

On one machine (`--rate 60000 --connections 5000 --tls`, five minutes, one run on a contended host), p99 is 9.1 ms and the worst second 69 ms. **Missed:** 5 and 15 ms. With all processes on 8 shared cores, three of ten mixes are slower than at 7744f2b.

| Fault at 60,000/s, separate machines | Result; no request failed | Target |
|---|---|---|
| A relay is killed; stopped | worst second 27-49; 283-305 ms | 250 ms; 1 s |
| The leader is killed; stopped | worst second **631, and 2,114 inside a split; 987-1,245 ms**. Later fixes ran only on one machine | the same |
| The leader loses 5% of its packets; has a disk of 20 operations/s | p99 is back after 3, 1, 2; 2, 2, 2 s | 3 s |
| It is delayed by 150 ms; has a tenth of its CPU | **4, 4; 5, 5**, 3 s | 3 s |

## One shard's capacity

One machine, `--shard-size 2GiB --duration 305s --split-at 30s`. The target is a p99 within 25 ms in every second, at 18 us of CPU over the three nodes and 600 bytes on each disk for a write.

| Flags | Applied/s | p99, ms | Seconds over 25 ms | Worst second, ms | CPU, us | Bytes | Cores stolen |
|---|---|---|---|---|---|---|---|
| `--rate 420000` | 405,000 | 16, 10, 15 | **14**, 0, **17** | 107, 18, 42 | **25, 23, 27** | 492, 495, 495 | 0.01-0.06 |
| `--rate 210000 --connections 5000 --interface frames` | 203,000 | 16 | **20** | 112 | 79 | | 0.03 |

The slow seconds are not traced; on tmpfs, 125 s had none. Client sockets, flushes and row fetches take the most CPU. An earlier run on a disk that stalled failed 7.7 million requests; [the fix](compaction.md) has met no such disk since.

`go run ./holds --cores-per-node 8` in `bench/peers` compares single-key holds at an overall p99 of 25 ms. In one search with trials of 5 s, on a disturbed host, splitkv held 936,000/s and Dragonboat v4 851,000/s: **1.10 times**, against a target of 1.3. For 60 s splitkv held 495,000/s but not 720,000/s; Dragonboat's rate for that duration is unknown.

## Splits and backups

| Case | Duration, s | Write pause, ms |
|---|---|---|
| 25 GB into 16: `--rate 60000 --shard-size 25GB --share-preload --parts 16` | 0.27, 0.18, 0.19 | **40**, 18, 9; the target is 25 |
| `--cut copy` of 2 GiB in the on-sale above, disks capped at 100 MiB/s | 35, 31, 37 | 88, 140, 104 |
| A cutover with one fault: `go test ./test/faults -run TestCutoverPause -pause-trials 6` | | at most 1,153; 1,370 in 864 simulated ones |
| A backup of 129 small shards at 60,000/s: `go test ./test/data -run '^$' -bench BackupDuringOnSale -benchtime 1x` | 1.2, 1.4, 1.5 | 4.0, 3.7, 4.1 |

## Relief

Separate machines, `--no-split`, so that only automation acts; 0.1 to 0.2 cores were stolen from a busy node. Relief means that the backlog is gone. These runs skipped the final scan. [journal/relief.md](relief.md) has the method.

| Limit | Nodes | Offered/s | Relief after, s | Failed | Target |
|---|---|---|---|---|---|
| Disks of 20 MiB/s, 2 GiB | 12 of 2 cores | 63,000 | **35**, 24, 29 | 0, 0, 4,232 | 30 s |
| CPU, 256 MiB | 9 of 2 cores | 97,500 | **9, 8, 9** | 0 | 5 s |
| CPU | 9 of 1 core | 42,000 | **not within 17** | 0, 26,621, 328 | 5 s |
| CPU, ten times one node's capacity | 36 of 1 core | 280,000 | **not within 40** | 5.7 to 8.7 million | 30 s |

A saturated core sends snapshots at only 2 to 5 MB/s.

## Overload and memory

One machine, one run each, nodes of 2 to 4 cores, `--no-split --freeze-automation --neighbor-rate 2000`. The target is 90% of the capacity, with 25 ms on the quiet shard. See [journal/admission.md](admission.md).

| Load | Timeout | Goodput | Quiet shard's p99, ms |
|---|---|---|---|
| Writes at twice the capacity, 100 s | 10 s; 200 ms | 92%; **76%** | **69; 57** |
| Scans at over twice the capacity, 7 to 25 s | 10 s; 200 ms | 91%; 107% | 9; 9 |

| `--memory-limit` | Ten minutes with a restart, on a busy machine | Peak RSS, MiB | Result |
|---|---|---|---|
| 1 GiB | 20,000/s | 855 | no failure in the 570 s that could be measured |
| 2 GiB | 60,000/s | 1,621 | **1.3 million refusals** in 40 s |
| 2 GiB | 128 shards at 250/s each | **2,980** | **collapses after 450 s**; not traced |

## 1,000 machines

One cluster: 975 machines of one core in three zones, with two nodes each (`--memory-limit 1536MiB`), 10,000 shards and no TLS. 25 machines each run `bench spread --rate 8000` from a new client. Under load, 15 to 18% of a core was stolen. See [journal/control-plane.md](control-plane.md).

| Step | Result |
|---|---|
| `cluster init` | 16 s. Status showed most shards as unknown 2 s later, and none at the next reading, after 40 s |
| 200,000 writes/s over all shards, 60 s | p50 about 45 ms, p99 0.4 to 0.7 s. 23 clients had no failure. **One fell behind, and failed 13,866 of the 12 million requests**; one lost network links, and failed 368 |
| Packets that nodes send for a write | 7.7; the target is 10 |
| `cluster status` under that load | 0.7 to 2.4 s |
| 30 on-sales of 5,000/s that split at once | 0.6 to 2.6 s, no failure |
| The system leader's zone is cut off at 200,000/s | Throughput holds, but **0.23% fail, and status still shows thousands of shards as unknown after a minute** |

On 282 machines, the same load for each machine, the 30 on-sales and the loss of a zone without the system leader failed no request.
