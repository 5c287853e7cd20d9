# The final audit of the promises

By a model that had written none of the code. All runs used real processes on one crowded machine, at load averages of 60 to 230, from 45749a1e through 42f8527b.
**No run lost or repeated an acknowledged write, or returned a stale read.**

## Findings

| Finding | State |
|---|---|
| WATCH-3: a watch reported a transaction after a later write to its partition, and `CompleteBefore` passed it | [Fixed](watch-commit-order.md) in 1f18ef0a |
| That fix cut the goodput of a watched hot counter after a fault by 4 to 8 times: 97 and 214 checkouts/s, beside 514 and 938 at its parent | Open as [WATCH-4](watch-commit-order.md#a-watched-hot-counter-watch-4); 34dbf8b5 did not end it |
| HANG-47: a follower's catch-up filled its disk, and it never recovered | [Fixed](bug-hang-47-catch-up-fills-disk.md) in 7ab130d3 |
| While the tail of a shard's log awaits its upload, `restore --as-of` can call the archive corrupt, with exit code 9 | Seen 3 times, and nothing was changed. Two succeeded when repeated, and for the third no node logged a gap |
| A Go call returned 9 s after its deadline, once, when its recorder was starved for 1.7 s at a time | Not traced, and did not recur |

## What earlier audits could not see

- **Omitted syncs.** `test/replay -power-loss` gives each node an ext4 image, and a reboot shuts it down without a flush. It caught `acknowledgement-before-fsync.patch` in 55 s.
- **Stale caches and single-key writes.** In `TestSoleOwners` each key has one writer, who predicts every answer and event, and also sends conditions on earlier versions. It caught `range-delete-keeps-cached-versions.patch` in 7 s. `TestLoadsBesideWrites` does the same around large loads.
- **The processor limit.** Earlier audits set `GOMAXPROCS`, which turns it off. These did not. One run on six reserved cores also shrank and restored each node's affinity; a scheduler trace showed 863 changes, with one processor for half of the time.
- **Shared watch responses.** 64 watchers on two clients choose mostly equal ranges, stall, and resume from cursors.

## The promises

| Promise | Check |
|---|---|
| P1: acknowledged writes survive | each write's marker in the final scan, and the owners' reads, through power losses of one and of all nodes |
| P2: one owner, linearizable reads, also from followers and gateways | each read and conflict matches a position of its partition's log in real time |
| P3: children equal parents, in splits and merges | counters, `--verify`, and equal digests of all replicas at the end |
| P4: a split or merge ends, and pauses for at most 2 s | none runs at the end; F1 and F2 below; at 0e306a49, `TestCutoverPause` and `TestMergePause` paused for at most 983 ms in 40 trials on reserved cores |
| Exactly once; *rejected* never applies; `SettledAt`; TTLs; growing versions | the replay; `history` of the regression scripts for write IDs and idempotency keys |
| Transactions are atomic and strictly serializable | `TestTransactionHistory`, also through merges and after an upgrade; the owners' transactions |
| A watch has no gap, repeat or reordering | each partition's states are consecutive ones of its owner |
| Range delete; import keeps concurrent holds and writes each key once | the owners' models; killed and resumed importers |
| A backup is consistent; a point in time is within 1 s | backups and exports as reads of the history; restores of a prefix to a time with one correct state |
| Recovery rolls back only to an earlier state, and reuses no version | two of five nodes are lost while a third lags; a probe, not kept |
| Prefixes and roles | nine kinds of forbidden call through gateways under TLS, while the keys' owners check them; a probe, not kept |
| Rolling upgrade from 7502f6a | the replay, with downgrades |

All but the transaction histories and the recovery ran with real power losses.

| Recorder | Runs | Writes | Faults | Splits; merges | Also |
|---|---|---|---|---|---|
| `TestSoleOwners` | 13 | 1,382,052 | 348 | 1269; 1,329 | 9,663,095 watched changes, 76,810 range deletes, 719 imports, 370 restores |
| `TestLoadsBesideWrites` | 4 | 77,589 | 115 | 311; 324 | 1,335 loads, 708 imports |
| `TestMergeCycles` | 14 | 1,699,896 | 355 | 546; 3,532 | 2,040,092 reads, 88 backups |
| `TestTwoFaultsWithFiveReplicas` | 6 | 498,570 | 146 | 268; 1,581 |  |
| Open loop, overload, long outages | 11 | 1,807,414 | 185 | 410; 224 | 543,270 unknown outcomes |
| `TestUpgradesAndDowngrades` | 6 | 822,588 | 118 | 248; 34 | 63 upgrades, 33 downgrades |
| `TestImportsDuringFaults` | 5 |  | 139 | 206; 0 | 140 imports, 106 killed importers |
| The three transaction histories | 5 | 67,465 |  | |  |
| `history`, with merges added | 6 | 497,389 | 241 | 296; 157 | packet loss, resets, full disks |
| Recovery | 6 | 690,853 |  | 347; 313 | 18 recoveries |
| Permissions | 3 | 238,158 | 60 | 154; 153 | 31,807 denied calls |

**The repeat.** Every recorder ran again after the last change of the product, at 96471ac3 or later: 17 of those runs, with 1.1 million writes.

After 18 recoveries, 9 of the 954 partitions that lost writes were in no earlier state. The eight that were read each had a write from the survivor's last moment, as a divided transaction would leave it, which the manual allows. They were not traced one by one.
A build that combined small tables every 150 ms did so 3,728 times in three further runs, without a violation.
Three runs failed through a mistake of the test, which passed `--resume` to a restore that had not begun.

## F1 and F2

`bench onsale --local-nodes 3 --rate 60000 --shard-size 1GiB --verify` at 45749a1e, with `--disk-throttle` on tmpfs, a memory limit of 1.5 GiB, and five reserved cores. One run each; none had a violation or an unknown write.

| Case | Disk, MiB/s | Split | Pause, ms | Buffer in memory; on disk, MiB | Failed requests |
|---|---|---|---|---|---|
| F1, copy | 60 | 38 s | 65 | 119; 559 | 0 |
| F1, copy of 512 MiB, on disks too slow for the load | 25 | 72 s | 148 | 223; 640 | 2,038,910 |
| F1, copy at 4 MiB/s, with a cap of 512 MiB | 60 | aborted after 42 s | 40 | 93; 528 | 154,022 |
| F1, link | 25 | 0.2 s | 146 | 211; 193 | 163,408 |
| F2, copy: leader killed, follower killed, leader cut off | 60 | 40, 26, 28 s | 74, 77, 648 | 177; 535 | 0 |
| F2, link: the same, and leader paused | 60 | 0.2 to 1.4 s | 59 to 683 | 76; 70 | 0 |

At 0e306a49, both F2 runs again failed no request, and paused for at most 827 ms. RSS stayed under 1,060 MiB. The failed requests were refused while writes were slowed. In the link run, the saturated disks once paused writes for 2.6 s outside the split.
Both F2 runs exited with 4, because only two replicas verified the split whose leader was killed. After the aborted run and the copying F2 run, no node had a staging file, or a store beyond those of its shards.

## The regression scripts

117 of 136 passed at 45749a1e, among them those of LOSS-2, 5 and 8 and of OPS-2 and 3, which had failed last time. At 05979a85, the 21 LOSS scripts that need no adaptation, and that of HANG-47, passed again. The other 19:

| Scripts | Cause | Repeated |
|---|---|---|
| Nine of `upgrade/`, `per-shard-backup-drops-idempotency-keys`, `import-during-upgrade-skips-epoch` | They start 7744f2b, which is [refused](supported-releases.md) | All pass with 7502f6a |
| `import-loses-concurrent-increment`, `import-overload-undoes-delete` | They expect writes before the input ends | Adapted copies pass; the second stops a majority for 70 s |
| `audit-log-needs-info-level` (CRASH-11) | It looks for `ReadShard`, but nodes now write the backup | `CaptureCluster` and `WritePiece` are logged at that level |
| `lost-shard-blocks-backup` (OPS-4) | It needs `BACKUP_FLAGS=--partial` | Passes |
| `pod-restart-during-zone-outage` | An empty `/dev/shm` counts as a reboot, by design; the StatefulSet mounts the host's | Passes if `/dev/shm` is kept |
| `cutover-without-lagging-follower`, `onsale-on-full-nodes` | Crowded cores; the first's own timer was up to 12 s late, in two failures | Pass on reserved cores: 3 of 3, with gaps under 0.5 s, and 1 of 1 |
| `full-follower-never-resumes` | HANG-47 | Fixed |

## Changed tests

Each replacement since 45749a1e is as strict, except `TestSalesLeaveNothingBehind`: it sums its readings over four nodes, three of which restart, so a leak must be four times as large. It now runs by default, though, and its limit would catch the leak that it was written for.

## Not checked

Wrong clocks, separate machines, shards above 1 GiB, S3, the TypeScript client, damaged files beyond the regression scripts and `history`, and a restore of a whole cluster to a point in time. An image's shutdown loses unsynced writes, but does not tear or reorder sectors.
