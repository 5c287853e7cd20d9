# Garbage that scans skip (SIZE-6)

## Problem

Sweeps and compactions started by a share of the store. A million expired holds are 1% of a 25 GB shard, so each scan of their prefix took 300 ms until
the periodic sweep, up to 7 hours later. A sweep alone makes it worse: scans then skip a deletion and the old row, and took 430 ms. A new leader also restarted both the wait and the sweep.

## Design

A page of a scan that skips at least 32 rows, and half as many as it returns, earns its span credit (`storage/scangarbage`). Once that covers the
compaction, the leader sweeps the span ahead of any other work, and the store flushes and compacts it. A row earns 128 bytes, about the CPU that it wasted,
or 2 KiB in a page of 5,000 such rows. So rare small scans never buy a compaction. Both prices are estimates, not tuned.
Each replica compacts for its own scans. A follower passes a scan of many expired rows to the leader, which alone can purge them.

The leader of a store of 16 MiB or more reports its sweep's position and wait every 10 s. That is a hint in memory: a log entry would wake idle shards, and need a
cluster version. Without a report, the size-dependent part of the wait starts at a random phase. A new leader does not inherit `sweptTime`, as the last deletions may not have committed.

An index of expiries was not built: it costs every write, and does nothing for deletions.

## Results

One node with 1.4 GiB, on a shared machine. The prefix was scanned for 0.5 s every 10 s. Two runs each, the first before the deferred compactions counted toward the cost. Median ms:

| | Clean | 0 s | 10 s | 20 s | 30 s and later |
|---|---|---|---|---|---|
| 1.2 million expiries | 0.1, 0.1 | 226, 261 | 429, 374 | 455, 370 | 0.1, 0.2 |
| 1 million deletions | 0.1, 0.2 | 530, 345 | 206, 281 | 288, 0.2 | 0.1, 0.2 |

At eb181ec, with values of 64 and of 256 bytes, scans were clean again at the reading 30 s after 1.1 million expiries, and 20 s after a million deletions.

The `seat-maps` mix at 30,000 writes/s took 85.2 us of CPU for a write, against 86.1 at the commit before (one run each, with three nodes on 4 shared cores).
## Wrong guesses

- **That a manual compaction rewrites only its span.** These wrote 1 GB. Pebble picks every compaction that a level's score asks for before a manual one,
  so permitting it ends the deferral of level 0. That work now counts toward the cost.
- A test put 100 expiring holds in one partition. The checker tries every subset of a partition's expiries, and took 95 GB.

## What remains

- A store with many GB of deferred compactions needs more scans, and then more than a minute.
- Deletions that reach the last level, by overlapping no table or under an old snapshot, stay if they are under a tenth of their table.
- A sweep that runs during a split, or a restart of all replicas, is not continued.

## The resulting rule

Expired and deleted rows that are a third or more of what scans meet go first, also during a surge, once those scans have cost about as much as a compaction of their range. One scan of a million such rows pays for 2 GB of compaction. It then takes about 30 s, plus the time for the store's [deferred compactions](compaction.md#the-resulting-stages), which run first.
