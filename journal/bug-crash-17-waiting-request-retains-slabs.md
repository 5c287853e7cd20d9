# CRASH-17: a waiting request kept other batches in memory

**Found by** a model tester who tried to break [the first fix](bug-crash-17-waiting-request-retains-batch.md), on real processes.

**Symptom.** 32 Go clients sent conflicting puts of 60 KB to a healthy shard, and 200 small puts a second to one without a majority.
A node with a limit of 512 MiB peaked at 805 MiB, and at 164 MiB without the small puts.

**Cause.** Requests of different batches and connections are decoded into shared slabs, and alias their batches. A waiting request kept its
slabs alive, and so every batch that had used them. It was charged only for itself.

**Fix.** A call that enters the gateway's wait queue is replaced by a copy that shares nothing. For the shorter waits, in a leader's
queue or for a forward's reply, the batches that share slabs are now limited to 64 KiB in total. So are batches of responses.

| Build | Peak at 200 small puts a second, MiB | At 2,000 |
|---|---|---|
| The limit alone, which was tried first | 471, 430 | 456 |
| With the copy | 158 | 160 |

**Tests.** `TestWaitingRequestDoesNotRetainItsBatch` and `TestRequestRetainsBoundedBytesOfOtherBatches`. Each fails without its part of the fix.

**Cost.** One copy of each request of up to 64 KiB that waits, as at a cutover, and the unused ends of the slabs.
