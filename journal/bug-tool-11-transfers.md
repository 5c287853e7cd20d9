# TOOL-11: three failures of import, restore and backup

**Found by** the model tester of backups, with `backup/import-hangs-on-full-tmpdir.sh`, `backup/restore-fails-on-slow-disk.sh` and `backup/backup-resume-after-early-kill.sh`.

**Symptom.** An import hung on a full temporary directory. A restore exited 7 on disks of 300 KiB/s. `backup --resume` refused its own directory.

**Cause.** Pebble repeated a failed flush, and stalled the index's writes. The restore had 16 MiB in flight to one shard. `progress.jsonl.tmp` counted as a foreign file.

**Fix.** A background error of the index fails the import. A restore has one block in flight to each shard, and resolves an unknown outcome (see LOSS-13). The backup ignores that file.

**Test.** `TestKeyIndexFailsWhenItCannotFlush`, `TestRestoreRepeatsOnlyUnwrittenRecords` and `TestBackupResumesAfterKillDuringItsFirstWrite`. The script's index now fits its 36 MiB; with 3 MiB, the import failed in 0.7 s with "no space left on device". The slow restore ran at 309 KiB/s.

**Cost.** See LOSS-12.
