# LIMIT-7: twelve contradictions between the documents

**Found by** the model that listed the promises. Each was resolved by reading the code and the journal; no new test was run for them.

| | Subject | What the system does | Resolution |
|---|---|---|---|
| 1 | A pause of 2 s, against 2.6 and 3.3 s | The 2.6 s behind relays is [fixed](bug-load-2-failed-relay.md). The 3.3 s never showed again, and is untraced | A [leader without bandwidth](bug-load-3-capped-bandwidth.md) is now replaced. **Open** for [LIMIT-5](bug-limit-5-pause-beside-slow-replica.md) |
| 2 | Exactly once across retries | It needs a write ID or an idempotency key. Without either, a retry equals a new write byte for byte | The README was imprecise |
| 3 | A conflict never applies | It [now holds](bug-limit-1-conflict-evaluated-again.md) | Fixed in the system |
| 4 | A backup pauses writes for 50 ms, or 1 s | The limit is 45 ms, and doubles only after three attempts that were too slow. A fixed limit would leave a slow network without backups | The changelog was imprecise |
| 5 | Dead rows divide a partition | They [no longer do](bug-limit-2-divided-partitions.md) | Fixed in the system |
| 6 | One full buffer aborts a split, or a majority | Each replica keeps the cap by dropping its staging stores; a majority aborts | docs/deployment.md and the flag's help were imprecise |
| 7 | Exit code 5 changes nothing | `restore` keeps what it has written, as `import` does. Undoing it could delete a client's write | docs/cli.md was imprecise |
| 8 | Exit code 3 changes nothing | `import` streams, and its error says that the earlier lines were imported | docs/cli.md was imprecise |
| 9 | `--verify` checks every replica | It exits with 4 unless every replica was compared | The stronger promise holds; both pages now say so |
| 10 | Every earlier format is read, and releases mix | Data and finished backups are read. An old import checkpoint does not record what was sent, so resuming it could write a line twice. v0.1.0 upgrades through 7744f2b | docs/formats.md and docs/deployment.md promised too much, and now name both limits |
| 11 | Clocks matter only for TTLs and deadlines | An idempotency result is a row with a TTL | docs/guarantees.md was imprecise |
| 12 | A version from before a restore never matches | One in the backup never does. One that the old cluster assigned later matches with a probability of at most 2^-44, since the new cluster cannot know it | docs/data.md was imprecise |
