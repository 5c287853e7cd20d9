# LOAD-17: conflicts fill the retry table, and writes of other keys are refused

**Found by** the model tester `loads`: `loads/conflicts-fill-table-and-refuse-holds.sh`. With 5,000 conflicts a second, each with a client ID of its own, 627 of 3,001 other writes were refused.

**Cause.** Since the fix of [LIMIT-1](bug-limit-1-conflict-evaluated-again.md), such a conflict stays until its deadline. It always kept up to 512 bytes, and could take all of the table.

**Fix.** A first attempt keeps a value above 64 bytes only within a quarter of the table. From three quarters on, a conflict of a client that is not exempt is refused as overloaded, and is neither stored nor reported. Writes that apply keep the last quarter.

**Test.** `TestConflictsLeaveRetryRoomForOtherWrites`. In the script no write is refused.

**Cost.** A final conflict needs memory, so callers with one-time IDs can hear *rejected* where 729ebc2 answered *conflict*. Conflicts in doubt or with an idempotency key can still fill the table, as applied writes can.
