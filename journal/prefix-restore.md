# Restoring a prefix into a running cluster

After a bad deploy, the only remedy was a new cluster, without any sale since. The target was an event of 100,000 rows within 30 s, while other keys fail no request.

## Fences

A fence as a hidden row would cost each request a lookup. Fences are in the transaction table instead, which reads already see at their snapshot's index, splits divide, and snapshots and archives carry.

Reads are fenced too, because a half-loaded event shows sold seats as absent. The rejection has a reason of its own: "unavailable" makes clients avoid the node, and "overloaded" spends their retry budget, and both would affect other keys.

The command keeps no checkpoint. Writing 100,000 rows takes 0.2 s, so a resumed run starts over, unless a fence has been released. Run IDs are ordered, so a suspended command can neither clear nor load after its successor has begun. One that wakes after its successor has finished can still set fences; it releases them when its first clear fails.

## Transactions that the restore would undo in part

| Option | Result |
|---|---|
| Equal versions of live rows | Shards count separately, and the bad deploy has replaced those versions |
| The archive's log | Exact, but a full backup has none, and the archive lacks the last seconds |
| Always require `--force` without an archive | Operators would learn to always pass it |
| A hidden row for each partition | One more permanent row for each order |
| A bounded summary in each shard | Chosen. With an archive, it only says how far the log must be read |

The summary first compared log indexes. A recovered or merged shard need not continue them, so it uses versions.

The first version copied its two lists for each transaction. Appending to a buffer, and joining 32 KiB at a time, took a pair of links from 7.5 to 4.6 us on a busy machine, and 8 other ranges in place of 16 to 3.4 us. Four tables apply each transaction, so that is about 4% of a checkout's 325 us. The checkout benchmark was not repeated.

## Measurements

Three nodes, the command and 32 clients of the next event shared four cores. The shard had ten events of 100,000 rows of 256 bytes. Each figure is the mean of three restores.

| Source | Whole command | Fenced |
|---|---|---|
| A full backup | 1.0 s | 0.2 s |
| An archive, with a million writes after its base | 1.2 s | 0.2 s |

No request of the other event failed. The command verifies each piece that overlaps a prefix as a whole, so its time grows with the shard's size; the fence's does not, because the records are copied first. No shard of 24 GB was tried.
