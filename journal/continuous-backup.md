# Continuous backup

## Problem

A bad deploy cost every write since the last full backup, and one command moved every byte of a backup.

## Decisions

Only the chosen options were built, so the others have no numbers.

**A node writes where the command has put a token.** A `--backup-root` flag was planned. The token needs no setting, proves that the caller can write there itself, and shows that the directory is shared. The node also writes a file for the command to read: a node that runs as root would otherwise leave a backup that its operator cannot open.

**Entries have a hybrid time.**

| Option | Why not |
|---|---|
| Cut at log time, and shrink the cut until no transaction is torn | No change to the request path, but a client's order and its seat could be reversed, and one prefix could need every shard's log |
| A backup's fence every few seconds | It pauses all writes, and fails while one shard is down |
| Make log time itself hybrid | One shard's wrong clocks would expire records in all others |
| Limit a peer's time to the local bounds | One frozen machine would tear a transaction. Only a time that is 10 minutes off is ignored |

The clock belongs to a node, so it costs one field for each frame. It is zero without an archive.

**A shard logs its position.** Followers then release their holds without polling the store, and the command is also an idle shard's mark. The price is that an archived shard hardly quiesces.

**Any replica may upload any committed entries.** The design had moves carry the log. Instead a leader lists the spans that it lacks, and tombstones upload them. A split is the same case.

**Bases are per shard**, with their locks and decisions. They need no capture or coordinator, and a gap or a recovered shard costs one base.

**One file for each shard and interval**, not for each node, so that one prefix reads only its own log. That is 64 puts a second for 128 shards. Small segments replace each other.

## What failed

- The stamp was first the leader's clock, limited to its voters' bounds. Those can be wide, and one random seed restored a state that lacked a write from 3.6 s earlier. The stamp now stays within 50 ms of the last confirmed time.
- `--as-of latest` took the lowest end of the newest bases' logs. Just before a new base, the previous one is needed, whose log may not have arrived. About one seed in eight failed. The search now repeats until it is stable.
- A seeded bug that dropped the time from forwards survived on three nodes, where every node applies every shard. Its scenario now uses disjoint voters.
- Three random seeds had a gap: two after full and replaced disks, and one after a shard returned to two of its nodes during an outage of the store, which then [replaced their logs](bug-watch-1-returning-replicas.md). The restore refused those times, and a new base followed.

## Measured

[The figures](../docs/performance.md#backup-and-archive) show no CPU cost, but the eight cores were nearly busy, so larger batches can hide one. The sale's p99 was 15.6, 17.9 and 19.2 ms without an archive; 17.2, 19.1 and 17.2 with a directory, in one of which a second reached 218 ms; and 18.2, 19.1 and 20.5 with S3.

A node's backup takes 4.3 core-seconds a GiB: a fifth in `write`, and a seventh in SHA-256. Straight after an import in `bench/transfer`, it ran at only 160 MiB/s, which was not traced. Exporting 100,000 rows from an archive of 8 million in S3, with almost no log, took 1.6 s.

## What remains

- A restore replays about 300,000 writes a second of one lineage, so a day at 2,000 writes/s would take about ten minutes. A prefix skips the spool for other keys, but reads all of its shard's log. Key ranges in the segments' names, or compacted segments, would shorten that.
- The command, not the nodes, loads a point in time.
- A backup to S3 misses 200 MiB/s. A node writes two pieces at once, with two parts in flight each; more were not tried.
- A base starts over when its leader changes, and a daily one does not wait for a sale to end.
- Not run: Amazon's S3, IAM roles, NFS, separate machines, and the cost of thousands of idle shards.
