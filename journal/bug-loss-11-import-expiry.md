# LOSS-11: import dropped live holds as expired

**Found by** the model tester of the clients, with `clients/import-skips-live-holds.sh`.

**Symptom.** With an endpoint whose clock was 60 s ahead, `import` counted a hold with 50 s left as expired and exited 0. Another cart then took the seat.

**Cause.** The command filtered lines by `GetClusterTime`, which was one node's clock. `restore --resume` of a finished restore excused a missing record by the local clock.

**Fix.** The client's estimate only selects candidates. The command writes an unused key with the latest candidate expiry and reads it back. If it is absent, a shard's log time has passed that expiry, and a majority of clocks bounds log time. Otherwise it deletes the key and bisects. Every line that is not proved expired goes to its shard.

**Rejected.** Requiring both the local clock and a node's: they are one clock when the command runs on that node. Writing every line: an expired line would delete an existing record. Log time in the response: earlier releases do not send it.

**Test.** `TestImportSkipsOnlyLinesThatExpiredInLogTime`, which fails without the fix.

**Cost.** One write and one read in the first shard for each batch with a later expired line than any before it. If the estimate is ahead of log time, a key under `\x00expiry-probe/` is visible for two round trips, or until its expiry if the command stops then.
