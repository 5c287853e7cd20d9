# Where the time goes

The main job is `bench/fleet/run.sh` with its defaults, TLS and `SILENT_KILL=1`: 24 nodes of 4 cores in three zones, and 16 drivers. 128 shards of 256 MiB take 2,000 writes/s each. At 30 s, a shard of 2 GiB surges to 60,000/s from 5,000 clients, and its leader loses power inside the split. The rest of its zone follows at 210 s, of 300. With `COMPETE_AT=20`, two busy loops on each core compete with one of the sale's two surviving voters.

The machines are virtual, with a round trip of 2 ms through a tunnel that runs on their own cores. Their disks are capped at 125 MiB/s from shortly before the load. Each machine's `/proc` counters were read every second, its metrics every two, and the slowest requests every ten. A model ran and analysed these runs. No run had a checker violation.

## At dfe8f7e1

One run of each, side by side. In the default run, the host took 2.3 to 2.5 cores from one of the sale's voters throughout, so both runs had a *starved* voter, whose process got about 0.7 cores.

| | Default | Competing process |
|---|---|---|
| Failed or unknown: the sale's 16 million; other shards' 77 million | 11,677; 0 | 53,586; 20,493 |
| CPU for a write, before the surge | 68 µs | 68 µs |

### Durations, limits and tails

Times are in seconds, and a triple is when half were done, 90%, and the last.

| Phase | Default | Competing process | The limit, and how it is counted |
|---|---|---|---|
| The split into six with the failover, from the surge | 3.7 | 3.4 | 1.3: 0.6 to see the overload, 0.6 to miss the leader, and a few commits |
| The children's first moves end, from the surge | 9.8; 19.5; 19.5 | 24.8; 28.8; 28.8 | 8.3: the split, and 1.8 GB from two disks at once |
| The sale's p99 is under 1 s, from the surge, in the median; the worst driver | 10; 11 | 26; 28 | about 8: the same |
| Each repair after the zone's loss (95 and 100 ended in the run) | 8.3; 14.0; 50.4 | 7.4; 10.9; 22.6 | 3: 364 MB through one disk |
| Half of the 134 shards are whole again, from the zone's loss | 81 | 72 | 42: the timeout of 30, and 24 GB onto 16 disks |

The runs ended 90 s after the zone's loss, with 46 and 41 shards still to repair.

### Requests, and what machines did

This is the default run. Shares are of all live nodes' cores, and waits are the median node's means, with the worst node's in parentheses.

| Seconds | 10-28, before | 32-44, surge | 120-200, split | 214-238, zone lost | 246-296, repair |
|---|---|---|---|---|---|
| The sale's p50; p99, ms, in the median driver's median second | 36; 78 | 1,597; 2,654 | 51; 132 | 146; 289 | 152; 403 |
| Other shards' p99 likewise; in the worst driver's worst second | 71; 403 | 218; 3,768 | 93; 1,049 | 200; 639 | 324; 5,898 |
| Computing: the node's code; its system calls, % | 10; 8 | 15; 11 | 15; 9 | 19; 12 | 21; 16 |
| Sending: the tunnel and the rest of the kernel, % | 13 | 22 | 23 | 27 | 31 |
| Stolen by the host; idle, % | 10; 59 | 14; 39 | 10; 43 | 11; 31 | 11; 21 |
| On disk: its busy share, % | 16 | 19 | 15 | 19 | 21 |
| The node's threads that wait for a core | 0.4 | 1.1 | 0.7 | 1.8 | 2.9 |
| Requests that it forwards a second | 122 | 4,185 | 2,860 | 4,159 | 4,443 |
| A write's wait, ms: from its client, rounds included | 27 | 29 | 30 | 26 | 28 |
| `gateway` | 0.1 (13) | 2 (1,773) | 0.3 (8) | 3 (17) | 24 (548) |
| `queue`; `reading` | 0.5; 1.2 | 0.8; 1.3 | 0.5; 0.4 | 1.2; 0.9 | 3.5; 1.6 |
| `time_confirmation`; `replication` | 5; 6 | 11; 10 | 8; 7 | 20; 18 | 36; 34 |

### Why the last ones were last

1. **A slower machine that a quorum needed.** The starved voter led nothing from 33 s on. But with the third voter dead, every commit of the children waited for it. It remained a gateway for 2,400 to 6,000 requests a second, and the source and target of copies. The child that it sent took 15.7 s, against 5 to 7 for the others. The repair that it sent took 50 s, and that child had all the failures after the zone's loss. It was still a voter of five children at the end, and it called itself healthy for the last 48 s.
2. **A cold disk.** With the competing process, one voter led all six children, and its disk read at the cap from 33 to 55 s: rows that a follower never reads, and four copies. The moves began 3.3 s after the cutover. They replaced the dead voter, so the leaderships followed only by further actions.
3. **Waiting for credit.** Writes waited up to 5 s in gateways while their leader's queue took under 20 ms. That happened behind a starved follower, and on quiet shards after a change of leader, whose backlog drained over seconds.
4. **Needless changes of leader.** There were 90 and 98 between the surge and the zone's loss. Nodes called themselves slow for round trips of 41 to 82 ms, and one handed eight shards to a node that was short of CPU.

So the job is bound by its tail and by coordination, not by the median machine. Only during the repair is that machine nearly full.

Two guesses were wrong. Clients' 150 to 1,200 dials a second after the zone's loss do not load the survivors, which accepted under one a second each during the repair: they go to the dead nodes. And confirming the time is half of a write's wait in the leader, but a seventh of its latency before the surge, of which the rounds are most.

Before the surge, the nodes' profile has 32% in system calls, 14% in fetching rows, 8% in applying entries and 8% in faulting in heap pages. After 150 s, the search for expired rows takes 8%.

