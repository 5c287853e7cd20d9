# LOAD-33: writes stayed for 8 s on a link that had slowed

This describes 7502f6a. [Home gateways](home-gateways.md) have replaced its relays and probes, and that file has the present figures.

**Found by** the model tester of afc3444, which introduced it. A Go client filled its uplink of 8 Mbit/s, and its link to the leader
then dropped to 0.5 Mbit/s. In five runs, 19 to 55 of 321 increments ended as unknown, against at most 1 before that commit.

**Cause.** An attempt waits for a backlog that drains. The client judged that by the link's peak rate, which never fell.

**Fix.** It uses a moving average, as the tester suggested.

**Test.** `TestAttemptLeavesBacklogThatStopsDraining` waits 8 s without the fix. In six runs of the tester's script, at most 1 increment
ended as unknown. The script for a shared uplink still passes, with 51 unknown puts of 1,578 in one run on busy cores.

**A second cause.** In nine runs, 27 to 109 increments still took over 2 s. A trace showed that the full uplink had spent the link's two
probes before it slowed, so no bypass could begin for 8 s. Meanwhile, writes returned to the leader and exhausted the failover budget.

**Its fix.** A link that carries at most an eighth of its peak in two consecutive intervals gets one more probe, sized for the new rate.
`TestSaturatedLinkIsProbedAgainAfterSlowdown` fails without that. In four runs each, 2 to 8 increments took over 2 s, against 30 to 75,
and the slowest took 2.9 to 4.1 s, against 6.2 to 9.9 s. The cost is that probe, on a shared link that slows as much.

**What remains.** A smaller slowdown gets no new probe (`TestKnownBugSaturatedLinkIsNotProbedAtQuarterOfItsRate`). Nor does a rate below 262 kbit/s, which resembles a retransmission timeout
(`TestKnownBugSaturatedLinkIsNotProbedAtVeryLowRate`). A probe also fails if it queues behind the client's writes to another node.
