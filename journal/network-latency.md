# Latency against the floor

## The problem

With [relays](relays.md), the on-sale failed no request on separate machines, but its p99 was about 1.8 times that of the floor, a server that only replicates and syncs. The goal is 1.25. Experiments on one busy machine had found no cause.

## Method

Three replicas of 6 or 8 cores, six relays and eight drivers of 3, a round trip of 2 ms, TLS, 5,000 clients, 60,000 writes/s.

These machines change their speed within seconds, so two runs cannot resolve a millisecond. A test build put each candidate behind a switch, and all processes changed the switches together, by the wall clock, every half second and in shuffled order. It kept a histogram for each stage and setting, with buckets of 9%. So one run of 80 s compares ten settings under the same noise. The floor got the same histograms.

## Where the time went

| p50 / p99, ms | Floor, 15 s before | Two entries in flight | Now |
|---|---|---|---|
| Driver's send delay | 0.2 / 1.6 | 0.3 / 2.3 | 0.3 / 2.3 |
| Relay's spacing | the same 1 ms | 0.5 / 3.0 | 0.5 / 3.0 |
| Arrival at the leader to proposal, for an entry's oldest write | none | **3.3** / 9.3 | 0.8 / 4.3 |
| Proposal to commit | 3.9 / 10.2 | 5.1 / 11.1 | 4.3 / 11.1 |
| The leader's sync, within that | 1.0 / 5.1 | 1.4 / 5.5 | 0.9 / 6.0 |
| Reply's spacing | none | 0.2 / 1.6 | 0.2 / 1.6 |
| A read in the leader | | 4.7 / 13.2 | 3.6 / 13.2 |
| Whole request, p50 / p90 | 13.2 / 20.3 | 17.1 / 24.2 | 14.4 / 22.2 |

A third small entry waited for a commit, or for 128 KiB. Over loopback a commit takes a fraction of a millisecond, which hid that. Each relay's batch also waited for its slowest read, and reads had the same limit of two rounds.

## Options

| Change, each alone | Effect on the p50 | Decision |
|---|---|---|
| No limit on entries in flight | -3 ms | No: every shard would propose an entry for each arriving frame |
| An entry needs 2 KiB for each one in flight beyond the first; a round of reads may leave with any entry | -2.7 ms | Kept. Size and number both grow as the square root of the load, with no timer |
| The same with 8 KiB | 0.4 ms more in the leader | No |
| Writes' replies do not wait for the reads of their batch | Not resolved, once reads were the faster | No |
| Replies are not spaced | -0.1 ms in their lane; nothing overall | No |
| Spacing of 2 ms instead of 1 | None; at 120,000/s, a p90 of 48 ms against 53 | No: within one bucket, and a fast network would pay it in full |
| Spacing by `nanosleep`, not Go's timers | None | No |
| One system call for a frame's TLS records | None | No |
| `RWF_DSYNC` instead of a write and a sync | -0.1 ms a sync | No |
| Fetches on the Raft queue | None | No |
| Reno instead of BBR between nodes | None | No |

On one shared machine, in three alternating pairs of 7 s with 64 connections, the kept rule lowered the p50 in all six: from 4.2-6.4 to 3.7-5.2 ms at 60,000/s, and from 2.9-8.1 to 2.2-3.9 at 20,000/s. It **costs CPU** at such rates: 0 to 10% at the first, and 9 to 27% at the second.

**Wrong guesses:** BBR's periodic probe of the round trip; garbage collection, and flushes. Of the requests over 32 ms in one run, 6% coincided with a leader's collection, and 6 to 8% with a node's flushes, which ran for 4 to 8% of the time. About a third came from four stalls of 100 to 200 ms, in which no packet reached one machine although its syncs went on.

## The floor after a run

Earlier readings of the floor after the product were 300 ms or more. No product process was running. One such run had these p99s by second: 350, 172, 338, 156, 24, 212, 131, 241, 20, 183, 17, 272. These guests report freed memory to their hosts every 2 s, and the nodes had just freed gigabytes. That fits the period, but we did not turn the reporting off to prove it. The floor now runs first, on fresh machines.

## Five minutes

2 GiB, a split at 30 s, automation on. Each run had its own 17 machines, and 40 s of the floor just before. Figures are the median over eight drivers, in ms. Hosts took 0.1 to 0.7 cores from a replica. No answer was wrong.

| Writes/s | Disk | Failed or unknown | p50 | p99 | Worst second, any driver | First second, any driver | Floor's p50 / p99 |
|---|---|---|---|---|---|---|---|
| 60,000 | 8 GiB | 0 | 13 | 41 | 268 | 171 | 9 / 22 |
| 60,000 | 8 GiB | 0 | 25 | **215** | 832 | 440 | 10 / 25 |
| 60,000 | 8 GiB | 0 | 22 | **215** | 688 | 272 | 9 / 18 |
| 120,000 | 8 GiB | **2.4 million** | 49 | 3,965 | 10,027 | 1,393 | 10 / 24 |
| 120,000, after the fix below | 24 GiB free | 0 | 19 | 62 | 240 | 183 | not run |

**The goal is missed.** Until 155 s, the median second at 60,000/s had a p99 of 27, 37 and 37 ms: 1.2, 1.5 and 2.1 times the floor.

- **At 160 s, two runs split into about 30 shards for a "saturated disk"**, and their p99 stayed at 120 to 470 ms in most seconds, while those moved. By the code, flushes that exceeded the small disk's free space slowed writes; [that now needs a nearly full disk](compaction.md). We did not record the signal, or repeat the runs.
- **The first run at 120,000/s fell behind at 27 s.** Its one leader had been moving 150 MB/s, and its followers were nearly idle. The split was ready on all three replicas within a second, but did not cut over in 65 s, and then the disk was full. One follower was hundreds of entries behind. By the code, the wait for it began again whenever the other lagged for one tick; it now counts from when a majority has built the children. A unit test shows that, but a local saturated link without a straggler did not, and the second run did not fall behind.

## Faults

At 60,000/s, the worst second of any driver. No request failed. The second series was on quieter machines and a smaller shard, so it does not isolate the changes.

| ms | First series | With a paced replay and a prompted campaign |
|---|---|---|
| The leader is killed | 257; of two children, 463; inside a split, 114 | of two children, 137 |
| The leader of two children loses power; is also cut off | 1,458; 1,188 | 737; 700 |
| A relay is killed; loses power; is also cut off | 114; 379; 354 | |
| Ten restarts, one node after another | 340 | |

- The replay had lost its pacing. A new leader then served one relay's whole backlog before another's oldest request, so an outage of 650 ms delayed requests by twice that.
- A killed process took 150 ms to close its sockets, and the followers learned of it 9 ms apart. One election then took until the second round, 150 ms later. That fits an ignored first pre-vote, and a second candidate whose log was too short. A follower that has lost its leader now campaigns as soon as it sees such a rival.
