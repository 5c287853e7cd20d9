# Figures at 7744f2b

The measurements of that release, with their commands. [The manual](../docs/performance.md) has the current ones.

## Hardware and method

Unless stated, figures are from commit `fc5aa47` on one virtual machine: 32 vCPUs of an AMD EPYC, 125 GiB, Linux 6.18, Go
1.26.8. Three nodes and the driver have 8 cores each. **They share one disk (ext4) and talk over loopback.** Settings are the
defaults, with fsync and automatic splits on. The host has other tenants; a run in which they took over 5 s of CPU is marked *.
A *busy* machine ran other heavy work, so its latencies are upper bounds.

The [benchmark](../docs/benchmark.md) is an open loop, counts latency from each request's scheduled time, and checks every answer.
Each section adds its flags to this command, which gives 11 s of surge on a shard that fits in the page cache:

```sh
splitkv bench onsale --local-nodes 3 --cores-per-node 8 --shard-size 1GiB --duration 14s --surge-at 3s --split-at 9s
```

A rate is *held* if p99 is at most 25 ms in every second, the split completes, and no request fails. *Surge capacity* is
the highest rate of applied writes that is held. Cells list every run, in order. No run had a violation or a failed request
unless it says so.

## Targets

| Measure | Target | Measured | |
|---|---|---|---|
| 60,000/s over 5,000 connections | p99 <= 10 ms, worst second <= 25 ms | 4.9 to 6.3 and 6.8 to 13 ms. With TLS, at most 7.2 and 18 ms | Met |
| The same on the seven [other mixes](#other-mixes) | The same | At most 6.4 and 13 ms on six. `seat-maps`: 25 and 61 ms | **Missed** on `seat-maps` |
| The same on [separate machines](#on-separate-machines) | The same | p99 is 1 s or more until the split, as their network saturates, and some runs fail requests | **Missed** |
| Surge capacity, 64 connections | >= 300,000/s | 300,000/s in 3 runs of 3, and 398,000/s in 2 of 3. 300,000/s for [a minute](#longer-surges) in 1 of 3 | Met for 11 s; unreliable beyond |
| Against etcd, at equal overall p99 | >= 10x | 26x, 32x and 30x | Met |
| Surge capacity, 5,000 connections | >= 120,000/s | 120,700/s is served, and held in 1 run of 3; the others' worst seconds were 27 and 48 ms | **Marginal** |
| CPU per applied write, three nodes | <= 25 us | 22 to 23 us at 398,000/s for 11 s; 29 to 31 us at 300,000/s for a minute | **Missed** in the steady state |
| Write pause at cutover | <= 50 ms | `link`: 6 to 21 ms, and 52 ms in one run at 398,000/s. `copy`: 12 ms. Separate machines: 21 to 26 ms with 100 clients, and more when saturated | Met, except in those runs |
| Write pause with one fault or a capped disk | <= 2 s | At most 0.98 s with one node's fault; 36 ms on a capped disk. 2.5 s in the repair of a lost zone on saturated machines | Met, except in that repair |
| Split of 25 GB under load | <= 5 s | 0.59 s, with shared preloaded files | Met |
| Leader killed at 60,000/s | Writes in 1 s, p99 back in 3 s | 0.10 and 0.19 s. A silent leader: 0.60 to 0.63, and 1.2 to 1.9 s | Met |
| Time to relief, CPU-bound | <= 10 s | At 1.5 times the capacity the shard does not split: 0 s in four runs, 13 s in two. At 2.3 times it splits: 10 to 12 s, and never in two of six | **Partly met** |
| Time to relief, disk-bound | <= 60 s | One machine: no request fails while the shard splits and moves, and p99 is 11 to 13 ms. Separate machines: no relief within 140 s | Met on one machine, without slack; **missed** on separate ones |
| Overload at twice the capacity | Goodput >= 90%, fast refusals, flat memory | 444,000 to 529,000/s for 11 s. Over 90 s, 360,000 to 378,000/s, and RSS levels off at 2.6 GiB | Met, though the last 30 s can fall to 81% |
| A quiet shard beside that overload | p99 <= 25 ms | 18 to 24 ms for 11 s; 81 to 201 ms over 90 s | **Missed** once the disk saturates |
| Ten minutes at 60,000/s | Flat memory, no stall | RSS is within 1% from the fifth minute; the longest pause is 103 ms | Met |
| Linearizable reads on one shard | >= 500,000/s | 700,000/s at p99 6.6 ms | Met, one run |
| Scale | 1,000 machines, 10,000 shards | v0.1.0: 1,020 nodes on 102 machines with 10,000 shards, at 98% of linear. 5,000 nodes simulated | Met in nodes; not run on 1,000 machines |
| An idle node with 100 replicas | <= 5% of a core | 3.0 to 4.2% | Met |

## Through a split

![Throughput and latency through a split](split.svg)

This run, at `--rate 310000` on `a549bdd`, is the median of three on a disturbed host*, whose worst seconds were 103, 32 and
26 ms. Its reads, 31,000/s, are not drawn. `--plot FILE` draws any run.

## Surge capacity

`--rate R --connections C`. About 3% of the writes conflict. Every split took 0.3 to 0.5 s, and a node's peak RSS was 1.8 to
2.2 GB. The first run was also the machine's first; its shard split once more by itself.

| Connections | Offered/s | Applied/s | p99, ms | Worst second, ms | Pause in the split, ms | CPU per write, us | Held |
|---|---|---|---|---|---|---|---|
| 64 | 310,000 | 300,000 | 9.3, 14, 14 | 12, 18, 22 | 7, 11, 19 | 35, 26, 27 | 3 of 3 |
| 64 | 412,000 | 398,000 | 14, 42, 15 | 17, 70, 18 | 6, 52, 11 | 23, 23, 22 | 2 of 3 |
| 5,000 | 60,000 | 58,600 | 4.9, 4.9, 6.3 | 7.4, 6.8, 13 | 8, 6, 9 | 126, 124, 126 | 3 of 3 |
| 5,000, `--tls` | 60,000 | 58,600 | 6.7, 7.2, 5.3 | 18, 11, 6.8 | 13, 9, 6 | 143, 143, 136 | 3 of 3 |
| 5,000 | 124,000 | 120,700 | 12, 23, 12 | 27, 48, 23 | 7, 7, 6 | 79, 77, 77 | 1 of 3 |

One slow second decides, and machines differ. In the last row it is the second in which the driver collects garbage.

### Longer surges

An 11 s surge ends before most of its compaction is due, so it overstates the capacity and understates the CPU per write.

| Flags | Commit | p99, ms | Worst second, ms | Failed | CPU per write, us |
|---|---|---|---|---|---|
| `--rate 310000 --duration 63s --split-at 30s` | | 12, 19*, 251 | 24, 33*, 627 | 0, 0, **43,506** | 31, 29, 29 |
| The same | `b54def9` | 15, 12, 11 | 55, 35, 19 | 0 | 32, 31, 29 |
| `--rate 412000 --duration 63s --split-at 30s` | `80ca8da` | 688* | 1,434* | **1,430,425** | 29 |
| `--rate 124000 --connections 5000 --duration 60s --split-at 30s` | `dcb72a8` | 8.0* | 19* | 0 | 83 |

The run that failed at 310,000/s was slow from 45 s on, and was not traced. At that rate the three nodes write 400 to 900 MB/s to
their one disk, which stalls at about 900.

`--rate 60000 --shard-size 2GiB --duration 10m --split-at 20s --freeze-automation --node-arg=--cache-size=512MiB`, one run* at `292bd19`:
p99 is 6.0 ms, and one second exceeds 25 ms, with 94. No second has fewer than 57,700 writes, and the longest pause is 103 ms. The
largest RSS rises from 1,771 MiB to 2,254 in the fifth minute, as the caches fill, and ends at 2,277. The shard exceeds the nodes'
caches, but not the page cache.

## Against the baseline commit

[`cb83824`](baseline.md) and the current commit in alternation; the latter's runs are those above. Ratios are of
medians, current over baseline.

| Load | Measure | Baseline | Ratio |
|---|---|---|---|
| 310,000/s, 64 connections | Applied, thousands/s | 300, 297, 294 | 1.01 |
| | Failed requests | 0, 0, 57,146 | |
| | p99, ms | 87, 176, 186 | 0.08 |
| | Worst second, ms | 106, 549, 418 | 0.04 |
| | CPU per write, us | 36, 35, 35 | 0.77 |
| | Peak RSS, GB | 1.6, 1.6, 1.6 | 1.25 |
| 60,000/s, 5,000 connections | p99, ms | 37, 56, 46 | 0.11 |
| | Worst second, ms | 70, 75, 60 | 0.11 |
| | Pause in the split, ms | 59, 39, 44 | 0.18 |
| | CPU per write, us | 140, 137, 141 | 0.90 |
| | Peak RSS, GB | 0.9, 0.9, 0.9 | 2.0 |

The gain is mostly in tail latency, and it costs up to 1 GB of memory on each busy node. 310,000/s is at the baseline's limit,
so its latency there varies widely: on another machine its p99 was 51 ms.

## Against etcd

etcd 3.7.4, [tuned](../bench/README.md#comparison-with-etcd), on the same cores and in the same run, with the `single-key` mix.
splitkv splits in every trial. The trials are short, the data is small, and the limit of 25 ms is on each trial's overall
p99, so these rates are not surge capacities.

```sh
cd bench/peers && go run . --cores-per-node 8 --duration 6s --preload-bytes 67108864 --allow-slow-seconds \
    --etcd-rate 16000 --splitkv-rate 400000
```

| Round | etcd, writes/s | splitkv, writes/s | Ratio | Worst second, ms (etcd / splitkv) | CPU per write, us |
|---|---|---|---|---|---|
| 1 | 14,600 | 383,000 | 26 | 28 / 18 | 530 / 19 |
| 2 | 20,800 | 672,000 | 32 | 22 / 25 | 421 / 14 |
| 3 | 18,200 | 541,000 | 30 | 19 / 23 | 456 / 14 |

splitkv's worst round against etcd's best is 18. Other tenants took 15 s in all. One slow trial ends a search early, which
explains the spread.

## Other mixes

`--rate 60000 --connections 5000 --mix M`, one run each.

| Mix | Applied/s | p99, ms | Worst second, ms | Longest write pause, ms |
|---|---|---|---|---|
| `failed-holds` | 9,800, and 50,100 conflicts | 4.5 | 6.9 | 17 |
| `hot-partition` | 58,600 | 6.2 | 7.6 | 17 |
| `moving-hot-spot` | 59,000 | 6.4 | 12 | 17 |
| `monotonic-orders` | 60,100 | 5.8 | 9.6 | 11 |
| `large-values` | 58,500 | 6.3 | 13 | 18 |
| `mass-expiry` | 56,300 | 6.2 | 7.7 | 12 |
| `seat-maps` | 58,400, and 119,400 reads | 25 | 61 | 19 |
| `seat-maps` over 64 connections (`402a72f`) | The same | 5.0 | 7.3 | 48 |

## Reads and other interfaces

One run each.

| Flags | Result |
|---|---|
| `--mix reads-only --rate 700000` | 699,900 linearizable reads/s through a split; p99 6.6 ms, worst second 17 ms |
| `--rate 60000 --interface unary` | Plain gRPC: p99 8.3 ms, worst second 12 ms, 222 us of CPU per write |
| The command line (`32f9acf`) | `splitkv put` takes 15 ms and `splitkv get` 14 ms, process start included: the mean of 100 |

**Import, export, backup and restore.** Three local nodes; 1.7 million records with random keys and 256-byte values, 510 MB as JSON Lines. Rates are in MB of
that file a second, from one run on an otherwise idle machine with 32 vCPUs (AMD EPYC) and one disk. Restore includes its
verification. They are of commit fa46c97, whose import and restore were unconditional, and whose backup was per shard.

| Shards | import | export | backup | restore |
|---|---|---|---|---|
| 1 | 227 | 112 | 236 | 120 |
| 8 | 237 | 125 | 694 | 273 |

```sh
go test ./test/data -run '^$' -bench Transfer -benchtime 1x
```

## A failed leader

`--rate 60000 --connections 5000 --split-at 6s --faults F`. The fault hits as the split begins, and lasts 3 to 4 s.

| Fault | Writes resumed, ms | p99 back, s | Attempts per write, worst second | Split, s |
|---|---|---|---|---|
| `kill-leader`, which closes its sockets | 105, 94 | 0.19, 0.19 | 1.09, 1.07 | 0.26, 0.27 |
| `pause` | 615, 601 | 1.2, 1.9 | 1.70, 1.68 | 1.1, 1.1 |
| `partition` | 633 | 1.5 | 1.55 | 1.3 |

At 25 GB, on a busy machine, writes resumed 77 ms after a kill and p99 was back in 0.1 s (one run, an earlier commit).

## Overload

`--no-split --freeze-automation --request-timeout 200ms --neighbor-rate 2000`, at twice the capacity: about 400,000/s for 11 s,
and 300,000/s for longer. A refusal takes 140 to 185 ms at p99, with the client's retries.

| Flags | Goodput, thousands/s | Unknown, thousands | Quiet shard's p99, ms | Its failures |
|---|---|---|---|---|
| `--rate 800000` | 529, 444, 513 | 13, 19, 15 | 18, 24, 24 | 0 |
| `--rate 620000 --duration 93s` (`45a20c0`) | 360, 374, 378; in the last 30 s 242, 314, 276 | 136, 195, 323 | 81, 135, 201 | 0, 569, 2,763 |
| `--rate 620000 --duration 53s --disk-throttle 200MB` (`054c191`) | 267*, 293, 279* | 170*, 32, 37* | 59*, 31, 18* | 0 |

The shard exceeds its capacity for 20 to 30 s by deferring compaction, and then has what the disk sustains. In the 90 s runs the
largest RSS is 2.5 GiB after 35 s and 2.6 GiB at the end. [journal/storage-pressure.md](storage-pressure.md) has more.

## Retry storms

| Case | Flags | Result |
|---|---|---|
| 5,000 clients through a cutover | Every run above | 1.00 attempts per write in the worst second |
| They all reconnect together | `--rate 60000 --connections 5000 --split-at 5s --reconnect-at 9s` | No failure; that second's p99 is 88 ms |
| They overload the shard | `--rate 300000 --connections 5000 --no-split --freeze-automation --shard-size 64MiB --surge-at 1s --duration 12s --request-timeout 1s --max-in-flight 2000000` | Goodput 236,000 and 278,000/s; 1.35 and 1.70 attempts per write in the worst second |
| The same, and they retry at once | Add `--naive-clients` | Goodput 260,000 and 258,000/s; 1.04 and 1.06 attempts. Their refusals come after their timeout, so 331,000 and 352,000 end as unknown |

On nodes of 2 cores and a busy machine, 64 naive clients get 83 to 106% of the goodput of normal ones. With 5,000 connections both
kinds lose goodput there, and a quiet shard's p99 reaches 700 ms. [journal/retry-storms.md](retry-storms.md) has those runs.

## Time to relief

`--local-nodes 6 --cores-per-node 2 --share-preload --no-split --request-timeout 1s --surge-at 4s`. No request failed.
[journal/relief.md](relief.md) has further runs, and [separate machines](#disk-bound-relief) are below.

| Case | Unsplit capacity | Offered | Time to relief, s | Notes |
|---|---|---|---|---|
| CPU: `--shard-size 256MiB --duration 22s` | 42,900 and 44,800, by two searches | 66,000 | 0, 0, 13.4, 0, 0, 13.4 | No split. Two to four seconds of each run exceed 25 ms |
| The same (`bc75d71`) | | 75,000 | 6.5, 0.6, 5.6* | The first and last split |
| | | 100,000 | 12.3, never, 10.7, never*, 10.0*, 10.7 | All split |
| Disk: `--disk-throttle 25MB --shard-size 2GiB --connections 4 --duration 94s` (`bc75d71`) | Below 36,000, which failed after 956 s on a busy machine | 54,000 | 0, 0*, 0 | Worst seconds of 44, 130* and 42 ms. At 57,000/s a run of `80ca8da` took 94 s and failed 289,000 requests |

[The measure](../docs/benchmark.md#json-output) tolerates isolated slow seconds. In the disk-bound case the moves end after 65 to 70 s, and
memory tables absorb the excess until then.

## Large shards

With `--share-preload`, the replicas share the preloaded files and their page cache.
`--rate 60000 --connections 5000 --shard-size 25GB --share-preload --split-at 8s`, one run: the split takes 0.59 s and pauses
writes for 18 ms. p99 is 17 ms, and the worst second, 50 ms, precedes the split.

The two cuts at 2 GiB and 60,000/s, over ten minutes on a busy machine, one run each of an earlier commit
([journal/link-and-copy.md](link-and-copy.md) has the command):

| Cut | Split, s | Pause, ms | p99, ms | Written by a node at 330 s / 600 s, GiB | Its space at 15 s / peak / end, GiB |
|---|---|---|---|---|---|
| `link` | 0.66 | 38 | 35 | 12.9 / 28.3 | 2.9 / 7.6 / 6.0 |
| `copy` | 18.1 | 26 | 54 | about 13 / 26.7 | 3.9 / 8.5 / 6.1 |

The linked children share no file after 330 s. On the quiet machine, `--rate 60000 --connections 5000 --cut copy --split-at 5s`
splits 1 GiB in 8.6 s, with a pause of 12 ms, a p99 of 8.1 ms and a worst second of 11 ms.

### An eight-minute cut

`--shard-size 2GiB --share-preload --cut copy --copy-rate 4550KiB --duration 10m --split-at 10s --verify --freeze-automation
--node-arg=--cache-size=512MiB`, on release v0.1.0. Memory tables have since doubled, and a buffer now holds 110 to 250 MiB.

| Other load | Split, s | Writes during it | Buffer in memory / on disk | Pause at the cutover, ms | Refused | p99 / worst second, ms |
|---|---|---|---|---|---|---|
| On the same cores | 507 | 28.6 million | 91 MiB / 8.1 GiB | 79 | 1,028,351 | 311 / 1,073 |
| Nearly none | 500 | 29.2 million | 84 MiB / 8.1 GiB | 54 | 0 | 34 / 125 |

### A capped disk or buffer

`--shard-size 2GiB --share-preload --cut copy --surge-at 1s --split-at 4s --freeze-automation`, one run each of earlier commits on a busy machine.

| Flags | Result |
|---|---|
| `--disk-throttle 64MiB` | The split takes 70 s at the full rate, with a pause of 36 ms, a p99 of 13 ms and a worst second of 41 ms |
| `--copy-rate 16MiB --duration 35s --node-arg=--split-buffer-disk-cap=256MiB` (v0.1.0) | 84,717 writes are refused, the split aborts after 20 s, and the full rate is back in the next second |

## On separate machines

Conditions for all of this section: virtual machines with a round trip of 2 to 4 ms, whose processors differ by up to a factor of two. Their traffic goes through a user-space tunnel on their own cores, so the network is slower than a real one, and p99 is 13 to 32 ms even at 2,000 writes/s. No run had a violation. [journal/separate-machines.md](separate-machines.md) says what these runs broke.

### The on-sale

Three nodes of 8 cores, mutual TLS, a 2 GiB shard, disks capped at 250 MiB/s, automation frozen. Four load machines of 4 cores share the shard, and raise the rate from 2,000/s at 5 s. Cells list every run, with the worst driver's figure.

```sh
# on load machine N; all but the first take --no-split instead of --cut and --split-at
splitkv bench onsale --endpoints db1:7400,db2:7400,db3:7400 --cacert ca.crt --cert admin.crt --key admin.key \
    --key-prefix pN --shard-size 512MiB --base-rate 500 --rate 15000 --connections 1250 \
    --start-at TIME --surge-at 5s --duration 45s --cut link --split-at 15s
```

| Commit | Clients | Writes/s | Cut | Split, s | Longest pause of the run, ms | p99, ms | Worst second, ms | Peak buffer, memory / disk, MiB | Failed or unknown | Time to relief, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 8b656c3 | 100 | 60,000 | link | 0.76, 0.87, 0.89 | 93, 47, 55 | 41, 44, 22 | 119, 57, 54 | 101 / 103 | 0 | 12.1, never, 6.1 |
| 8b656c3 | 100 | 60,000 | copy | 23 | 243 | 70 | 352 | 156 / 432 | 0 | never |
| bc75d71 | 5,000 | 60,000 | link | 3.8, 2.7 | 174, 232 | 1,753, 2,589 | 3,391, 4,080 | 108 / 112 | 3,979, 45,514 | never |
| 8b656c3 | 5,000 | 60,000 | link | 33†, 3.9, 18 | 360, 243, 759 | 8,651, 1,450, 3,572 | 10,027, 2,343, 5,865 | 176 / 180 | 314,764, 0, 137,118 | never |
| 8b656c3 | 5,000 | 60,000 | copy | 38† | 550 | 10,093 | 10,551 | 180 / 470 | 591,148 | never |
| c266282 | 5,000 | 30,000 | link | 1.1, 1.1, 1.0 | 71, 88, 46 | 22, 40, 31 | 67, 125, 46 | 120 / 123 | 0 | 0.2, never, 13.1 |
| c266282 | 5,000 | 60,000 | `shard prepare`, 3 shards | | 220, 155, 120 | 463, 62, 34 | 815, 160, 127 | | 0 | never |

† Two of the four drivers had their final scan refused as overloaded, so their keys are unchecked and their failures uncounted.

**Missed here:** the 25 ms worst second in every run, and the 50 ms pause in most. With 100 clients, the first driver's pause during a link split itself was 21 to 26 ms. 5,000 clients at 60,000/s overload one leader; on c266282 its machine's tunnel used a whole core. Before bc75d71, that overload also delayed the cutover. The machines decide much of that: with a 256 MiB shard and no disk cap, fc5aa47 served the rate without a failure in five runs of six, split in 1.0 to 2.0 s, and had a p99 of 0.8 to 1.2 s; the sixth failed 165,000 requests. `shard prepare` avoids the overload.

### Faults at 60,000 writes/s

Three nodes of 5 cores and a load machine, 64 clients, no TLS. Each fault hits a split, in a new cluster with a checked run of its own.

```sh
splitkv bench onsale --endpoints db1:7400,db2:7400,db3:7400 --rate 60000 --shard-size 48MiB \
    --duration 15s --surge-at 1s --split-at 4s
# for the copy and the replay: --cut copy --copy-rate 3584KiB --split-at 2s --duration 27s
```

For a power loss (219a4c8 and b3ab2f5), a test build stops the process at one of twelve points of begin, cut, replay, ready, cutover and clean-up, and the machine then loses its unsynced writes. Each point ran with the rollback detector file deleted, as by a reboot, and kept; 24 runs stopped inside the replay. One run reached no point, and four more, since repeated, were ended before their check. The other faults are 8b656c3, except for two clock runs of fc5aa47.

**130 runs, 140 million applied writes, none lost or repeated, and every split completed.**

| Fault | Runs | Longest write pause | Failed or unknown, of about a million a run |
|---|---|---|---|
| Power loss of the leader | 26 | 0.28 to 0.79 s | at most 2,113, in three runs |
| Power loss of a follower | 28 | 0.70 s, if it leads a child by then | 55,573 in one run, overloaded before the fault |
| Power loss of all three, down for 1.2 to 11 s | 26 | 1.9 to 12.2 s; no command needed | up to 449,521 |
| Leader paused for 3 s, cut off from its peers for 4 s, or unable to send | 9 | 0.63 to 0.85 s | up to 30,028, in three runs |
| The same for a follower | 3 | 0.04 s | 0 |
| All three cut off from each other for about 4 s, one way / both ways | 8 / 4 | until 0.3 to 1.1 s / 0.3 to 0.6 s after the heal | up to 50,033 / 75,727 |
| A disk full for 3.6 s: a follower's / the leader's / two | 1 / 2 / 1 | 0.04 / 0.11 / 4.2 s | 0 / 2,521 / 209,788 |
| A node's data deleted / the leader's machine destroyed, at 1 GiB | 3 / 1 | 0.06 / 0.72 s; the empty node had its snapshots after 11 to 19 s | 0 |
| A clock 4 s fast on the leader / a follower, and another follower delayed by 400 ms | 7 / 9 | 0.07 s; the worst second's p99 is 317 / 655 ms | 0 |
| A follower's clock 4 s fast, and the leader delayed by 400 ms | 2 | 0.86 s | 16,298 and 86,350 |

No hold expired late in the 18 runs with a fast clock, 8 of which were at 6,000 writes/s.

**One slow follower** (182e791, 1 GiB, two runs each). A disk capped at 5 MiB/s, 100 ms of delay or a stop for 20 s leaves the median second's p99 within the noise, at 23 to 32 ms. The catch-up adds up to 16 ms. No request failed.

### Rolling restart

Commit 8b656c3, nodes of 6 cores, 2 GiB, 60,000 writes/s, `--no-split --duration 150s`. Each node gets SIGTERM and is down for 20 s, and the next follows when `cluster status --wait` succeeds. Five runs of six failed no request, and no pause exceeded 0.10 s. **Missed:** one refused 112,642. Its third stop made a machine leader that used 2.3 to 2.9 cores for the load that its peers led with about 2, and refusals continued after all three nodes were back.

### Disk-bound relief

Commit 8b656c3, six nodes of 4 cores, disks capped at 20 MiB/s, `--shard-size 2GiB --no-split --request-timeout 1s --duration 140s`. For 60 s, one shard holds 26,000 writes/s at a p99 of 54 ms and 30,000/s at 202 ms, and refuses some of 35,000/s. Without the cap, 39,000/s has a p99 of 35 ms.

**Missed:** none of three runs at 39,000/s, and none of three at 45,000/s, found relief. They applied 31,000 to 32,000/s and 25,000 to 30,000/s, and 0.6 to 0.7 and 1.7 to 2.3 million requests failed or stayed unknown. The shard split 25 to 34 s after the surge. Each child's first snapshot, about 1.5 GB, then took over 70 s at the cap, and a second move began when the first ended.

### Scale

Machines of 4 cores in three zones, ten node processes each (`GOMAXPROCS=2 --cache-size 128MiB`), about 98 shards a machine, no TLS. One load machine for every three runs 30 on-sales, so there are as many busy shards as nodes. Automation is frozen, except for a zone loss.

```sh
splitkv bench onsale --endpoints ... --key-prefix PREFIX --onsales 30 --rate 2000 --base-rate 100 --surge-at 2s \
    --shard-size 1MiB --connections 2 --duration 14s --no-split --start-at TIME
```

| Machines | Nodes | Shards | fc5aa47: applied/s at `--rate 2000` | Its p99, median / worst driver | v0.1.0: applied/s at `--rate 2000` | At `--rate 4000` (saturated) | Of linear |
|---|---|---|---|---|---|---|---|
| 9 | 90 | 882 | 175,789 | 1,671 / 1,696 ms | 176,803 | 333,112 | 100% |
| 30 | 300 | 2,941 | 584,824 | 534 / 1,573 ms | 590,583 | 1,094,109 | 99% |
| 102 | 1,020 | 10,000 | not run | | 2,000,796 | 3,707,495 | 98% |

These are throughputs, not capacities at a latency limit. At `--rate 2000` the machines are about 90% busy. On v0.1.0 (5d11f2d) at `--rate 4000`, p99 was 4 to 8 s, and up to 1,187 requests failed.

**102 machines of 2 cores are too small** (bc75d71). The 1,020 nodes founded 10,000 shards in 63 s, but the machines were 70 to 95% busy without load, much of it outside splitkv. 34 simultaneous scatters then timed out at the system leader, so no throughput was measured.

| Link splits at once, `--verify` | Completed | Duration, median / max | Pause, median / max | Failed or unknown |
|---|---|---|---|---|
| fc5aa47, 30 machines: 10 of 64 MiB at 10,000 writes/s | 10 | 1.2 / 2.5 s | 140 / 186 ms | 0 |
| bc75d71, those 102 small machines: 34 of 4 MiB at 1,000/s | 23; 11 drivers had no result after 45 s | 5.7 / 9.7 s | 744 / 1,795 ms | 0 in the 23 |
| v0.1.0, 102 machines: 34 of 64 MiB at 10,000/s | 34 | 1.2 / 3.2 s | 154 / 797 ms | 0 |
| The same at 30,000/s (overloaded) | 34 | 2.4 / 10.6 s | 334 / 2,214 ms | 1,160,141 |

On v0.1.0 with 1,020 nodes, the system leader's whole process used 14% of a core when idle (other nodes: 5%), and 21 to 35% at 3.7 million writes/s. In the repair of a zone it used at most 56%, and sent at most 11 MB/s over 1,440 connections. Every shard had three replicas again after 45 s when idle and 86 s under load, the 30 s timeout included; the longest pause was 5.3 s, and 23 of 21 million requests failed.

### A zone lost

Commit fc5aa47, one run: 300 nodes on 30 machines, 2,951 shards, 300 on-sales of 300 writes/s each. The machines of the system leader's zone were destroyed, which paused writes for 1.1 s. None of 18 million writes failed. The system shard elected one new leader and kept it; that process used at most 26% of a core, and sent at most 5.8 MB/s. 99% of the shards had three replicas again after about 160 s and all after 195 s, the 30 s timeout included. **Missed:** the remaining machines were 87% busy, and the repair paused a shard for up to 2.5 s.

## Simulated scale and idle cost

With 5,000 simulated nodes and 10,000 modelled shards, the directory's leader uses 2.1% of a core, and 5.1% while a lost
zone is repaired, which takes 73 s. That excludes transport and Raft. A real idle node with 100 replicas uses
3.0 to 4.2% of a core and about 330 MiB. [directory.md](directory.md) has the model's figures.

`--local-nodes 12 --shards 128 --onsales 8 --rate 10000 --shard-size 64MiB --split-at 7s --verify`, unpinned on a busy machine, splits
eight shards at once in about 1.5 s, with a pause of 135 ms.

## Bottlenecks

| Limit or miss | Cause |
|---|---|
| Capacity over 64 connections | A shard's Raft queue and its flush are one thread each, and saturate between 500,000 and 600,000/s. Beyond half a minute the limit is the disk, which the three nodes share, at 700 to 900 MB/s. Below that, most slow seconds come with the host's other tenants. |
| Capacity over 5,000 connections, and `seat-maps` | A batch is one request, so nothing amortizes about 20 us of socket calls at each end. The 180,000 requests/s of `seat-maps` take nearly all of the driver's 8 cores. The driver's collections, which mark 5,000 clients for about 70 ms, make the worst second. |
| CPU per write | The estimated floor is 22 us. Storage takes about 10 us. The rest is spread over sockets, decoding, evaluation and replication. |
| A quiet shard beside a long overload | Its log shares the saturated disk. |
| Relief on nodes of 2 cores | Each flush or collection takes half of the node and makes one slow second, before and after the split. |
| Disk-bound relief | A move cannot be faster than the disk: 1.5 GB takes 75 s at 20 MiB/s. Memory tables bridge about a minute at 1.5 times the capacity. |
| 5,000 clients on separate machines | The user-space tunnel of the leader's machine uses a whole core. |

[journal/write-path.md](write-path.md) has the roofline, the profiles and each change's gain.
