# LOAD-21: a full retry table refuses a busy Go client

**Found by** the model tester `record`: `record/full-table-refuses-busy-client.sh`. While callers with one-time write IDs kept a table full, thousands of puts of 200 callers that shared one client failed. 729ebc2 has this too.

**Cause.** A session above 4 KiB was exempt only for a write that acknowledged a result. Concurrent writes carry the same watermark, so only the first did.

**Fix.** A client that has raised its watermark may have 65,536 results above it, until the node's tables exceed their pool by a quarter. The rest of the reserve stays for small sessions.

**Tests.** `TestFullRetryTableAdmitsConcurrentWritesOfAcknowledgingClient`, and "a watermark that rises only once" in `test/stress`. In the script no put fails.

**Cost.** A client that stops raising its watermark adds 3.5 MiB of applied results to a full table before it is refused, and more with counters or conflicts.
