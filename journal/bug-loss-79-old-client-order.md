# LOSS-79: the archive lost the order of a v0.4.0 client's writes

**Found by** the model tester `rolling`, with `old-go-client-loses-order-in-archive.sh`, which passes now.

**How it showed.** With one shard's clocks 20 ms ahead, 20 of 20 restored states had a seat without the order that the same client had written before it.

**Cause.** That order rests on the client, which returns the hybrid time. A client of v0.4.0 does not.

**Fix.** A node answers an applied write of such a client only once its cluster time is 250 ms past its hybrid time. Every correct clock has then passed the write's timestamp. The next write [waits for a round](bug-loss-67-archive-after-suspension.md), so a correct clock that is read after it began bounds its timestamp from below.

**Rejected.** Adding the tolerance to such a client's timestamps shifts both writes. Passing the hybrid time as the cluster time, which the client returns inside its deadlines, fails because any prompt response sets that back.

**Test.** `TestOnlyClientWithoutHybridTimeWaitsForArchivedWrite` in `internal/frontend/server`.

**Cost.** Up to 250 ms for each applied write, only for Go clients before v0.5.0, and only while an archive runs. Reads, conflicts and other clients do not wait.
