# OPS-5: the manual's recovery of a lost shard resurrected deleted rows

**How it showed.** The manual said to restore the last backup into a new cluster, and that `export` still reads the ranges that serve.
Importing those exports over the restore kept every record that had been deleted since the backup, so a refunded seat was sold again.

**Cause.** An export says nothing of absent keys. Each range must come from exactly one source, and no command could arrange that.

**Fix.** `backup --lost-shards IDS --fill-from BACKUP` writes an ordinary per-shard backup: surviving shards from the cluster, and the
lost ranges from the earlier backup, cut at today's boundaries. A plain `restore` follows. It is one decorator of the backup's source, so the format,
verification and restore are unchanged. The operator names the shards, so that a brief outage rolls nothing back, and a named shard that serves is refused.

| Option | Why not |
|---|---|
| No product change: restore into a scratch cluster, export the lost ranges there and the rest from the old cluster, and import all into a third | An export has no idempotency keys, so a retry applies twice even on healthy shards. Each boundary is typed twice, and a slip silently drops a range |
| `restore --start --end`, then import the exports | The same, with one cluster less. One observed loss took 27 of 196 shards |
| An import that deletes the keys which its input lacks | A truncated input would delete data |

**Test.** `TestDocumentedRecoveryRollsBackOnlyLostShards` takes the commands from docs/recovery.md. A shard splits after the backup, and only one child is lost.

**What remains.**

- Writers are stopped while the whole data set is copied twice, and the lost ranges lose everything since the backup, although one replica may be intact.
  Rebuilding a shard in place from its survivor would avoid both.
- A manifest names no cluster, so `--fill-from` accepts another cluster's backup. The command prints the backup's time.
- `--resume` keeps the pieces that were filled, even if their shard has since returned.
- Without any earlier backup, `--fill-from` needs that of an empty cluster.
