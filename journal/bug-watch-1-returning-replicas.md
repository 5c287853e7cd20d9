# WATCH-1: a cursor is lost when all replicas move away and back

## Problem

A move leaves the shard's log on the old node, in its tombstone ([watch.md](watch.md)). A node has one contiguous log for each shard ID, so a replica that returns replaces those entries with a log that starts at its snapshot. Once that has happened on every node that had an entry, a cursor before it is refused as too old. No event is skipped silently.

On six processes, a child moved from nodes 1-3 to 4-6 and back within 8 s. A cursor from before the split then yielded 34,506 of about 117,000 events, and the error. The 1,025 watchers that stayed connected were not refused. Moving on to nodes 7-9 instead kept the cursor valid.

## Options

| Option | Result |
|---|---|
| Move the entries to a group of their own in the node's log | Chosen. One record, and no copy. It also covers a snapshot that replaces a replica's log |
| Copy the held log to the new replica after it serves | Not built. It also covers removed and rebuilt nodes, but costs the traffic |
| Refuse such moves | They can be repairs, which must not wait |

`TestCursorSurvivesMovesOfAllReplicasAwayAndBack` is the test.

## Mistakes

- Empty metadata first meant the deletion of a group's record. Three tests of the log store an empty record, so deletion became a flag.
- The identity's mark does not protect a new kind of log record, because 7502f6a replays the log before it reads the identity. By reading, it would have called the log corrupt, and advised an empty directory. The writer therefore raises `log/FORMAT` before the first such record, and a node retains nothing before its disk is marked. That one write needs a free block, and the log waits for it.

## ARCHIVE-1

The archive uploads from the same logs, so the same moves during an outage of its store left a gap, although no node had failed or reached a limit. `TestArchiveHasNoGapWhenAllReplicasMoveAwayAndBack` is the test.

`TestRestoresMatchHistoryUnderRandomFaults` had allowed any gap after one full disk, or two returned replicas or replaced disks. It now tracks each copy of each entry. A gap fails it unless a replaced disk or a lack of space has destroyed the first missing entry on every node that knew it to be committed.
