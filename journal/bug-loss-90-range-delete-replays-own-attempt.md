# LOSS-90: a range delete that had just deleted said "replayed; nothing was written now"

**Found by** a model tester of the clients, with one broken connection.

**Cause.** A range delete bypasses the retry table, so the call's own retry found the idempotency row like any other caller.

**Options.** Clearing `replayed` in the shard is wrong: clients derive `is_new_key` from it, and a shard that has lost its results would then delete a later part twice. Deciding in the client by "was in doubt" would hide an earlier call's result.

**Fix.** The row stores a digest of the write ID, in a field that every release overwrites at a replay, so it needs no gate. The response keeps `replayed` and adds `replayed_for_write_id`. A generated key is never replayed, on old nodes too. Clients of v0.5.0 keep the wrong flag. A unary retry with its write ID now returns the first result unmarked, as a transaction's does; a test in test/data expected the mark, and was changed.

**Two leads of the tester** were true.

- Repeating a range delete for a shard that was down for over 10 minutes deleted the earlier parts again. A replay now renews the rows of a chain with several parts. A part that no attempt reaches for 10 minutes (20 for a later part) still expires, as any idempotency key does.
- Go's `Load` and `LoadIf` returned a `RejectedError` after some records had applied. They now return an `UnknownError`, as TypeScript does.

**Tests.** `TestRangeDeleteRecognizesItsOwnRetry`, `TestRangeDeleteIsReplayedOnlyAfterEarlierCall`, `TestRepeatedRangeDeleteOutlastsOutageOfLaterShard`, `TestLoadIsRejectedOnlyIfNoRecordWasWritten`.

**Cost.** About 20 bytes in each row, and one row written by each replayed part.
