# LOAD-2: clients stayed on a relay that had failed them

**Found by** the model tester `pause`: `pause/relay-retried-after-timeout.sh`. `TestCutoverPause -relays` had shown it too ([cutover.md](cutover.md#open-long-faults-behind-relays)).

**Symptom.** With one broken link or one cut-off leader at the cutover, writes took 2.3 to 4.4 s, although every child had a leader that the client could reach.

## Causes and fixes

| Where | Cause | Fix |
|---|---|---|
| Client | A call's first failure never counted against a relay, so a timed-out write went there again, for 2 s | A late failure avoids the relay, and the leader too, because either may be at fault. Children inherit that. A stalled second attempt has 0.5 s |
| Client | An answer for a sibling hid the stall of an attempt sent under the parent's route, and ended the bypass | Progress and bypass are kept for each node and for the shard that now has the key |
| Client | Answers that had waited for an election passed for a leader's backlog, which excuses a relay | They do not count, and a new leader clears the measure |
| Client | The probe could go to the failed leader, or nowhere while every node was avoided | The stalled attempt's leader comes last; an avoided node serves if no other does |
| Client | An empty budget stopped probes and repeats | [LOAD-3](bug-load-3-failover-budget.md) |
| Gateway | A forward was judged by its first call's route, and only the first child's route was asked for | Each call follows its own route, and the query covers the shard's range |
| Gateway | A search for the leader that met the failed member stayed there for 4 s, unless the term rose | A repeatable call leaves a silent member that is not known to lead |
| Gateway | A cut-off member held each request for 2 s | For 2 s after its last peer has left a probe unanswered, it rejects the requests of clients that keep routes |

No write is repeated under new rules: a gateway still repeats only one with an ID, marked as in doubt.

## What failed

Longest write of each trial, with `FAULTS` of `P>L` and `L>P`, on four cores of a busy machine:

| Build | ms |
|---|---|
| Paths for each shard, the refunds, and the gateway's first two rows | 2,316, 1,676, 3,120 |
| And the client's other rules | 1,070 to 1,665 in five; 2,169 and 3,494 |
| And the cut-off member's rejection | 1,001 to 1,771 in eight |

Traces explained the second row. When the parent's election and then a child's outlast the first timeout, the client has blamed two working nodes, and its third attempt goes to the failed one. No evidence that a client has tells them apart, but the failed node knows.

A free first abandonment, as the tester suggested, was not built: it doubles the load on a leader whose answers take over 1 s.

## Results

On four cores of a machine with a load average of 35 to 116:

| Run | Trials | Longest pause, ms |
|---|---|---|
| The script, beside another one | 8 | 1,703 |
| With `FAULTS='P>L L>P'` | 8 | 1,218 |
| `TestCutoverPause$ -relays`, ten clusters at once | 200 | 1,701, which **failed** the limit of 1,500; the next was 1,369 |
| Both pause tests with `-relays`, five at once | 200 | 1,115 |
| Both without | 200 | 1,163 |

The failure is not traced. That run was short of CPU: a killed node paused writes for up to 514 ms, against 305 ms in the next. The next had a tracing client, and no slow write to trace.

## Tests

`TestAnswersForSiblingNeitherHideStallNorEndBypass`, `TestTimedOutAttemptAvoidsItsRelayAndItsLeaderAcrossSplit`, `TestEachCallOfForwardFollowsItsOwnChild`, `TestSearchLeavesSilentMember` and `TestNewlyIsolatedMemberRejectsClientsThatKeepRoutes` each fail without the fix.

## Cost

The script's trials made 1.00 to 1.08 attempts a request; two before the fix made 1.04. When two of three members fail, the survivor rejects Go clients' requests at once for 2 s, instead of holding them.
