# LOAD-28: writes stayed on a degraded link from the client to the leader

This describes 7502f6a. [Home gateways](home-gateways.md) have replaced its relays and probes, and that file has the present figures.

**Found by** the model tester `links`, with `links/degraded-client-link-at-cutover.sh`.

**How it showed.** As a split started, the Go client's link to the leader fell to 1 Mbit/s, under 20 puts of 20 KB a second. Its links to the followers stayed fast. The slowest write took 3.3 to 4.1 s in 4 of 4 runs, against a limit of 2 s at a cutover, and 21 ms without the fault. No write failed. With the client of 729ebc2 it took 4.5 to 7.7 s. One run without a split took 5.9 s.

**Cause.** The client could not tell a queue on its own link from one in the leader. Earlier responses kept arriving, so `CheckAttempt` took the leader for busy, and waited four attempt timeouts (`busyTimeoutFactor`).

**Fix.** The client needs two pieces of evidence (`nodeselect/links.go`).

1. The link is the limit: bytes stay unacknowledged for 250 ms, and `TCP_INFO` does not blame the node's receive window. An overloaded node that stops reading closes that window, so it causes no probe.
2. Another path is faster: a read through another node, padded to what the link carries in 250 ms, is served within 125 ms, and so is one of four times that size. A small probe would also pass where every node is behind the same link.

The client then bypasses the node for 10 s, also across connections. Each repeat spends the failover budget, and is in doubt like any other. The protocol is unchanged.

**What failed.** The first version trusted one probe, sized by the cumulative acknowledgement. That stands still while TCP repairs a loss, so the probe was too small. On a shared link of 1.3 Mbit/s, one of nine puts of 1 MB moved twice, and timed out. Selective acknowledgements now count, and the second probe confirms the first; none of 18 failed.

**Results.** Three real nodes on three cores of a busy machine, with `tbf` on the client's link:

| Link and load | Slowest write before, ms | After, ms |
|---|---|---|
| 1 Mbit/s to the leader during a split, 20 puts of 20 KB a second | 2,299 to 3,306 in 4 runs | 458 to 512 in 4 |
| The same link, one put of 500 KB at a time | 4,060 and 4,062 | 511 and 513 |
| 1.3 Mbit/s to all nodes, one put of 1 MB at a time | 6,346 to 6,369 in 3 | 6,821 to 6,842 in 6 |
| 300 kbit/s to all nodes, one put of 200 KB at a time | 5,384 to 5,395 in 3 | 5,627 to 5,857 in 3 |

With four callers on eight clients that put 1 MB over one link of 6 Mbit/s, 19 puts failed in six runs before, and 16 after. One overload of 100 KB puts made 1.24 attempts a request before, and 1.19 after.

**Tests.** `TestDegradedClientLinkPausesCutoverBriefly` took 4.0 s without the fix. `TestCongestedLinkIsLeftWithinBudget`, `TestSharedLinkAndBusyNodeAreNotLeft` and `TestBacklogOfNodeThatDoesNotReadIsNotLinkLimited` guard the other side.

**Cost.** On a saturated link that all nodes share, the probes take 0.5 s of every 10 s, so a put that had less slack than that now fails. A link that stays slow is tried again every 10 s, which delays writes for about 0.5 s.

**Limits.** This evidence needs Linux, and a TCP proxy hides it (`TestKnownBugWriteWaitsBehindUnobservedBacklog`).

## A regression on a shared uplink

**Found by** the model tester `queues`. One client offered 15 puts of 100 KB a second to a link of 8 Mbit/s that all nodes shared, under BBR. In three trials, 773 applied and 192 ended as unknown. Before the fix above, 1,053 applied and none was unknown.

**Cause.** A trace showed attempts timing out just after the padded probes. Their repeats crossed the same link, more timed out, and the resets left others in doubt.

**Fix.** Once the link has had a probe, an attempt outlasts its timeout, up to 8 s, while the link drains its backlog within 4 s. A bypass or a new leader still moves it. `TestAttemptWaitsOnlyForBacklogThatDrains` covers both sides.

**Results.** Four trials applied 329 to 347 each, with 0, 0, 0 and 21 unknown. Two without the fix applied 275 and 336, with 48 and 26 unknown. A first probe of a quarter of the size helped too, but it would have to be served within 62 ms, which a distant client cannot reach.

## Slow responses

**Cause.** If only the leader's responses queue, the client's socket shows no backlog, and the leader looks busy.

**Fix.** The node's time in each batch gives the delay behind the node (`nodeselect/responses.go`). From 250 ms on, if the client has read its socket, a waiting transaction causes a probe. If the probe takes at most half of that delay, transactions bypass the node for 10 s, and waiting ones are repeated within the failover budget. Reads stay, and only one node is bypassed at a time.

**What failed.** The first version also moved writes on a link of 200 kbit/s that all nodes shared. Forwarded responses carry routes, and up to 12,256 of 32,001 writes failed, against 612. Without relays, the probe's own response may now wait at most 31 ms, and the bypass ends if the other node's responses queue too.

That version also probed while a large response was arriving. That cut the slowest write beside gets of 20 KB from over 4.2 s to under 0.7 s. But on a shared link of 1.3 Mbit/s, the second flow stalled a get of 1 MB, which failed in 3 of 3 runs, against none. With the 31 ms rule and a short queue it still failed in 1 of 2, so that part was removed.

**Results.** `TestSlowResponseLinkPausesCutoverBriefly` took 4.0 s without the fix. On three real nodes, with 2,000 increments a second, a split, and 200 kbit/s for the leader's responses, the slowest write took 1,206 to 1,933 ms in four runs before, and 317 to 576 ms after. `TestTransactionsLeaveOnlyAQueueOfOneNodesResponses` guards the other side.

**Cost.** Up to two small reads a second for each node whose responses are late. With the same load and 200 kbit/s for the responses of all nodes together, 11,581 writes failed in 5 of 13 runs, against 6,596 in 4 of 13 before. The runs vary too much to tell whether that is a regression.

**Still open.** A write waits behind the large responses of its own client (`TestKnownBugWriteWaitsBehindLargeResponse`). Beside 40 readers of 20 KB, at 2 Mbit/s, the slowest took 1.9 to 4.8 s in four runs, and 3.9 to 5.3 s before.
