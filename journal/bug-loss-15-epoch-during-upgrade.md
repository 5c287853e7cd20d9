# LOSS-15: import --overwrite started no epoch during an upgrade

**Found by** the model tester of backups, with `backup/import-during-upgrade-skips-epoch.sh`.

**Symptom.** A version from the source cluster matched another cart's hold.

**Cause.** `RaiseVersions` used a conditional load, which 7744f2b refuses, and the import ignored that error.

**Fix.** `RaiseVersions` then loads an expired record at a random key just after the start of each shard. It fails if that key is too long or lies in another shard, and the import fails with it.

**Test.** `TestImportStartsEpochOnReleasedNodes`.

**Cost.** During an upgrade, a split key within 28 bytes of the limit on keys prevents an import.
