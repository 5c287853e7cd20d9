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

**Four more faults,** which another model found:

| Fault | Fix |
|---|---|
| With transactions across shards running at the loss, the backup failed after a minute. Their locks in surviving shards wait for a lost home, and a per-shard read refuses a shard with locks | The read names the lost shards, and takes those intents as aborted, which agrees with the home's return to the earlier backup. One that had been released in only some partitions stays torn |
| That refusal also made a surviving shard with locks pass for lost, so a mistyped ID rolled it back | The probe ignores all locks |
| So did a shard that was electing a leader during the single probe | It must serve nothing for 10 s |
| `--fill-from` accepted another cluster's backup, and put its records into the lost ranges | The manifest names its cluster, outside the digest so that 7502f6a still verifies it. `--fill-cluster-id` exists because a restored cluster's only backup may be its predecessor's |

**What remains.**

- Writers are stopped while the whole data set is copied twice, and the lost ranges lose everything since the backup, although one replica may be intact.
  Rebuilding a shard in place from its survivor would avoid both.
- `--resume` keeps the pieces that were filled, even if their shard has since returned.
- Without any earlier backup, `--fill-from` needs that of an empty cluster.
