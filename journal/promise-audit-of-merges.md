# Audit of the merge, five replicas and the scrub

Recorders ran against real processes with `GOMAXPROCS=3` and data in tmpfs, on shared cores, from 865f0595 on. They checked P1 to P4, exactly-once retries, TTLs, watches, backups and the archive. About 1,980 merges completed. No run found a lost, repeated or stale write. None could detect an omitted sync.

| Run | Applied writes | Faults | Merges |
|---|---|---|---|
| `TestMergeCycles`, four runs; three with watches and exports `--as-of` | 784,555 | 117 | 697 |
| `TestTransactionHistoryThroughMerges` | 10,864 | 17 | 102 |
| `TestMergesUnderFaults -merges 25` | 46,322 | 25 | 25 |
| `TestTwoFaultsWithFiveReplicas`, twice; every range took a write within 0.9 s | 350,488 | 34 pairs | 263 |
| `TestDamagedTablesUnderScrub`, twice, and once on two nodes | 556,840 | 87 bytes | 341 |
| The same on the log segments of one node, three runs; one failed only in the clean-up of its archive | 374,635 | 50 bytes | 233 |
| `TestLongOutages` and `TestImportsDuringFaults`, with added merges | 228,159, and 29 imports | 40 | 199 |
| `TestUpgradesAndDowngrades`, `TestRollingUpgrade`, and the open loop and overload through gateways | 977,845 | 84 | 68 |
| The on-sale of 7502f6a, with kills and pauses | 98,593 | not counted | 54 |

These probes passed too, and were not kept:

- 24 times `shard recover`, after two of three nodes were killed at some step of a merge.
- 12,000 conflicts and increments, retried with their write IDs after a failover, restart, split, merge, snapshot, upgrade, and at a leader of 7502f6a. Where the records had been replaced, 53 to 59% of the conflicts had lost their values, and 58% without any such event.
- Import, restore and both kinds of backup, killed or suspended while all shards merged.
- Directories and backups of 7502f6a and dd4ea004, and an archive of the latter; their shards then merged.
- Automatic merges from 16 shards to the two of `cluster init`, while nodes were killed.
- Retired majorities of three and of five replicas that return after a reboot.
- 15 merges at 7,800 writes/s of 2 KB on a real disk, 12 with a killed or paused leader: the longest write took 0.66 s.

## Concurrent merges paused writes for over 2 s

A parent with under 8 MiB in memory was ready at once, and flushed only after it froze. That bounds one merge, but eight run together. A parent with over 256 KiB now first flushes through its begin entry, so the pause covers only what arrived since.

| 16 idle shards with 7 MB each in memory, `--disk-throttle 50MB`, no fault | Longest write, alternating runs |
|---|---|
| Before | 2.28, 2.29, 2.29 s |
| After | 0.02, 0.51, 0.50 s |

Eight pairs that all take writes fast enough to refill 8 MiB were not measured.

## The command of 7502f6a assumes that boundaries last

If shards merge meanwhile, its `backup --per-shard` exits with 1, and its resumed `restore` and `import` exit with 5 and name keys that stay absent. None reported success for wrong data. Today's command passes the same probes.
