# LOSS-12: import replaced a client's write that equaled an earlier line

**Found by** the model tester of backups, with `backup/import-loses-concurrent-increment.sh`.

**Symptom.** With the lines 500, 499 and 498 for one counter, a client raised 499 to 500. The import replaced that with 498, and exited 0.

**Cause.** A digest of key, value and expiry decided whether a record was the import's own.

**Fix.** An index on disk keeps the version that each key's last load returned, and a later line is conditional on it. Once another client has written or deleted a key, its lines are only compared. A record that existed before the import is never its own, even if it equals a line.

**Test.** `TestImportKeepsWriteBetweenLinesOfOneKey`, which fails when the version is not compared.

**Cost.** Every line is looked up in the index, and chunks load one after the other (see LOSS-13). `--overwrite` reads each existing record (see LOSS-31). Seconds for 140 MB of random keys into one shard, with three nodes and the command on three cores, in alternating runs:

| | 729ebc2 | After |
|---|---|---|
| `import` | 4.6, 3.6, 3.1 | 6.0, 3.8, 3.7 |
| `import --overwrite` over the same records | 2.9, 2.1, 2.0 | 16.4, 11.7, 10.7 |
| `restore` | 2.1, 1.4, 1.3 | 2.3, 2.3, 2.0 |

**Rejected.** Keeping only the last line's digest: a client may write that value too.
