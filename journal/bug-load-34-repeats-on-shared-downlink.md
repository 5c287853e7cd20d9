# LOAD-34: on a slow downlink that all nodes share, clients repeat most writes

The first sections describe 7502f6a, whose relays and probes [home gateways](home-gateways.md) have replaced. The [last](#the-cause-was-the-packets-not-the-repeats) has the fix and the present figures.

**Found by** the model tester of afc3444, on real processes. Eight Go clients sent 32,000 increments, and all responses shared
600 kbit/s for 11 s. They sent 13,870 to 27,976 repeats, and up to 1,697 writes ended as unknown. Before that commit, they sent
4,395 to 28,913. No write applied twice.

**Cause.** In two traces, about 90% of the repeats followed the closure of a silent connection. That ends all of its attempts, up to
1,000, and the budget only paces their retries. The next connection then falls silent too.

Each timeout also moves the shard's writes to a follower, whose responses carry a route: about 130 bytes instead of 13.

`TestKnownBugSharedDownlinkRepeatsWrites` shows it, with mock nodes and a frozen clock.

**What failed.** Both attempts left the first closure free, so as not to slow the escape from one fault.

1. If another node had been silent within 8 s, a closure needed budget for all of its attempts, or 8 s of silence.
2. The same, but a prompt answer from any node within the last 0.5 s also allowed it.

Three real nodes and eight clients, with several clusters on three cores. The last two rows have 1,000 increments a second, and two runs each.

| Fault | Unchanged | Attempt 1 | Attempt 2 |
|---|---|---|---|
| Shared downlink, 3 runs: repeats | 21,627 to 28,497 | 8,591 to 9,877 | 7,577 to 10,403 |
| The same: unknown writes | 1,107 to 2,558 | 434 to 820 | 0 to 420 |
| Clients lose two nodes: slowest write | 1.7 to 1.8 s | 6.8 s | 1.8 to 2.1 s |
| Clients lose all nodes for 4 s: slowest write | 4.5 s | 7.3 to 7.4 s | 5.6 to 6.0 s |

Neither was kept. Both exceed the script's limit of 6,400 repeats, and both prolong a plain outage, which silence alone does not
distinguish from a saturated link.

## A third fix, which was undone

Its code and tests are in 49a0ecc.

What precedes the silence does distinguish them (`nodeselect/downlink.go`). The client requires all of these:

- Batches of two nodes have arrived 125 ms late, the last within 8 s.
- No batch has arrived on time since.
- TCP's round trip exceeds the client's fastest by 62 ms. A client that is short of CPU also reads all batches late, but its kernel does not.

Attempts and connections then time out after 8 s. A probe still finds a new leader, and relayed requests keep their timeouts.

**Results.** The tester's script was lost. A rebuilt one has the same load, behind `tbf` with queues of 0.05 to 2 s, under BBR or
CUBIC. It is milder: the unchanged client repeated at most 45% of its writes, so the case of 90% was not measured again.

| Fault | Unchanged | Fixed |
|---|---|---|
| 600 kbit/s, 8 and 16 runs: repeats | 0 to 8,924, mean 4,175 | 0 to 6,506, mean 1,672 |
| The same: unknown writes | 0 to 100 | 0 |
| 300 kbit/s, 4 and 8 runs: repeats | 9,088 to 13,311, mean 11,286 | 1,412 to 11,123, mean 5,118 |
| The same: unknown writes | 189 to 1,357 | 0 to 640 |
| Runs above 6,400 repeats | 6 of 12 | 4 of 24 |
| Clients lose the leader, 2 runs: slowest write | 0.8 s | 0.8 s |
| Clients lose two nodes | 1.7 to 1.8 s | 1.7 to 1.8 s |
| Clients lose all nodes for 4 s | 4.4 s | 4.4 to 4.6 s |

**What else failed.** Keeping only the connections left 7,440 to 11,803 repeats at 300 kbit/s, because attempts still timed out and
moved to followers. Asking a follower for a route only every 125 ms left 10,749 to 13,055. Also suspending probes left 2,134 to
5,354, but the client would then miss a new leader.

**Why it was undone.** A model tester kept a lossless queue on the clients' downlink with one download, and then added one ordinary fault.
The other two nodes' late batches kept the long timeout in force for the silent node too. Probes did not help, because an election and the queue outlast them.

| Fault | Slowest write without the fix | With it |
|---|---|---|
| One node paused, behind a queue of 500 ms, 4 runs each | 2.6 to 3.5 s | 8.5 to 9.4 s |
| The same at a cutover, with one shard | 1.6 s | 4.3 s |
| Clients lose one node, behind a queue of 200 ms | 1.2 s | 8.0 s |

With a timeout of 5 s, the last fault left 282 of 4,200 writes unknown, instead of none. That is worse than the bug, and takes a milder fault.
Not tried: scaling the extension with the measured delay.

## A fourth fix, which was undone

Its code is in the commit "Close a silent connection only if a new one is prompt". A handshake is free of TCP's backoff, so it does tell the end of an outage from a saturated link. With over 256 unanswered requests, the client dialled every 250 ms after 4 s of silence, and closed the old connection only after a prompt handshake, or after 8 s.

Three nodes, eight clients, 48,000 writes at 3,000/s with a timeout of 10 s, and `tbf` on the clients' downlink for 11 s. Two runs unchanged and one with the fix, on shared cores:

| Downlink and queue | Attempts a write, unchanged; fixed | Unknown | Rejected |
|---|---|---|---|
| 600 kbit/s, 2 s | 1.11, 1.12; 1.05 | 69, 523; 846 | 0, 24; 97 |
| 300 kbit/s, 0.5 s | 1.18, 1.11; 1.08 | 2,377, 3,194; 2,887 | 371, 675; 3,243 |
| 300 kbit/s, 0.05 s | 1.18, 1.17; 1.05 | 1,837, 2,983; 1,698 | 249, 254; 3,488 |
| 150 kbit/s, 0.5 s | 1.15, 0.93; 1.14 | 4,167, 4,983; 3,440 | 629, 2,318; 505 |
| None for 4 s: slowest write | 4.2, 4.7; 4.8 s | 0 | 0 |

It prolonged no outage, and saved some repeats, but as many requests failed, or more. These links stay saturated for longer than the timeout, and a response that cannot cross one in time leaves its write unknown whatever the client does. At 600 kbit/s no connection was closed at all, and the repeats were the tenth that the budget allows.

## The cause was the packets, not the repeats

All four attempts treated the repeats. But why was the link saturated? 3,000 responses a second are about 500 kbit/s. Each client sent 375 requests a second, mostly one in a packet, and each packet cost the downlink an acknowledgement and a packet of responses: by calculation, five times their bytes.

A client now measures how long its responses queue, from the node's clock in each batch, and gathers requests for that long, up to 100 ms and a sixteenth of their timeout (`client/downlink.go`). A request that has just been answered bounds that delay, so a step of either clock is no queue. Batches that fill a packet, as those of large reads do, cause no delay.

Three nodes, eight clients, 45,000 increments at 3,000/s, a timeout of 10 s, and `tbf` on the clients' downlink for 11 s. Three runs each, on shared cores:

| Downlink and queue | Attempts a write, before; after | Unknown, before | After | Slowest write, s |
|---|---|---|---|---|
| 900 kbit/s, 0.2 s | 1.12 to 1.28; 1.000 | 805, 0, 0 | 0, 0, 0 | 6.3 to 10; 0.17 |
| 600 kbit/s, 2 s | 1.05 to 1.15; 1.000 | 0, 0, 0 | 0, 0, 0 | 6.4 to 9.0; 0.21 |
| 600 kbit/s, 0.2 s | 1.23 to 1.31; 1.000 | 1,553, 384, 894 | 0, 0, 0 | 10; 0.24 |
| 300 kbit/s, 0.5 s | 1.21 to 1.26; 1.20 to 1.34 | 2,789, 2,738, 2,305 | 1,205, 2,119, 1,523 | 10; 10 |
| 300 kbit/s, 0.05 s | 1.47 to 1.57; 1.61 to 1.65 | 2,446, 1,873, 1,813 | 2,293, 1,817, 1,699 | 10; 10 |
| None for 4 s; two runs before | 1.52 to 1.53; 1.39 to 1.52 | 0, 0 | 0, 0, 0 | 4.4 to 4.5; 4.4 to 4.5 |

| Variant | Result |
|---|---|
| A fixed delay of 50 ms, as a bound on the gain | The same at 600 kbit/s. At 300 kbit/s still 783 and 1,117 unknown |
| The queue must stand for 100 ms, not 50 | 600 kbit/s had 1.03 to 1.16 attempts: the first burst never drained. Pings also still waited for the batch then |
| Repeats spend the budget once a second node has been left, and need a prompt alternative | 1.36 attempts in the fifth row, but 806 to 3,794 unknown at 300 kbit/s. Dropped, since it would slow the escape from two faults |

**The limit.** At 300 kbit/s the responses alone need 1.7 times the link, so it must drop packets for as long as the load lasts. TCP then shares it unevenly, and a connection that loses a few retransmissions in a row is silent for seconds, like a failed one. Staying leaves its writes unknown, and leaving repeats them. What was not tried is a limit on a client's requests in flight that follows this queue: that would turn some of those writes into rejected ones.

## A limit that follows the queue

A model tried that. A flow may have in flight what was answered in the last second, plus 512 KiB, which is 900 small writes. While responses wait for 100 ms on the downlink, and for 4 s after, that floor is now 16 KiB. The rest waits in the client, where it is not in doubt.

Three nodes, eight clients, 45,000 puts at 3,000/s, a timeout of 10 s, and 300 kbit/s on the clients' downlink for 11 s. The clusters of a row ran side by side on shared cores. Cells are unknown writes in each run.

| Client | A queue of 0.5 s | Of 0.05 s |
|---|---|---|
| Unchanged | 1,802; 1,049; 1,619; 2,371; 963 | 3,183; 2,892; 2,064; 3,643; 3,440 |
| Any connection's queue sets the limit | 50; 0 | 663; 695 |
| The same with half a second of answers; with a quarter | 0; 0 | 383; 418 |
| One prompt window of another connection ends it | 436; 488; 145 | 914; 2,196; 1,058 |
| Only a second of steady, prompt responses ends it | 0; 161; 221 | 472; 1,392; 1,046 |
| Final: and writes in doubt do not wait | 99; 0; 0 | 1,615; 1,497; 1,489 |

Attempts a write fell from between 1.19 and 1.34 to about 1.10 in the first column, and from about 1.70 to 1.55 in the second. Single runs of the first two variants rejected up to 3,800 writes; the final one rejected none.

The better rows were not kept. A client that is short of CPU reads late too, and one node's queued link says nothing about the others. With half a second, any flow whose latency exceeds that would then shrink to the floor. Making writes in doubt wait slowed a failover in `TestWritesLeaveOnlyANodeThatAnswersNoPing`.

**What remains.** A link with a short queue drops packets before its delay shows, so connections still fall silent. `TestKnownBugLongSilenceOfSharedDownlinkRepeatsWrites` still fails, for the reason above: silence alone does not tell a saturated link from a failed one.
