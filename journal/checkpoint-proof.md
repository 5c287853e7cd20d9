# Proving a checkpoint's index

## Problem

Two scripted faults on real processes broke a split.

- The leader's Pebble `MANIFEST` was replaced by an identical copy, by rename, as a
  file restore does. The split succeeded with an empty child, and 100 seats were held twice.
- One bit of a follower's `MANIFEST` was flipped. Its cut was retried for ever, and the
  frozen parent pinned the node's log.

Pebble's checkpoint links the files that its in-memory version lists, but copies the
`MANIFEST` from the path on disk, and takes an early end of that file as the end. After
the rename, Pebble appends to the unlinked file. The checkpoint is then a valid, older
database. `Inherit` gave it the parent's final index without looking.

## Options

| Option | Verdict |
|---|---|
| Compare the `MANIFEST`'s inode or size with what Pebble has open | Catches this one cause. It misses a file that is overwritten in place |
| Compare the checkpoint's table list with the store's | A compaction between the two readings makes them differ without a fault |
| **Read the state row back from the checkpoint** | Chosen. Every ingestion replaces that row, so its index names the rows. A prefix that lacks only a compaction names missing files, which `Open` refuses |

A link cut opens its result anyway, so the proof is one read. Other checkpoints are opened
read-only. The receiver of a snapshot also checks the index, because the sender credits it
with that index in Raft, and an older release proves nothing.

## An end to retries

The flipped bit gave an error of Pebble's record reader, which was not on our list of
corruption errors. Adding it fixes the example. The list will be incomplete again, so a cut,
flush, compaction or checkpoint that fails 20 times in a row now counts as corruption.

A full disk, and a lack of memory or open files, do not count. They can strike all three
replicas at once, and three replicas that each wait for a snapshot have lost the shard.

## Evidence

Five scenarios in `test/simulation/scenario_manifest_test.go` fail without the change. The
random simulation now replaces and damages manifests too. 500 seeds in which every run did so,
about once a second, had no violation.
