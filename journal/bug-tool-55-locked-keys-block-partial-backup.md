# TOOL-55: no flag let an export or a prefix restore read the locked keys of a partial backup

Found by a model tester of the operator's tools. Fixed by a model. It was a regression from the fix of [LOSS-105](bug-loss-105-partial-backup-locked-keys.md), and never released.

**How it showed.** Two locked keys among 6,115 seats made both commands refuse the whole prefix. Only a restore into a new cluster could read it.

**Cause.** The refusal of locked keys was added to that of missing ranges, which neither command can override.

**Fix.** `export --from-backup` takes `--partial`, and names what it lacks. A prefix restore accepts locked keys with `--force`, which already accepts part of a transaction. It still refuses a missing range, because it would delete the current records there.

**Test.** `TestFlagsAcceptLockedKeysOfPartialBackup`, on real processes, failed without it.
