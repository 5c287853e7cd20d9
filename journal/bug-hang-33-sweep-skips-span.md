# HANG-33: one read error made a sweep skip the rest of its span

**Found by** the model tester `elections`, by reading. The simulation reproduced it.

**Symptom.** Expired rows kept their space until the next sweep, and that leader begins none unless a row expires later. It showed only if no other replica could take over the leadership.

**Cause.** `sweeper.step` took a failed scan for the end of the span.

**Fix.** It retries the step after `MaintenanceInterval`.

**Tests.** `TestSweepRetriesSpanAfterReadError` fails without the fix.
