# Tombstones

**Problem.** Every split, merge and move left a catalog record and a log group for good: 52 for a sale of 16 parts, and about 70 KB of a node's heap. Each checkpoint of the log restated them, and four tasks walked them every second.

## What each reader needs

| Reader | Guards against | Needs |
|---|---|---|
| `canCreateLocked`, `CreateChildren`, `startMergeLocked`, `HasCreated`, orphans, a recovery's rebuild | A resurrected replica: a late snapshot, or a parent's replay after a restart | That the ID has ended here. For a removed replica, its replica ID, while the shard can still add the node again |
| `handleUndeliverable`, `hasSplit` | A member that lags or has an old disk; a stale route | Retired or removed. Messages carry only the shard's ID, so a range cannot stand in for it |
| The answer to a recovery query | Saying "never held" of a replica that has voted | Never to say it wrongly. Silence is safe |
| `hasNeverHeldLocked` | A needless recovery of a child that comes by snapshot | The range and the disk epoch, until each successor that lists the node has a record |
| `answerDescriptorQuery` | An old disk whose replicas list no other voter | For each key, a newer descriptor with a member besides the asker |
| A recovery's survey | Taking an obsolete parent for a survivor; reusing an ID | For each key, the newest descriptor, even after a restart with no route |
| `listChildRecords` | Reinstating a frozen parent as active | The parent's ID, while the parent has a store |
| Watch cursors | A gap | The range while the shard has a retained log, or is fenced |
| The archive's lineage | | Nothing: it is in the applied state and the retained logs |
| The collector (OPS-10) | A stale parent that stays on an old disk, or is taken for a survivor | Only routes and the live records, and a peer's answer "retired" |

## Options

| Option | Verdict |
|---|---|
| Delete a tombstone after a time | Not built. A paused process or an old disk outlasts any timer |
| A watermark below which every unknown ID is retired | Not built. A shard with a low ID can live for years and then move here, so it needs the cluster's list of live shards, and a wrong list refuses a live one for ever |
| Drop a tombstone once newer local records cover its keys | Not built. A node that held a part of a sale, but never the merged shard, would keep all of them |
| Keep the records on disk only | Not built. Raft messages would read the disk, and space would still grow |
| **Two bits for each ID, and the descriptors of the successors** | Built |

A tombstone is compacted once routes with a term own all of its keys, which is the evidence by which the collector retires a running replica, and no row above needs more. The same log record stores those routes' descriptors, unless the node has records of them. They are replaced by the same rule, so there is at most about one for each live shard, and the newest descriptor of a key never goes back. A page of 1 KiB covers 4,096 IDs: 13 bytes a sale.

The first draft had one bit, and answered "retired" for a removed replica too. That is true by then, but it would make a lagging member give up a cutover that spares it whole snapshots.

The log also kept an object for each group that it had ever seen, deleted retained logs included. It now drops one once its deletion is durable.

## Tests

Without the bits, `TestCompactedTombstoneRefusesLateSnapshot` fails, and in `TestCompactedTombstoneRetiresParentOnOldDisk` the parent commits one index in two terms. Without the successors, `TestSurveyReportsSuccessorsOfCompactedTombstone` fails. The first version of the snapshot test passed without the bits, because the sender ended the replayed transfer.
