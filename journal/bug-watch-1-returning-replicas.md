# WATCH-1: a cursor is lost when all replicas move away and back

## Problem

A move leaves the shard's log on the old node, in its tombstone ([watch.md](watch.md)). A node has one contiguous log for each shard ID, so a replica that returns replaces those entries with a log that starts at its snapshot. Once that has happened on every node that had an entry, a cursor before it is refused as too old. No event is skipped silently.

On six processes, a child moved from nodes 1-3 to 4-6 and back within 8 s. A cursor from before the split then yielded 34,506 of about 117,000 events, and the error. The 1,025 watchers that stayed connected were not refused. Moving on to nodes 7-9 instead kept the cursor valid.

## Remaining

Nothing is fixed. `TestKnownBugCursorIsLostWhenAllReplicasMoveAwayAndBack` reproduces it. Neither option has been built:

- Keep retained entries under an ID of their own in the node's log. That needs a new kind of log record.
- Copy the held log to the new replica after it serves. That also covers removed and rebuilt nodes, but costs the traffic.

## ARCHIVE-1

The archive uploads from the same logs, so the same moves during an outage of its store leave a gap, although no node has failed or reached a limit. In `TestKnownBugArchiveHasGapWhenAllReplicasMoveAwayAndBack`, a restore into the gap is refused, and one after the new base is right. Either option above would fix both bugs. Refusing such moves would not: they can be repairs, which must not wait for the archive.
