# HANG-79: a range delete of many shards never finished

**Found by** a model that reviewed the fix of TOOL-32, before any release. With 200 healthy shards and a round trip of 60 ms, `splitkv delete --prefix` ended as unknown after 148 shards. So did both repeats with its idempotency key. The command of v0.5.0 finished in 14 s.

**Cause.** That fix gave all parts of Go's `DeleteRange` one `Config.Timeout`. The parts run in sequence, and a repeat walks the deleted ones again, so it gets no further.

**Fix.** Each part has its own timeout again, as in the TypeScript client, and as `--command-timeout` is documented. A context's deadline still bounds the whole call. The manual now says so.

**Test.** `TestEachPartOfRangeDeleteHasItsOwnTimeout` replaces the test of the shared timeout. No cost.
