# Figures up to 45749a1

Every run that [the current figures](../docs/performance.md) summarise or replaced, with the comparisons to earlier releases. "Now" means a commit between 7502f6a and 45749a1.

## Method

The [benchmark](../docs/benchmark.md) is an open loop, counts latency from each request's scheduled time, and checks every answer. Settings are the defaults, with fsync on. Cells list every run. No run had a wrong answer, and none had a failed request unless it says so. The on-sale from 5,000 clients (except the gateway's hop), the 25 GB split and the 1,000 machines were measured on 7502f6a or before. The other figures are from several commits, before and after it; the linked journal pages have the details. [Those of 7744f2b](figures-at-7744f2b.md) cover what was not measured again: etcd, reads and long copy cuts. [Those of 9ca7879](figures-at-9ca7879.md) are kept too.

| Setting | Hardware |
|---|---|
| One machine | 32 vCPUs of an AMD EPYC. Three nodes and the driver have 8 cores each, **share one disk, and talk over loopback**. Flags are added to `splitkv bench onsale --local-nodes 3 --cores-per-node 8` |
| Separate machines | Virtual machines with a round trip of 2 to 3 ms. Their traffic passes through a tunnel on their own cores, and their speed changes within minutes. *The floor* is the p99 of a server that only replicates and syncs |

## The fleet

