# LOAD-34: on a slow downlink that all nodes share, clients repeat most writes (open)

**Found by** the model tester of afc3444, on real processes. Eight Go clients sent 32,000 increments, and all responses shared
600 kbit/s for 11 s. They sent 13,870 to 27,976 repeats, and up to 1,697 writes ended as unknown. Before that commit, they sent
4,395 to 28,913. No write applied twice.

**Cause.** In two traces, about 90% of the repeats followed the closure of a silent connection. That ends all of its attempts, up to
1,000, and the budget only paces their retries. The next connection then falls silent too.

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
