# LOAD-6: new writes were rejected with "write deadline passed"

**Found by** the model tester `clients` (`clients/paused-client-rejects-writes.sh`, `clients/slow-clock-rejects-writes.sh`).

**How it showed.** A healthy shard rejected a client's new writes at once, after the client's process had been paused for 10 s, or beside a node whose clock was 30 s behind.

**Cause.** The client took the time in a response for the present, although the response could have waited in its socket for the whole pause, or come from [one wrong clock](bug-loss-11-cluster-time.md). The rejection was final.

**Fix.** A reading is only a lower bound, so it sets the client's time back only if it answers a call that began within 1 s. If a shard still rejects a deadline, it sends its log time, and the client repeats the write with a later deadline. That is safe because a *rejected* write has no attempt that can still apply. A write in doubt keeps its deadline.

**Rejected.** Keeping the greatest reading: one wrong time from a node of an earlier release would then last for the client's life. Preferring the client's wall clock: it drifts without NTP.

**Cost.** One lookup for each batch of responses.

**Tests.** `TestOnlyPromptResponseSetsClusterTimeBack`, `TestWriteAppliesThroughNodeWhoseTimeIsBehind` and, for the limit of the renewal, `TestWriteInDoubtKeepsItsDeadline`, in `client`.
