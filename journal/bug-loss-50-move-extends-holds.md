# LOSS-50: at the end of a move, a fast clock extended holds by an hour

**Found by** a model tester of the clients, on real processes. One follower's clock was an hour fast, and the other
follower's replica moved 20 times. In three runs, 7, 64 and 12 of about 47,000 holds of 1 s lasted an hour. None did
without the moves, or with correct clocks.

**Cause.** A write waited for a round of the four voters of the joint configuration, which needs three correct readings.
When the move ended, the leader stopped tracking the outgoing voter. The round then finished with three readings, and
took the highest.

**Fix.** The gate repeats a confirmation if the shard's voters have changed since it began. Confirmations for reads had
the same mistake: they ended a disagreement with bounds of the former voters. They are repeated too, although no test
shows that case.

**Test.** `TestFastClockDoesNotExtendTTLAtEndOfMove` fails on 8 of 8 seeds without the fix. The tester's script now finds
0 of 47,752.

**What failed.** The first version of the test only delayed the outgoing voter, and passed without the fix.

**Cost.** One more round trip for the writes that are waiting when the voters change.
