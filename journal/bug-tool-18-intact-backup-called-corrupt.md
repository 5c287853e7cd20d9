# TOOL-18: 7744f2b called an intact backup corrupt

**Found by** the model tester `rows`, with `rows/restored-backup-looks-corrupt.sh`, as a regression of [a fix of LOSS-16](bug-loss-16-backup-of-restored-cluster.md).

**Symptom.** 7744f2b's `restore` exited with 9 for the default backup of a cluster that still lacked idempotency results.

**Cause.** The manifest had format version 1 and the field `consistent`, which that format lacks. 7744f2b computed the digest without it.

**Fix.** A manifest of format version 1 omits the field.

**Test.** `TestFirstReleaseVerifiesBackupOfRestoredCluster` fails without the fix.

**Cost.** `restore` warns that such a backup may be inconsistent, although it is not.

**Rejected, not built.** Keeping the field outside the digest: 729ebc2 includes it, and would report the corruption instead.
