# 60,000 writes/s on one machine

The goal is a p99 of 5 ms and a worst second of 15 ms with 5,000 TLS clients, and no mix slower than at 7744f2b. Unless stated, figures are from a quiet 32-vCPU machine with one disk, and 8 cores for each node and the driver.

## Slow requests

One run of 90 s on 2 GiB had a p99 of 6.4 ms, a median second of 4.0, and five seconds above 15, up to 105. A temporary patch recorded slow log batches, collections, dials, stalls of a sleeping thread, and an eighth of the slow requests. Each request was assigned to the first of these that it overlapped:

| | Of those over 5 ms | Over 12 ms |
|---|---|---|
| Log batches of over 2.5 ms on two nodes at once | 52% | 90% |
| A collection in the driver; in a node | 1%; 10% | 0%; 0.5% |
| A stalled process | 3% | 2% |
| Dials | 5% | 0% |
| A slow log batch on one node | 4% | 2% |
| The driver sent late | 9% | 1% |
| None | 16% | 5% |

The median log batch took 0.32 ms, and the longest 101. In runs of 16 s, the p99 was 6.8 and 7.3 ms on the disk, and 3.7 on tmpfs. So the shared disk sets both figures. Whether flushes cause its stalls at this rate was not recorded, and pacing them further was not tried.

## Against 7744f2b

Three mixes had been slower with all processes on 8 shared cores. We had ruled out relays, because a leader advises none on its own machine. **That was wrong:** local nodes have different machine labels, and a wait for a core makes probes late. On 8 busy cores, 95% of `reads-only` and 56% of `mass-expiry` were relayed. That was not changed for this case.

With 8 cores each, nothing is relayed. In three alternating pairs of 4 to 5 s over 64 connections, each of the ten mixes has a lower median p99: 2.4 ms against 2.7 for reads, and 4.9 to 5.9 against 6.0 to 9.4 for the others. The nodes use up to a third more CPU. One profile puts that in socket calls, which suggests smaller batches, and in populating the heap, which ends after a run's first seconds.

Unary calls at 10,000/s were 0.8 ms slower. A forward's spacing of 250 us is a sleep of 1 ms, in which four more calls gather and justify the next. With credit for idle time, writes are 0.1 ms slower and reads 0.25. Above 5,000 calls/s from one node, the spacing still costs about 1 ms.