## At 502bc85e

This build places leaders and copies by available CPU, grants credit by the leader's queue, lets a repair yield to requests, and keeps clients on their direct paths. [The fleet](fleet.md#the-first-changes-on-the-fleet) has the runs in between. Three default runs and one with the competing process ran side by side. Their hosts were worse than those of dfe8f7e1: in the surge they took 15, 28, 20 and 15% of all cores, against 14. So the two tables do not measure the gain. The same job, on quieter hosts and at db05def0 with most of the later changes, failed no request.

| | First | Second | Third | Competing process | The limit |
|---|---|---|---|---|---|
| Cores stolen from the two surviving voters, at 36 to 42 s | 1.3; 0.4 | 1.9; 2.3 | 0.2; 0.2 | 1.7; 0.4 | |
| Failed or unknown: the sale; others | 195,172; 16,523 | 2,141,543; 187,620 | 0; 6,943 | 193,670; 80,412 | |
| When the sale's failed, s | 39-51 | 36-81 | | 262-287 | |
| The split with the failover ends, from the surge | 2.0 | 3.2 | 1.4 | 62.7 | 1.3 |
| The children's first moves end: half; 90%; the last | 17.8; 18.6; 18.6 | 43.6; 50.7; 50.7 | 9.7; 12.6; 12.6 | 72.9; 74.5; 74.5 | 8.3 |
| The sale's p99 is under 1 s, in the median; the worst driver | 19; 20 | 46; 52 | 3; 5 | see below | about 8 |
| Each repair that ended: half; 90%; the last | 18; 28; 37 | 23; 60; 62 | 16; 42; 56 | 19; 55; 58 | 3 |
| Shards whole 80 s after the zone's loss, of 134 | 38 | 12 | 23 | 23 | all, after 53 s |
| CPU for a write, before the surge, µs | 65 | 70 | 70 | 70 | |

In the last run, a fast leader served the sale unsplit, with a p99 under 0.7 s, while both followers moved off their starved nodes. It split after 62 s, and its p99 was then over 1 s for 5 s. Its counts lack one driver, whose final check the nodes did not outlive.

This is the first run, which is the median one.

| Seconds | 10-28, before | 32-44, surge | 120-200, split | 214-238, zone lost | 246-296, repair |
|---|---|---|---|---|---|
| The sale's p50; p99, ms, in the median driver's median second | 38; 81 | 3,551; 8,045 | 48; 89 | 115; 304 | 118; 281 |
| Other shards' p99 likewise; in the worst driver's worst second | 105; 317 | 195; 9,568 | 99; 569 | 338; 2,007 | 318; 1,712 |
| Computing: the node's code; its system calls, % | 11; 7 | 17; 10 | 17; 9 | 23; 13 | 23; 14 |
| Sending: the tunnel and the rest of the kernel, % | 16 | 24 | 27 | 27 | 31 |
| Stolen by the host; idle, % | 16; 50 | 15; 35 | 9; 38 | 11; 26 | 9; 23 |
| On disk: its busy share, % | 15 | 17 | 15 | 23 | 19 |
| The node's threads that wait for a core | 0.4 | 1.1 | 1.0 | 2.1 | 2.3 |
| Requests that it forwards a second | 97 | 2,303 | 2,533 | 4,151 | 4,151 |
| A write's wait, ms: from its client, rounds included | 29 | 30 | 27 | 39 | 32 |
| `gateway` | 0.2 (1) | 0.8 (2,041) | 0.5 (6) | 9 (48) | 6 (21) |
| `queue`; `reading` | 0.6; 0.5 | 0.6; 0.7 | 0.6; 0.5 | 3.1; 1.4 | 2.7; 1.2 |
| `time_confirmation`; `replication` | 8; 8 | 10; 11 | 9; 8 | 26; 29 | 30; 32 |

### Why the last ones were last, and what stands in the way

With two healthy survivors, the surge is within twice its limit. Every target is still missed in some run.

1. **No failed request, a p99 under 1 s after 16 s, and the last move after 20 s.** Until a child has moved, only the two survivors have its rows. They must serve the sale, fetch its cold rows and send 2 GB. In the first run their processes got 1.1 and 2.0 cores, and the sale got 24,000 to 39,000 writes/s for 12 s, beside 290 MB/s of copies. In the second they got 1.4 and 1.0 cores, and it got under 8,000/s for 24 s. That is far below what those cores can serve. One of them led 15 shards and applied 21,000 writes/s, of which the sale got a quarter. Why it got so little was not traced. A timeout of 10 s covers no such backlog.
2. **Other shards' p99 under 1 s in the repair.** With a zone down, every survivor is a required voter, so the slowest machine sets the latency of its 17 shards. In the third run, the only shard that waited over 3 s had two voters from which the hosts took 1.9 and 2.1 cores. In the last, most such shards were on the node with the competing process, or on the one that shared most of its shards. They waited up to 8 s for credit. That starved node led 8 shards at the end, and forwarded 6,500 requests a second, so the rules that spare it did not hold after the zone's loss. The mean node had a fifth of its time idle, but 2.5 threads waiting for a core.
3. **The repair has become slower.** It yields while requests are at risk: 12 to 38 shards were whole after 80 s, against about 80 at dfe8f7e1. The median node's `gateway` wait in the repair is 6 to 19 ms, against 24, but shards stay on two voters several times as long. This trade-off needs another look.
4. **50 µs a write.** System calls take a third, and cold rows a seventh. With other shards of 16 MiB, whose rows are cached, a write costs 57 µs. Keeping one processor gave 52 to 53 µs against 60, but raised the sale's median from 25 to 32 ms or more, and was reverted. Without any confirmation of the time, the cost is the same.
