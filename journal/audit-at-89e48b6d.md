# The audit after the last fix, at 89e48b6d

A model that wrote none of the code ran recorded histories and the bugs' scripts on real processes, on 21 cores of one busy machine. It found no new bug. Other models wrote the checkers and scripts.

## Histories

Each ran once, with new seeds or unseeded faults. None had a violation.

| Histories | Faults | Checked |
|---|---|---|
| 18 of the core, of 25 to 50 s. Two each of unusual keys, five replicas, an upgrade from v0.5.0, hot counters, follower reads, snapshots, damaged and full disks, overload, and availability | 193, beside 388 splits and 447 merges | 1,186,086 operations, for strict serializability, durability, retries, TTLs and watches |
| 5 of clocks | Clock steps, suspensions, one-way delays | 8,318 holds, 91,379 reads of counters, 368 exports from the archive |
| The archive and backups | 15 kills and pauses | 85,730 operations, 68 restored states |
| Restores | 22 interruptions, 12 kills | 29 restores |
| Imports | 16 kills and pauses | Each key's last line is written once, and no write is lost |
| Watches | 14 kills, stops, pauses and isolations | 1,432,800 events |
| A sale | Full disks, beside 17 splits and merges | Its answers |
| Random requests of a certificate with prefixes | Splits and merges | No node exits, and no other key is read or changed |

In two histories of clocks, all clocks were wrong. Expiries came early or late there, and exports held later writes, as the guarantees allow. The promises that need no clock held.

The random requests were started twice. The first start sent none, because the auditor gave its duration no unit, and the script reports any error of its driver as a leak.

## Scripts

Of the 262 scripts of listed bugs, 256 passed at once. So did the six of the newest bugs, two of them in two variants. These are the other six:

| Script | Result | Reason |
|---|---|---|
| `recovery/retired-majority-serves-again.sh` | Fails | LOSS-80, which is open |
| `recovery/paused-nodes-retired-with-full-backlog.sh` | Fails | LOSS-60, which is open |
| `upgrade/rollback-lowers-disk-epoch.sh` | A drain of its set-up failed; its one rerun passed | Probably the shared disk, below |
| `history/recovery-waits-for-removed-replica.sh` | A move of its set-up failed; its one rerun passed | Probably the same |
| `overload/overloaded-shard-delays-quiet-shard.sh` | Its set-up failed; it passed all three runs with `HOT_RATE` doubled or tripled | The shard served all 90,000 writes/s, so there was no overload. The limits are unchanged |
| `fleet/surge-on-busy-cluster.sh` | Passed in its one run, at 303d5caf | It needs 32 quiet cores, so it ran afterwards. No request failed, and the worst seconds took 95 and 37 ms |

The scripts of the drain and the move discard the command's error, and the free space was not sampled at that moment. Minutes later it was 11 GB, under placement's reserve of 12.6 GB. On a file system below its reserve, the drain failed in the same way. Below half of it, placement cancelled a move in three of three runs of repeated moves, although 31 runs of the set-up alone passed. With space, 66 moves of 66 and 28 set-ups of 28 succeeded.

Some passes are weaker than they look. Three scripts of recoveries pass because the report lists the key or transaction (LOSS-78). `pause/cutover-without-lagging-follower.sh` passes with a pause of 426 ms, but 79,050 of its writes failed.

## Adaptations

- 18 scripts pass `--lost-nodes`, with the nodes that they have lost. Those of upgrades expect cluster version 4.
- `leads/stuck-key-fills-window-of-healthy-shard.sh` locks a key outside every checkout's home, with the same limits.
- `archive/rolled-back-disks-mix-two-histories.sh` requires the archive to stop with the first history, and a new one to equal the cluster.
- `recovery/recovery-applies-conflicted-write.sh` also cuts the connections that a peer has dialed.
- Six that could pass for a wrong reason are stricter: they upload, follow the advice, or require the exact refusal or exit code.
- The core's checker has lost its four exemptions for fixed bugs, and adds late retries, large ranges and upgrades. Four histories of clocks use a heavier read load, so that followers serve.

## Not checked

- Scale: the brief's whole fleet, 25 GB shards and 3 TB; separate machines; real power loss, and disks that lie about syncs.
- Kubernetes, systemd and AWS themselves. Scripts imitate them, or use a local S3 server.
- The scrub's schedule, the dashboard, the alert rules, and the revocation and expiry of certificates.
- No history covers `shard recover`, the TypeScript client, the upgrade from v0.4.0, memory limits, gateways' connection counts or the commands' exit codes. Scripts check single cases of them.
- The other open bugs, which have their own tests. The auditor read the scripts' verdicts, but few of their logs.

## The earlier audit, at 63a6fa14

Another model ran the same 262 scripts, on 6 cores, and made these adaptations of them. 259 passed, those of LOSS-60 and LOSS-80 failed, and the fleet's was not run. Three exceeded a limit of latency beside other scripts and passed alone; that was attributed to contention for CPU, and not traced. At 89e48b6d they ran alone, and passed.