[`bench/fleet/run.sh`](../docs/benchmark.md#the-fleet) on separate machines, without TLS: 24 nodes of 4 cores in three zones, and 16 drivers with 5,000 clients in all. 128 shards of 64 MiB take 2,000 writes/s each. At 30 s one more, of 2 GiB, surges to 60,000/s. A node is killed at 70 s, and the rest of its zone at 100 s, of 130 s. This is one run, at 85e35e9; hosts took 0.03 to 0.98 cores from a node. [Three runs of earlier commits](fleet.md) failed requests.

| | Measured | Target |
|---|---|---|
| Failed or unknown requests | 0 | 0 |
| The sale's worst second, in the worst driver: in the surge's first 10 s; at the zone's loss | 639; **1,180** ms | 1 s |
| Median in one driver: the sale; other shards | 70; 41 ms | |
| CPU for a write, before the surge | **93** us | 35 |
| Packets for a write, with those of the tunnel | **4.5** | 1.5 |

## A surge on a busy cluster

One machine of 32 vCPUs runs 18 nodes in three zones, each with one core and `--memory-limit 3GiB`. Automation is on, and nothing is split beforehand. One driver offers 1,000 writes/s to each of 64 other shards of 16 MiB. Eight drivers, with 5,000 clients in all, take one shard of 2 GiB from 2,000 to 60,000 writes/s. [`bench/fleet/surge.sh`](../docs/benchmark.md#a-surge-on-a-busy-cluster) offers this load. The runs at 7e328d4 and just after it were consecutive, on an otherwise idle machine.

| Surge | Failed or unknown requests | Worst second's p99: sale; others, ms |
|---|---|---|
| 60,000/s for 45 s | 0, 0, 0 | 840, 393, 856; 246, **365**, **750** |
| The same at 7502f6a | 3.0, 1.8 and 1.7 million | 13,042, 16,056, 13,828; 19,792, 18,219, 17,957 |
| With TLS, and a gateway killed after 1 s; 30 s | 0, 0, 0 | 979, 489, 537; 199, 161, **268** |
| With the leader killed after 1 s; 37 s. The limit is 2 s | 0, 0, 0 | 578, 803, 991; 174, 346, 209 |
| 150,000/s for 20 s | **70,598, 125,989** | **10,027, 10,027; 1,270, 999** |

Six later runs, three of them at 85e35e92 and three at 45749a1e, failed no request. The sale's worst second had a p99 of 1,106 (at 85e35e92), 606, 289, 259, 297 and 260 ms, and the other shards' 243, 179, 172, 118, 165 and 115 ms.

**Missed** in the table: 250 ms for the other shards, in one second of three runs. One was the last, beside the drivers' final scans, and in another all shards stalled while the host delayed the machine. At 150,000/s, goodput stays above 44,000/s, but the backlog lasts about 13 s against a target of 10. See [journal/surge-timeline.md](surge-timeline.md).

## The cost of many shards

`bench onsale --no-split --onsales SHARDS`, for 4 to 6 s after a warm-up, on reserved cores of a busy machine, alternating with 7502f6a. CPU is that of all nodes, and packets include the clients'.

| Nodes; cores of each | Shards; writes/s on each | CPU for a write, us; 7502f6a | Packets | p50, ms; 7502f6a | p99, ms; 7502f6a |
|---|---|---|---|---|---|
| 18; 1 | 64; 1,000 | **62, 66, 75**; 170, 168, 189 | 1.7 | 15 to 16; 12 to 16 | 29, 27, 29; 48, 42, 45 |
| 3; 4 | 16; 2,000 | **55, 40, 61**; 202, 204, 207 | 1.0 | 10; 3 to 5 | 16, 16, 19; 13, 8, 29 |
| 3; 4 | 16; 200 | **269, 271, 265**; 1,022, 1,022, 1,032 | 3.4 | 7; 2 | 14, 14, 14; 24, 9, 5 |
| 3; 4 | 1; 60,000 | 32, 29, 28 | 0.9 | 7 | 49, 12, 21 |
| 3; 4 | 16; 3,750 | **42, 30, 42** | 1.1 | 10 to 11 | 24, 16, 21 |

**Missed:** a third of 7502f6a's CPU in the first row, 35 and 200 us in the next two, and 1.2 times one shard's in the last. Each needs longer [rounds](../docs/architecture.md#rounds), and so a higher latency; [the journal](rounds.md#results-and-the-limit-behind-each-miss) has the figures. In the simulation, a hold under load takes **2.2** round trips of 40 ms, against 2.0, and its pings share frames only with reads.

| Three nodes, `--connections 64` unless stated, ms | Now | 7502f6a |
|---|---|---|
| Median of a lone write: `--rate 20 --connections 1` | 2.6, 2.7, 2.8 | 2.4, 3.2, 3.0 |
| Writes resume: `--rate 10000 --faults kill-leader` | 30, 38, 35 | 26, 53, 33 |
| A cutover's pause: `--rate 20000` | **37, 22, 25** | 28, 11, 23 |
| p99 beside an overload, on one core: `--rate 150000 --neighbor-rate 500 --request-timeout 1s` | 32, **93, 114** | 143, 32, 26 |

## Blocking callers and checkouts

Three nodes on tmpfs and reserved cores of a busy machine, in runs of 2 to 5 s. A proxy adds the round trip of 3 ms. Callers and buyers use the Go client without the checker. [The journal](rounds.md#a-trial-that-passes-by-chance) compares builds.

| Cores of a node | Load | Result |
|---|---|---|
| 2 | 16; 512; 4,000 blocking callers on 12 shards | 5.6 to 6.4; 110 to 142; 135 to 193 thousand holds/s |
| 1 | `--mix checkout` at 500/s, beside 6,000 other writes/s | median 14.5, 15.9, 13.8 ms: 1.2 times theirs |
| 1 | 1,000 buyers of the same two seats; at 3 ms | one wins, and all are answered in 30 to 46; 54 to 69 ms |
| 6 for all processes | `--mix checkout-one-counter` at 5,000/s and 3 ms | median 24, 25, 31 ms; p99 42, 40, 50 ms |
| 8 | `--mix checkout --rate 30000 --initial-parts 3 --surge-at 3s --split-at 8s --duration 15s --shard-size 64MiB` | all served; median 22, 18, 17 ms; p99 44, 33, 29 ms; 391 to 436 us of CPU each |
| 2 | `--mix checkout-no-counter --initial-parts 3` in [`bench/peers`](transactions.md#three-shards-and-etcd), at a p99 of 100 ms | 16.0, 13.5, 14.7 thousand/s; etcd 7.1, 6.4, 7.6: 2.3, 2.1 and **1.9** times, against a target of 2 |

One shard serves about 16,000 checkouts/s. At 30,000 it [splits after about 5 s](transactions.md#three-shards-and-etcd), and **6,055 requests failed**.

## The TypeScript client

`npm run bench` in `clients/typescript` is a closed loop of 2,000 holds, which checks every seat afterwards. One process with 2 cores, against three nodes that share 4, held 100, 97 and 114 thousand seats/s, with a p99 of 35 to 46 ms; one run with half of the holds in conflict did 64 thousand. In 18 freezes of one node under a light load, writes paused for at most 0.7 s. [The journal](typescript-client.md) compares versions.

## An on-sale from 5,000 clients

Separate machines, TLS, 2 GiB: three replicas of 8 cores, six spare nodes of 3 or 4, and eight drivers, each with an eighth of the rate and `--base-rate 250 --connections 625 --shard-size 256MiB --surge-at 5s --duration 305s`. The first splits at 30 s. The floor ran for 40 s just before. Hosts took 0.1 to 0.7 cores from a replica. See [journal/network-latency.md](network-latency.md).

| Writes/s | Free disk, GiB | Failed | The median driver's p99, ms | Worst second, ms | Floor, ms |
|---|---|---|---|---|---|
| 60,000 | 8 | 0, 0, 0 | 41, **215, 215** | 268, 832, 688 | 22, 25, 18 |
| 120,000 | 8 | **2.4 million** | 3,965 | 10,027 | 24 |
| 120,000, after a fix to the cutover | 24 | 0 | 62 | 240 | not run |

**Missed:** 1.25 times the floor at 60,000/s, and 1.5 times at 120,000/s. Until 155 s, the median second at 60,000/s was at 1.2, 1.5 and 2.1 times the floor. Two runs then split into about 30 shards, probably because their small disks slowed writes too early; the fix has not run on separate machines. Eleven other mixes failed no request in a minute each, at an earlier commit.

On one machine (`--rate 60000 --connections 5000 --tls`, one run of 90 s), p99 is 6.4 ms and the worst second 105 ms. **Missed:** 5 and 15 ms. [The shared disk](one-machine.md) is the limit: 16 s on tmpfs gave 3.7 and 8.3 ms. In runs of 4 to 5 s over 64 connections, all ten mixes of 7744f2b have a lower median p99 than they had there, for up to 36% more CPU. With all processes on 8 shared cores, three were slower.

On one machine with 12 one-core nodes and tmpfs, the hop through a [gateway](../docs/gateways.md) adds 35 to 50 us of CPU to a write, at 40,000/s on one shard. From about 256 clients on, it [lowers latency](client-cost.md#gateways-and-the-bound-on-direct-clients) there.

| Fault at 60,000/s, separate machines, one run each | Result; no request failed | Target |
|---|---|---|
| A relay is killed; loses power | worst second 114; 379 ms | 250 ms; 1 s |
| The leader is killed; inside a split; loses power | worst second 137; 114; 737 ms | the same |
| Ten restarts, one node after another | worst second 340 ms | no failure |
| The leader loses 5% of its packets; is delayed by 150 ms; has a disk of 20 operations/s; has a tenth of its CPU | p99 is back after 1; 3; 3; **4** s | 3 s |

## One shard's capacity

One machine, through a split, with automation frozen; single runs on two hosts. **Every target is missed**; [the journal](flat-writes.md) traces the limits. One shard's ordered step saturates near 690,000 writes/s, and the shared disk earlier. **The tail may be worse than at 054f21b.**

| Offered/s; seconds; data | Applied/s | p99; worst second, ms | CPU, us | Bytes on each disk | Target |
|---|---|---|---|---|---|
| 385,000; 305; disk | 371,000 | **827; 2,089**, and 199 seconds over 25 | **22** | **466** | 500,000/s or 80% of the disk, at 25 ms, 10 us and 400 bytes |
| 520,000; 130; disk | 468,000, and **1.1 million failed** | **10,682; 11,076** | **20** | **445** | the same |
| 700,000; 15; tmpfs | 673,000 | **61; 90** | **15** | | 1,000,000/s at 6 us |
| 620,000; 21; tmpfs | 596,000 | **137; 170** | **17** | | the same |
| 1,040,000; 15; tmpfs | **758,000**, with the driver saturated | **4,178; 4,293** | **17** | | the same |
| 420,000; 305; disk, at 7502f6a or before | 403,000, 405,000, 398,000 | **5,505, 872, 6,816** | **29, 18, 18** | **538, 521, 521** | |
| The same at 054f21b, on another host | 405,000 | 16, 10, 15; **107**, 18, **42** | **25, 23, 27** | **492, 495, 495** | |
| 60,000; disk, at [the baseline](baseline.md), cb83824, on busy cores | 58,000 | 48, 68 | 106, 107 | | |

| Thousands of writes/s on tmpfs | Now | Compared with | Ratio; target |
|---|---|---|---|
| `--mix failed-holds --callers 8000`, four cores a node on a busy machine | 552, 592, 506 | 7502f6a: 522, 504, 590 | **1.06**; 2 |
| The same with `--mix hot-counter` | 793, 775, 695 | 7502f6a: 676, 674, 650 | **1.15**; 2 |
| `go run ./holds --cores-per-node 8` in `bench/peers`, for 5 s | 1,080 at a p99 of 282 ms; **776, with failures**, on another host | [Dragonboat v4](dragonboat.md): 2,160 at 31 ms; 1,800 at 36 | **at most 0.5**; 1.3 |
| The same for 60 s, on the disk | 594 at 80 ms | 810 at 46 ms | **about 0.7**; 1 |

## Seat maps

`bench onsale --connections 16`, with data in /dev/shm, on 18 cores of a shared machine.

With `--cores-per-node 1 --no-split --rate 2000 --scanners 32`, one shard serves 2,341, 2,777 and 2,920 scans/s of 1,500 rows, and 7502f6a 849, 1,078 and 1,134.

[Watchers](watch.md#one-response-for-all-watchers-of-a-range) during 60,000 writes/s, through a split and six moves, in alternating runs: `--local-nodes 4 --cores-per-node 3 --freeze-automation --shard-size 16MiB --duration 10s --moves 3` on 28 cores, of which the watchers' process has 8.

| Watchers | Write p50; p99, ms | Lag p99, ms | Expiry lag p99, ms |
|---|---|---|---|
| None | 5.4, 7.2, 5.6; 23, 25, 13 | | |
| 10,000, of one section each | 6.1, 5.9, 6.2; 13, 14, 13 | 22, 21, 21 | 183, 208, 205 |
| 1, of the whole sale | 6.0; 11 | 7.8 | 606 |

**Missed** with fewer cores: on three, the watchers' process is the limit, at a lag of 65 to 135 ms, and three nodes of two cores have a write p99 of 14 to 21 ms, against 11.

| `--watchers` of `bench/peers`, two cores a server | Lag p50; p99 of splitkv, ms | Of etcd |
|---|---|---|
| 1,000 at 2,000 writes/s | 0.5; 2.0 | 0.06; 1.0 |
| 10,000 at 6,000 writes/s | 0.9, 1.0, 0.8; 30, 38, 40 | 0.1, 0.1, 0.2; 49, 37, 44 |

## Splits and backups

| Case | Duration, s | Write pause, ms |
|---|---|---|
| 25 GB into 16: `--rate 60000 --shard-size 25GB --share-preload --parts 16` | 0.28, 0.28, 0.27 | 9.5, 20, 8.1 |
| `--cut copy` of 2 GiB in the on-sale above, disks capped at 100 MiB/s | 35, 31, 37 | 88, 140, 104 |
| A cutover with one fault of 2.5 s, on a busy machine: `go test ./test/faults -run 'TestCutoverPause$' -pause-trials 20` | | at most 1,210 in 200; [**1,540 and 2,770**](cutover.md#balance-added-a-second-to-the-pause) in 600 before a fix |
| Half of the faults last 2.5 s, and half 0.1 to 1.3 s, on four cores: `-run TestCutoverPause -pause-trials 10 -parallel 5` | | at most 1,163 in 200 |
| The same with `-relays` | | at most 1,115 in 200; with long faults only and `-parallel 10`, [**1,701** once in 200](bug-load-2-failed-relay.md#results) |
| A cutover at 600 writes/s whose leader can send only 300 kbit/s; 500 or 600 kbit/s | | at most 1,034 in 12; 1,606 in 6 |
| A merge of two shards of 1.1 GiB at 60,000/s, on tmpfs: `shard merge` during `--shard-size 2GiB --no-split` | 0.22, 0.21, 0.21 | at most 132 |
| A merge with one fault, on a busy machine: `go test ./test/faults -run TestMergePause` | | at most 1,047 in 30 |
| A backup of 129 small shards at 60,000/s: `go test ./test/data -run '^$' -bench BackupDuringOnSale -benchtime 1x` | 1.2, 1.4, 1.5 | 4.0, 3.7, 4.1 |

Sales that prepare 16 parts, sell, delete and merge, each with one fault, end with the shards of before: `go test ./test/operations -run SalesLeave -timeout 1h -cycles 100 -warm-up-cycles 12 -settle 150s`. **Missed:** resources within 10% of before. An idle node's heap grew from 15 to 45 MB, and its descriptors from 45 to 223, and four nodes' disks from 73 to 148 MB. [Most of that is bounded](merge.md#what-sales-leave-behind), but tombstones take about 70 KB of memory a sale for good.

## Five replicas

`bench onsale --duration 15s --shard-size 16MiB` at 60,000 writes/s through a split, alternately. Five nodes and the driver shared eight cores and tmpfs, with automation frozen. No request failed.

| Replicas | CPU for each write, µs | p50, ms | p99, ms |
|---|---|---|---|
| 3 | 71.2, 75.6, 74.1 | 6.8, 7.4, 8.0 | 19.5, 20.1, 21.8 |
| 5 | 93.1, 90.5, 89.5 | 10.4, 8.4, 7.8 | 35.8, 28.4, 27.0 |

## Backup and archive

| Case | Result |
|---|---|
| `backup` of 8 million 64-byte values from one node with four cores, on tmpfs | 463, 480, 456 MiB/s; through the command, 242, 298, 317 |
| `bench/transfer -nodes 1 -backup -s3 URL`, from four cores into SeaweedFS on six: 1.3 GiB of 256-byte values; 0.8 GiB of 64-byte values | 248, 253, 256; [**175, 177, 169**](sorted-import.md#backups-to-s3) MiB/s |
| Worst lag of an archive at 60,000 writes/s, through a split and three moves: `go test ./test/data -run '^$' -bench ArchiveDuringOnSale -benchtime 1x`, on eight cores and tmpfs | directory: 3.0, 3.0, 3.0 s; S3: 3.2, 3.2, 3.2 s |
| The nodes' CPU seconds in those runs | none: 105, 110, 108; directory: 106, 104, 97. In an earlier build, none: 121, 109, 108; S3: 118, 105, 105 |
| Replaying and verifying their 1.3 million writes | 3.7 to 4.5 s |

## Import

`go run ./bench/transfer -directory /dev/shm` imports into three nodes with 16 shards, at a round trip of 3 ms, and checks every record. Sizes count keys and values.

With `-backup -files 4 -memory-limit 4GiB -cores 0-3/4-7/8-11/12-23` on an AMD EPYC, which gives each node four cores, in MiB/s. Each node stores the whole input, so the target of 200 MiB/s a node is **600**.

| Sorted input | Import | Backup | Restore |
|---|---|---|---|
| 4, 4 and 2 GiB, 256-byte values | **327, 359, 362** | 1,544, 1,669, 1,508 | **336**, not run, **356** |
| 1.5 GiB, 64-byte values | **211, 200, 180** | **560**, 602, **531** | **198, 186, 210** |
| 1.5 GiB, 256-byte values, one file, all nodes on one disk, an earlier build | 245, which writes 1,205: the disk's limit | 617 | not run |
| 256-byte values, 36 shards, on 3; 9 nodes of one core. The commands and the proxy share three | 123, 132; 211, 196 | 346, 337; 1,059, 1,010 | 78, 93; 265, 286 |

**Missed:** [the nodes' CPU is the limit](sorted-import.md#what-left-cores-idle).

With `-binaries OLD,NEW`, in seconds. The three cases ran at once, on four cores of a busy machine.

| Input | 7502f6a | Now |
|---|---|---|
| 32 MiB, sorted, 256 bytes | 7.0, 7.2, 7.9 | 0.59, 0.84, 0.90 |
| 8 MiB, unsorted, 64 bytes | 5.6, 5.9, 6.4 | 0.40, 0.44, 0.48 |
| 0.1 MiB into 128 shards | 0.49, 0.57, 0.97 | 0.47, 0.56, 0.71 |

## Deleting and restoring an event

`go test ./test/data -run '^$' -bench 'DeleteRange|SmallRangeDeletes|RestorePrefix'`, three runs each. Three nodes and the client share four cores and one disk. There is one shard, and values have 256 bytes.

| Case | Result |
|---|---|
| Delete 1 of 5 million rows | 2.1 to 2.8 ms; 256 of their 280 MB are free after 2 to 10 s |
| Gets of the next event, before and after | 107,000 to 121,000/s, and 98,000 to 116,000/s |
| Conditional writes beside 200 range deletes a second | 2% to 14% fewer than beside 200 deletes of a key |
| Restore 100,000 of 1 million rows | on average 1.0 s from a backup, and 1.2 s from an archive with a million later writes. The event is fenced for 0.2 s, and no other request fails |

## Full nodes

These stores have a few GiB, with caches scaled to match. Unless a row says otherwise, each is one run of three nodes, which share 6 or 7 cores and tmpfs with their load.

| Case | 64-byte values | 256-byte values | Target |
|---|---|---|---|
| Thousands of conditional writes/s, with files of 50; 400 times `--table-index-size`. One node and 500 writers share 4 cores of a busy machine; 3 or 4 runs | 38 to 81; 49 to 62 | 69 to 86; 64 to 87 | 60% |
| KB read for each write at 400 times. From a cold page cache, it takes 2.4 reads | 7.3 to 9.6 | 6.0; cold, 7.3 | 16 KiB |
| At 400 times, an on-sale of 40,000/s beside 24,000 other writes/s, through a split and a kill: failed requests; p99, ms | 0; 21 | 0; 16 | 0 |
| A node [catches up from the log](log-retention.md#measured), without a snapshot | in 23 s, after 30 minutes at **3,200** writes/s | in 5 s, after **200 s** at 32,000 | 30 minutes at 32,000 |
| A split of a shard under repair completes, on busy cores | 0.18 s | 0.18 s | begins in 2 s |
| Scans of 1.1 million expiries; 1 million deletions take their clean 0.1 to 0.2 ms again. One node, on busy cores | after 30; 20 s | after 30; 20 s | 60 s |

## Rebuilding a replica

`go run ./bench/repair -idle-moves 3` alternates plain copies and moves of 1 to 2 GiB. CPU is that of all nodes.

| | 64-byte values | 256-byte values | Target |
|---|---|---|---|
| Four cores a node, one disk: plain copy, MiB/s | 479, 397, 447 | 283, 610, 620 | |
| The idle move after each | 435, 470, 449 | 666, **446**, 705 | 80% |
| Its core-seconds a GiB | **4.5, 4.4, 4.6** | **3.7, 3.6, 3.3** | 2 |
| One core a node, tmpfs, a busy machine: plain copy; idle move, MiB/s | 1,047, 866; **441, 485** | 523; **343** | 80% |
| Beside 3,000 writes/s, MiB/s | 136, 101 | 107 | |
| Their p99, over its earlier value | 1.1, 1.3 | 1.3 | 2 |
| A new child of 300 MiB whose leader is saturated, s | 3.5, 2.3 | 3.6 | |

**Missed:** the CPU, and 80% where a plain copy exceeds about 600 MiB/s. [The journal](file-snapshots.md#one-cluster-at-a-time) traces both.

## Recovering lost shards

Times count from the kill of the second node, and include the 3 s of silence that `shard recover` requires.

| Cluster, on one machine | Serves after | Three replicas |
|---|---|---|
| One shard of 1.1 GiB under `bench onsale --rate 30000`; four cores in all, tmpfs | 3.7, 4.0 and 4.0 s | 5.0, 5.2 and 6.5 s after two empty nodes start |
| 70 of 200 small shards, idle, on shared cores and disk (`go test ./test/operations -v -run RecoverDozens`) | 4.2 and 4.3 s | after 9.2 and 9.3 s |
| Two such clusters on the same two cores, ten runs | 8.3 to 11.0 s | after 15 to 21 s |

## Relief

Separate machines, `--no-split`, so that only automation acts; up to 0.3 cores were stolen from a busy node. Relief means that the backlog is gone, which is weaker than the target's condition on p99. [journal/relief.md](relief.md#latest-results) has the commands.

| Limit | Nodes | Offered/s | Relief after, s | p99 afterwards, ms | Failed | Target |
|---|---|---|---|---|---|---|
| Disks of 20 MiB/s, 2 GiB | 3 of 4 cores, 9 of 2 | 63,000 | 23, 15, 23 | 67-467 | 0 | 30 s |
| CPU, 256 MiB, at only 1.1 times the capacity | 9 of 2 cores | 97,500 | 5, 5, 5 | 30-146 | 0, 0, **139,633** | 5 s |
| The same on slower machines | 9 of 2 cores | 97,500 | **6, 7** | | 0 | 5 s |
| CPU | 9 of 1 core | 42,000 | **14** | 157-315 | 40,111 | 5 s |
| CPU, ten times one node's capacity | 36 of 1 core | 250,000 | **over 36**, 26, 24 | 100-850 | 1.4 to 2.2 million | 30 s |

Saturated cores also build the snapshots, so goodput falls below the unsplit shard's for 1 to 4 s.

## Overload and memory

[A standing overload](../docs/benchmark.md#a-standing-overload), on one idle machine of 32 cores and one disk, with `SALE_MIB=64 BACKGROUND_MIB=2`. Closed loops served 56,000 and 77,000 requests/s on two such machines; the shares refer to the higher. No other shard failed a request. These are single runs, not the script's five minutes. See [the journal](standing-overload.md).

| Clients and timeout | Offered/s | Seconds | Served | Unknown writes | p50 before; 3 s after, ms |
|---|---|---|---|---|---|
| Go, 10 s | 111,000 | 30 | 109% | 0 | 16; **30** |
| Go, 200 ms | 111,000 | 30 | 99% | **136** | 16; 17 |
| The same | 111,000 | 30 | 89% | **208** | 15; 16 |
| Go, 10 s, and an operator's split, which took 0.72 s | 154,000 | 16 | 105% | 0 | 18; 18 |
| `--naive-clients`, 200 ms | 154,000 | 12 | 98% | 932,237 | 16; 16 |
| 7502f6a, 200 ms | 154,000 | 12 | 86% | 13,454 | 17; 16 |
| Unary gRPC, 1 s | 154,000 | 12 | 94% | 186,854 | 5; 13 |

Scans at twice their capacity got **82 to 87%**.

**Missed:** at half of the capacity, [a stall of 3 s](admission.md#open-the-backlog-of-a-stall) fails up to 59,000 requests over 64 connections, and up to 699,000 over 1,000. Those runs predate [a fix of the Go client](bug-load-10-backlog-of-stall.md), with which 1,000 connections at 25,000/s on three cores fail none.

| Memory cgroup | Ten minutes with a kill and a restart, automation frozen | Peak RSS, MiB |
|---|---|---|
| 1 GiB | 20,000/s on 2 cores | 514 |
| 2 GiB | 60,000/s through a split, on 4 cores. On 2, an earlier commit **failed requests** after the kill | 950 |
| 2 GiB | 128 shards at 250/s each, on 4 cores | 1,605 |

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

The known causes of those failures are fixed, but 1,000 machines have not run since. On 294, at 58,800 writes/s, status was right 7 s after the system leader's zone was cut off, and repair took 67 s. There **4,628 of 6.9 million requests ended as unknown**, which is the share of two shards that a crash at start-up, since fixed, had left without a quorum.

## A cluster for 3 TB

Use 24 nodes in three zones, each with 4 cores, 16 GiB and 1.2 TB of disk. With 128 shards, a node holds 16 replicas and 375 GB. The times are extrapolated from [a few nodes with a few GiB](#import).

| Operation | 256-byte values | 64-byte values |
|---|---|---|
| Catch up after 30 minutes at 2,000 writes/s a shard | 45 s, from 17 GB of log | 15 s or more, from 9 GB |
| Rebuild one replica under load. A lost node's replicas are rebuilt in parallel | 3 to 4 minutes | the same |
| Back up to a shared location that takes 4.3 GiB/s | 11 minutes | the same |
| Restore from one | 18 minutes, if each disk writes 670 MiB/s | 30 minutes, at 400 MiB/s |
| Import, with several files and commands | as long, and 6 core-hours for the commands | as long, and 13 core-hours |

One GiB of memory for each 40 GiB of table files is 400 times the default index. Three replicas of 3 TB then need 9 GiB on each of 24 nodes. The whole index fits with 4 times as much for values of 256 bytes, and 10 times for 64, which halves a cold lookup's reads.
