# LOSS-74: three ways in which a prefix restore tore a transaction

**Found by** the model testers `archive` and `rolling`, and the third by another, by reading.

1. **A second restore with fewer prefixes** brought back one half of what the first had undone, because a restore left no link. After its clear, a restore now renews the links between its ranges, and an archive's reader sees that entry. Linking all its ranges would refuse prefixes that never shared a transaction, and renewing all their links would refuse a repeat of the same restore. It needs cluster version 4. It renews older links too, so it can refuse needlessly.
2. **A backup of v0.4.0** names no cluster, and the advice was `--force`, which skips the check. `--backup-cluster-id` now states the cluster, as `--fill-cluster-id` does. Assuming the own cluster would break the refusal of a foreign backup.
3. **`CommitIntents` raised a piece's `LastVersion`** to the version of an unreleased commit, so a later link could be lower and pass for earlier. A piece now keeps its shard's counter. The home's piece has the commit's version, so a restore's epoch is still above it. Existing backups keep the raised value.

**Tests.** `TestSecondPrefixRestoreTearsNoTransactionThatTheFirstHasUndone`, `TestBackupWithoutClusterIDKeepsCheckOfTransactions`, and the property test of `CommitIntents`. The third was not run on processes.
