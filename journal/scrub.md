# The scrub

**Problem.** Damage was found only by a read. A sold-out event's tables may not be read for a year, and a compaction never reaches them, so two copies could decay unnoticed. The log was worse: damage anywhere in a live segment shows at the next start, which refuses the whole node. One power loss would then reveal the damage of all nodes at once.

## Tables

| Option | Verdict |
|---|---|
| Stop the replica at once, as a failed read does | Rejected. Nobody needs the block yet, so the scrub itself would cause an outage while another voter is down, and end the process of a sole voter |
| Count the store as [failing](bug-hang-24-failing-store.md) | Chosen. It hands over its leadership, shows in `cluster status`, and stops after 10 s only if its shard can spare it. The table is read again meanwhile, so a transient error rebuilds nothing |
| Fetch only the damaged table | Not possible: replicas compact independently, so their files differ |

That alone deadlocks: two replicas with latent damage each wait for the other to be healthy, although the third could repair both (`TestScrubRepairsColdTables/leader_and_follower` fails). A reply now says that its sender has only latent damage, and the lower replica ID stops first. One member must be intact. Without that rule, three damaged replicas stop one after another, as each snapshot meets its source's damage.

## The log

| Option | Verdict |
|---|---|
| Fetch the entries from peers, and rewrite the segment | Rejected. A batch has one checksum, and mixes all shards' entries with votes and catalog records, which no peer has |
| Drop the log through that segment | Chosen. The checkpoint that frees a segment already restates everything but entries from memory. A damaged segment simply counts as older than every limit, so the existing flushes, truncations and drops of holds do the rest |

An idle node may never fill its active segment, so a damaged one is sealed at once. Its file is deleted, not reused. No entries are rewritten meanwhile, because a read of a damaged one ends the process.

**Limits.** Older retained entries go too, so an absent member may need a snapshot. Entries that are not applied, as without a majority, keep the segment until they are. [A read that finds damage](bug-crash-23-damaged-held-entry.md) now starts the same repair. `MANIFEST`, `FORMAT` and `FORMATION` are checked only at a start.

## Reads and pace

Reads are direct. Through the page cache, they would verify memory in place of the disk, and evict what requests need. The position is not stored: stores are visited in random order, so frequent restarts neglect none.

Three nodes and the driver shared six cores and one disk, with 550 MB a node. `--scrub-interval 1s` keeps the scrub at its cap, about nine times the default rate for 1 TB. The runs alternated.

| | No pass running | At the cap |
|---|---|---|
| Read by each node, MiB/s | 0 | 27, 30, 27 |
| A node's CPU when idle, cores | 0.02, 0.02, 0.02 | 0.12, 0.10, 0.12 |
| p99 at 10,000 writes/s, range of four seconds, ms | 7.1-7.7, 6.7-8.1, 7.3-38.1 | 9.0-9.9, 10.4-12.5, 7.3-11.0 |

With `--scrub-interval 5s`, four overwritten bytes in a shard of 27 MiB were found after 4 s, and the store was replaced 12 s later.
