# Audit of the promises at dd4ea004

The membership check, light rounds and fragmented appends came after the [last audit](promise-audit.md). Its recorders ran again, on real processes with `GOMAXPROCS=2` and data in tmpfs. Each run was made once, and none found a violation. The runs of dd4ea004 shared eight cores.

| Run | Commit | Applied writes | Faults | Splits |
|---|---|---|---|---|
| `TestFaultsUnderOpenLoop`, direct, 120 s | dd4ea004 | 383,591 | 38 | 43 |
| The same, through gateways | dd4ea004 | 705,307 | 35 | 52 |
| `TestUpgradesAndDowngrades`, 120 s: 16 upgrades, 11 downgrades | dd4ea004 | 330,249 | 31 | 36 |
| `TestTransactionHistory -txn-faults 12`, with 16,718 watch events | dd4ea004 | 7,259 | 12 | 12 |
| `TestRollingUpgrade` of `test/faults` | dd4ea004 | 18,213 | 5 | 6 |
| `TestConsecutiveSplits -splits 24 -fault-interval 3` | dd4ea004 | 6,692 | 7 | 24 |
| `TestUpgradesAndDowngrades`, 70 s, with flat writes (not on main) | a56a9a2d | 379,567 | 26 | 46 |

In the last run, 2 of 13 backups exited with 1 while nodes changed releases. The test permits that.

**Not run:** `splitkv demo`, an on-sale at 60,000 writes/s, `TestCutoverPause`, and `test/stress` on dd4ea004. No run could detect an omitted sync.
