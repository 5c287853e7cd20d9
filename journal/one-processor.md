# What stands between a write and 50 us

This follows [fleet-cost](fleet-cost.md). A model made these runs. **The target is missed:** the fleet takes 57 to 60 us a write with shards of 16 to 64 MiB, and 68 with 256 MiB. The one change that came near it cost too much latency.

## The floor

A node of the fleet serves 340 writes in a round of 32 ms. The shares are from the profiles of 24 nodes at dfe8f7e1, before the surge. The floor is an estimate for this design on those machines: a warm cache, a heap that has stopped growing, and one thread.

| us a write | Measured | Floor | What sets it |
|---|---|---|---|
| Peers' sockets and messages | 9 | 9 | four frames each way for a peer and round |
| Clients' sockets, TLS and decoding | 8 | 8 | about one read and one write for a connection and round |
| Fetching rows | 8 | 3 | half of it is `pread`, with a cold page cache |
| Raft, evaluation and reads | 8 | 8 | one entry for a shard and round |
| Applying, on three replicas | 5 | 5 | cache misses |
| The log | 5 | 5 | about five syncs a round |
| First touch of heap pages | 4 | 0 | it fell to 1% of the CPU within four minutes |
| Go's scheduler, its monitor thread, and what the profiles miss | 21 | 5 | threads that wake each other |
| Sum | 68 | 43 | |

So the counts of messages, entries and syncs are at their floor for this interval. [Removing the round that confirms the time](time-confirmation.md) saved nothing.

## One processor

A node lowers `GOMAXPROCS` to what it needs, and lifts that limit once a timer or a goroutine is 8 ms late. A log of those decisions showed a node of 0.4 cores without a limit for most of the time: one round's own work, or the host, made the timer late. The commit "Keep few processors while a round waits only for itself" tolerates one round's interval instead.

Local runs have TLS, 2,000 to 2,500 writes/s a shard, and a round trip of 2 ms through a TUN device.

| | CPU, us | p50, ms |
|---|---|---|
| Three nodes on 8 busy cores: the usual limit | 38, 45 | 48, 50 |
| Always one processor; two; four | 35, 27; 59, 43; 49, 45 | 42, 39; 76, 40; 55, 38 |
| Six nodes of 4 cores, the first two pairs on a disturbed host: without; with the commit | 41, 39, 31; 35, 33, 32 | 44, 50, 40; 48, 43, 40 |
| The fleet: without; with | 59.5; 52.2, 53.1 | 25; 32 to 36 |
| A noisier fleet: without; with | 57; 60 | 36; 43 |

The fleet's medians are the sale's, and its runs with the commit also had the raw reads below, and other branches. In the first of its rows, the hosts took twice as much CPU from the runs with the commit, so the figures are not clean. But latency was worse in every run, and the likely cause is real: a round takes about 17 ms on one thread there, and each hop of a write waits for a peer's. The fleet lacks slack, not mean CPU, so **the commit was reverted.**

## Smaller items

| Item | Share of the fleet's CPU | Outcome |
|---|---|---|
| Sampling files for garbage, every 10 s on each replica with a new deletion | 2 to 5% | **Kept:** the samples serve until the files change. Not measured again on the fleet |
| A cached `pread` wakes the monitor thread | locally 4% | A raw call gave 28.4, 27.4 and 30.5 us against 32.0, 28.1 and 31.5 ("Read cached blocks without waking the monitor thread"). Reverted: `RWF_NOWAIT` can block on a stalled disk, and the next collection would then stop the process |
| The first sweep of all shards | 7.5% in one profile of five | Left alone |
| Indexing the log's segments while a voter is dead | 3 to 6% | Not tried |

## The fixes since v0.5.0 cost nothing that shows

Three nodes of 2 cores at 60,000 writes/s took 30.2, 27.6, 28.0 and 28.6 us at f81485f6, and 26.9, 29.4, 23.2 and 23.2 at dfe8f7e1, alternately, on a busy machine. In the fleet's profiles, functions that are new since f81485f6 take under 0.5% of the CPU, apart from those that only wrap older work.
