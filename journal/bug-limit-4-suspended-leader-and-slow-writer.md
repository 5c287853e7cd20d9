# LIMIT-4: a suspended leader and a slow writer end a TTL early (open)

**Found by** the model that listed the known bugs, in docs/guarantees.md and [log-time.md](log-time.md#a-writer-that-was-frozen-with-the-leader).

**Cause.** A leader that was suspended with its clocks accepts a writer's clock, from another machine, as proof that its own time is current. A writer that is behind by about the same amount confirms the stale time.

**Test.** `TestKnownBugSlowWriterAndFrozenLeaderShortenTTL` (simulation): after a suspension of 0.5 s, a hold is gone 100 ms before its TTL ends.

**Not attempted.** A fix is possible: remove `isRemoteClock` from the clock gate, so that every write that depends on the time waits for a round of pings, as plain gRPC writes do. It costs each hold a round trip. Rounds would first have to be shared and paced for each set of voters, because each child of a split runs its own, and a busy leader is short of packets.
