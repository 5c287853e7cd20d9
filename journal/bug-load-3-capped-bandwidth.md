# LOAD-3: a leader without bandwidth kept its shards

The first sections describe 7502f6a, whose relays and probes [home gateways](home-gateways.md) have replaced. The [last](#behind-home-gateways) has the present figures.

**Found by** the model tester `pause`: `pause/lossy-node-at-cutover.sh` with `FAULTS=limit300kbit:L`.

**Symptom.** A write took 8.6 s, and 5.9 s in the simulation.

**Cause.** The followers saw no loss. The leader's own verdict, and its handover, needed round trips that its full link delayed for seconds. Its old messages meanwhile restarted the followers' timers, which the long round trips had also extended.

**Fix.** Each replica message echoes the receiver's clock, so each is a round trip through the queue of entries, which pings bypass. Followers exchange these delays, and depose a leader that reaches a majority late while their own link is fast (`leadership/congested_peers.go`; [the rules](../docs/cluster.md#slow-and-stalled-leaders)). The leader adopts their verdict, so placement gives it no shard back. If its successor is late too, no further verdict follows.

**Safety.** As for [a lossy leader](bug-load-3-lossy-leader.md): the verdict only starts the same deposal. Both releases ignore the three new fields, and are never judged.

## What failed

| Version | Trials over 2 s | Why |
|---|---|---|
| Both followers measure 0.7 s | 13 of 18, although the simulation passed | Real delays grow slowly and in bursts. Elections came after 1.3 s or more |
| Both measure 0.35 s, and silence counts | 2 of 54 | TCP shares the link unevenly. One follower measured 1.5 s and the other 0.15 s, so only one campaigned |

Now the mean counts, and a follower that sees the leader late adopts the other's verdict.

A pause of both followers, followed by one of the leader, then looked like a late message and a stalled link, and made the leader slow for 10 s (`outcomes/paused-leader-sells-expired-hold.sh`). A node now subtracts its own pauses from the delays (`TestPausesOfTheReceiversAreNotCongestion`), and adopts no verdict for 5 s after one.

## Results

On four cores of a machine with a load average of 55 to 85:

| Run | Trials | Longest write, ms |
|---|---|---|
| The script with 300 kbit/s | 12 | 1,034 |
| With 500 and 600 kbit/s | 6 | 1,606 |
| With 15 to 60% loss | 12 | 1,040 |
| `pause/relay-retried-after-timeout.sh`, also with `FAULTS='P>L L>P'` | 16 | 1,849 |
| Its workload, with a relay capped at 1 or 2 Mbit/s | 4 | 1,671 |
| Its workload, with the leader capped at 0.3 to 10 Mbit/s | 36 | **Over 2 s in six**: 2,003, 2,103, 2,241, 3,100, 3,745, 5,489 |

In the 28 trials of the last row that had logs, the verdict or the first election came within 1 s. In the two worst, a tracing client showed bytes unread in its sockets for seconds, to healthy nodes too: the process of the 400 clients was short of CPU. The other four are not explained. One lead is that clients return to the capped node as their relay, because any late answer ends its bypass. Eight later trials, on a busier machine, had three more: 2,328, 4,730 and 6,522 ms.

The simulation did not show this at first. In 82 cutovers behind relays, into 2 or 8 children, with 40 or 200 clients and the leader capped at 0.05 to 4 Mbit/s, the longest write took 0.89 s. In 77 of them, the leader's responses to clients queued too. Those runs model neither a shortage of CPU in clients nor TCP's retransmissions.

**Tests.** `TestLeaderWithCappedBandwidthPausesCutoverBriefly` fails without the fix. `TestPeerIsCongestedOnlyIfAMajorityWithFastLinksReceivesItLate`, `TestSilenceIsCongestionOnlyAfterALateMessage` and `TestCongestionThatFollowsLeadershipGetsOneVerdict` guard the other side.

**Cost.** About 7 bytes and one lock for each replica message. A node that sees a peer late pings the other voters up to four times a second. With every link capped at 0.3 to 1 Mbit/s, below the load, six simulations of two minutes had 7 to 14 elections. They had 6 to 12 before the fix, and the cause of those is not traced.

## Behind relays (open)

A client that recorded every attempt ran the same workload on three cores, with the leader capped at 1 Mbit/s. Five of 14 cutovers had a write of over 2 s, up to 2,682 ms. The traces showed three causes.

| Cause | State |
|---|---|
| A probe overtook the capped relay, but a late response ended the bypass before the retry. That went to the same relay, for 2 s | Fixed: an overtaken attempt avoids its relay (`TestOvertakenAttemptAvoidsItsRelayAfterLateResponse`) |
| Attempts stayed on the capped node for 1 to 1.8 s. Its responses trickle in, and a probe that takes over 125 ms proves nothing | [LOAD-28's evidence](bug-load-28-degraded-client-link.md) now covers late responses, unless the client has left bytes unread |
| The machine was short of CPU: retries began up to 0.8 s late, and healthy nodes took 0.2 to 0.7 s to answer | A second fault |

With both changes, 3 of 14 exceeded 2 s, up to 2,402 ms, which is too few runs to show a gain. In the worst, a second node had called itself slow. With 200 clients, 5,000 writes a second and 500 kbit/s, none of 12 exceeded 2 s, before or after.

`TestLateClientsLeaveCappedRelay` models the second cause, with a relay whose responses queue and clients that read 300 ms late. Its longest write took 2.07 s before the client measured the delay of responses, and is now within 2 s.

**The real workload still misses.** At 0e72d37, on three cores, `pause/relay-retried-after-timeout.sh` with `FAULTS=limit1mbit:L` exceeded 2 s in 3 of 24 cutovers: 2,251, 2,771 and 2,791 ms, for 2, 24 and 4 of the 400 clients. No write failed, and in those three no child went a second without an applied write. The worst two writes began 0.6 and 3.5 s after the cap. Those three were not traced.

`TestKnownBugVeryLateClientsStayOnCappedRelay` shows the case with clients that read 600 ms late. Its longest write took 2.1 to 4.9 s in 16 seeds.

### Later traces, and a fix that failed

On two cores, a client that recorded every event exceeded 2 s in 8 of 24 cutovers. Its longest writes showed:

- In most, the clients' process ran its timers 0.3 to 1.1 s late, so probes were seldom prompt, and dials of healthy nodes took up to 0.8 s.
- Each probe finds the new leader of only one of the eight children.
- Attempts then stayed on the capped node with no probe or repeat, which fits an empty budget: only prompt repeats are refunded.
- Clients returned to the capped node after a late response or a redial, and the new leader still advised it.

The failed fix made a relay the last choice for 10 s, across redials, once it had fallen silent, or had stalled as the leader and been replaced. Its stalled attempts left without spending budget.

| Client | Over 2 s, three cores | Longest, ms | Over 2 s, two cores, traced |
|---|---|---|---|
| Unchanged | 1 of 32 | 2,554 | 8 of 24 |
| With [the earlier second probe](bug-test-3-intermittent-failures.md), which was kept | 2 of 24 | 3,777 | not run |
| With that and the failed fix | 6 of 64 | 8,473 | 13 of 32, in a first version |

The machine's load varied, and these runs are too few to rank the clients. They show no gain, so the fix was dropped. Leaving a congested peer out of the advice was not tried.

## Behind home gateways

Five nodes, 400 clients and 7,000 writes/s on four reserved cores, with a fault of 4 s at a split into 8. A client that recorded each attempt and ping showed two causes.

**The pings were not late.** The capped node's queue of 100 ms answered them in 110 to 125 ms, just below the threshold, while its forwards waited for seconds in its own sockets. A lower threshold would also drive clients off a gateway that is only short of CPU, and put their writes in doubt. The kernel tells the two apart: it acknowledges within about 40 ms whatever the process does. So a path is congested if both the ping and the kernel's round trip have waited 60 ms. A client leaves it for one that is four times as fast, and repeats what has waited there for 0.5 s.

**BBR outlasted the fault.** The worst trials had a healthy gateway hold writes for 3 to 10 s. It had been the capped node of an earlier trial. `ss` showed its connection to the leader paced at 127 kbit/s with a gain of 1, which is BBR's state for a policed link, 30 s after the cap. The same socket had measured a delivery rate of 500 Mbit/s. A node now restarts BBR on a peer connection that has lost nothing for 250 ms, and delivers eight times as fast as it paces. Connections to clients are not checked.

| Leader capped at 1 Mbit/s | Trials over 2 s | Median; slowest, s |
|---|---|---|
| Unchanged | 2 of 6 | 1.8; 10, with 849 failed writes |
| Clients leave a congested path | 2 of 18 | 1.4; 5.9 |
| And BBR restarts, and the socket is sampled at each check | 0 of 24 | 1.3; 2.0 |

With the last build, a leader or a gateway that lost 40% of its packets took at most 2.0 and 1.4 s, in four trials each. A capped gateway took 2.3 s in one of four: that client sent too few segments for the kernel's mean to rise. It now adds the mean's deviation, which follows within two.

With that, 18 further trials took at most 1.0 s with a capped gateway, 1.5 s with a lossy leader, 2.0 s with a lossy gateway, and 1.4 s in five of six with a capped leader.

**What remains.** The sixth took 4.2 s, after its cap had ended. Two connections of that node stayed at 41 and 67 kbit/s with a gain of 1, and drained 100 and 300 KB at that rate. The check missed them: behind a backlog the delivery rate is the paced one, one was still retransmitting, and a blocked writer makes no check. Not tried: restarting BBR from the transport's timer whenever a backlog exceeds a second at a rate below 1 Mbit/s. CUBIC has no such state.

**A test.** `TestKnownBugConnectionStaysSlowAfterBandwidthCap` puts eight connections of the transport behind one policer of 1 Mbit/s for 4 s, in a network namespace. Their backlogs arrived 0.7 to 2.9 s after its end in six runs with BBR, and within 0.43 s in four with CUBIC. One connection alone seldom showed it, and never without bulk traffic first, because BBR lowers its pacing rate only after its start-up.
