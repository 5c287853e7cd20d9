# LOAD-15: a split makes a healthy shard refuse established Go clients

**Found by** the model tester `loads`: `loads/split-refuses-known-clients.sh`. Callers with one-time write IDs kept a retry table full. After a split, 7,028 of 36,001 writes of Go clients failed.

**Cause.** Since the fix of [LOAD-4](bug-load-4-watermark-per-shard.md), a Go client has a new ID in each child, and a full table exempted only IDs that have a session.

**Fix.** Each generation of the table indexes the `client_high` of the sessions that have acknowledged a result. A new ID with such a high half is exempt as a known one is, up to the limit on IDs and the node's reserve. The index is derived, so no format changed, and it decides only admission.

**Test.** `TestFullChildAdmitsNewIDOfAcknowledgingClient`. In the script no write fails, and the slowest takes 181 ms.

**Cost.** A map entry for each acknowledging client. A client that has sent only one write to the parent is still new to a child, and so is any client under a leader of 729ebc2.
