# LOSS-3: a damaged replica never returned

**Found by** the model testers `crashes`, `history` and `split`, as the second cause of LOSS-1, LOSS-3 and LOSS-4.

**Symptom.** With all three replicas in `STATE_DAMAGED`, none could send a snapshot, and nothing opened their intact files again. If that was a frozen parent, each node also deleted it 1 s later, because its children's routes had terms, although no child had flushed.

**Cause.** No test of files is certain: a volume that is away for 10 s returns EIO or ENOENT on every node. The verdict has to be reversible.

**Fix** (`node/reinstatement.go`). A node inspects each damaged store after 1 to 8 s, and again and again; after a long inspection it waits up to a minute. It opens the store read-only, checks that the log continues from its index, and verifies every block. Then it starts the replica. A snapshot may replace the store until that last step.

The catalog's new field `damage` says what can bring the replica back. Both earlier releases ignore it.

| `damage` | Set for | Returns through |
|---|---|---|
| `FILES` | a failed read or checksum | its own files |
| `PENDING` | a child before its first flush | also its parent, which is kept, restarted and verified, and then replays the cutover |
| `ROWS` | a child that differs from its parent, or a malformed row | only a snapshot, as checksums prove nothing |
| none | a mark of an earlier release | its own files or its parent. A child's mark may have meant `ROWS`, so its own files count only once a majority of the voters say that they have no store |

## Why it may vote

- A damaged replica sends no vote and no acknowledgement. Its term, vote, log, `recovering` flag and vote floor stay, and a new disk epoch sets the flag on it too. To Raft, reinstatement is a slow restart, and it passes the same check as a restart: the log has the store's index and term.
- The only thing that drops its entries is `releaseCorruptReplicaLog`, which drops all of them. The check then passes only if the store holds every dropped entry. The shard is marked as changing from before the check until the start, and no release runs meanwhile.
- A child is rebuilt only if its log starts right after the cutover. The parent at the cutover and that log then give every row, as at a restart. Its record is kept, and a replayed cutover appoints no leader.

## Why files may be deleted

- A damaged store is deleted once a snapshot is durable, or once the replica has left the shard, as before.
- A parent, running or damaged, stays while a local child is pending or may need it.
- A damaged child's directory is deleted when its parent rebuilds it, under the condition above.

## Tests

`TestStoresThatWereUnreadableOnAllNodesReturnToService`, `TestPendingChildThatWasUnreadableOnAllNodesIsRebuiltFromItsParent` and `TestStoresThatAnEarlierReleaseMarkedReturnToService` fail without the inspections. `TestStoreWhoseLogWasReleasedWaitsForSnapshot`, `TestOnlyChildThatAnEarlierReleaseMarkedWaitsForSnapshot` and `TestChildThatDiffersFromItsParentIsRebuilt` show what must not return. `TestRandomCorrelatedFaults` adds I/O errors on all nodes at once to the random faults; 3 of its first 8 seeds fail at 729ebc2.

The directories that the binary of 729ebc2 left after `split/kill-during-start-then-split.sh`, `crashes/write-errors-discard-all-replicas.sh` and `crashes/verify-read-error-discards-replicas.sh` served again under the new one, and passed `shard verify`. Those of `crashes/cut-errors-discard-all-replicas.sh` did not, and cannot: 729ebc2 had deleted the parent's store and log on every node 1.2 s after marking it. That shard needs a backup.

**Cost.** A store that is really damaged is reread up to its first bad table at each inspection. A frozen parent keeps its space until its damaged child has been replaced.

## The resulting rules

A failed read of a store's own files stops its replica: a wrong checksum, a missing or truncated file, or I/O errors for 1.5 s. Failed writes are retried, and [stop a running replica](../docs/recovery.md#disk-problems) only if its shard has a healthy majority without it. A leader whose store fails either way hands over. A stopped replica keeps its files until a snapshot has replaced them, and returns to service if they verify before that, unless it has wrong rows or has dropped log entries that the store lacks. It deletes them earlier only if the snapshot needs their space, and a majority has committed an entry without it. A child that stops before its first flush keeps its parent, which can rebuild it, unless the node [needs that space](../docs/storage.md#when-a-disk-fills).

The children of a link cut share files. Damage that a replica, a cut or a backup finds makes the node check the other stores that link the file. Damage outside a store's range is only logged.
