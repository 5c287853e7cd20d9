# Eleven contradictions between the documents of v0.5.0

**Found by** the model that listed the promises. Another resolved them by reading the code; no new test was run for them.

| | Subject | What the system does | Resolution |
|---|---|---|---|
| 1 | A lock delays by 2 s, or 5 s | A request aborts its blockers. An expiry does not, and waits for the sweeper | docs/watch.md says why, and docs/api.md names the lock |
| 2 | Retired nodes never serve | Only if they were powered off ([LOSS-80](../docs/known-issues.md)) | docs/recovery.md names the condition |
| 3 | Transactions are atomic through restores | `shard recover`, partial backups and `--force` can divide one | docs/transactions.md names them |
| 4 | The scope of an idempotency key | The first mutation, which is the first operation other than a check. The home can be another partition | One wording |
| 5 | Refusal from half of a timeout, or three quarters | From half. Relay advice still serves clients of v0.4.0 | kv.proto was wrong about the first |
| 6 | An overloaded shard serves its capacity, and causes no repeats | Except for SURGE-7 and LOAD-34, which are open | Both pages link to the bug |
| 7 | A merge pauses like a split | Unless a majority's disks fail or fill | docs/guarantees.md names the condition |
| 8 | Old and new releases work together | What needs a later cluster version is refused | docs/deployment.md says so |
| 9 | A retry applies at most once | With a write ID or a key, which the clients add. The probability for versions is one link away | The README names the clients |
| 10 | A watch delays no write | A slow one does not. An unavailable home does | Resolved earlier, in docs/watch.md |
| 11 | Exit code 9, and which on-sales fail | | Resolved earlier, with TOOL-26 and the README's line for SURGE-1 |
