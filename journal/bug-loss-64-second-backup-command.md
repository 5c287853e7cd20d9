# LOSS-64: a second command deleted a finished backup

The model tester `contracts` found it. A model wrote the fix and this entry.

**How it showed.** A second `backup --resume` on S3 started while the first was finishing. It started over, and deleted the pieces under the first one's manifest.

**Cause.** It read the progress long before it wrote its token, and never looked for a manifest. No order of those alone closes the race, since the first can pause between its check of the token and its manifest.

**Fix.** The manifest is created with `If-None-Match`, and only its creator deletes unlisted pieces. A command reads the progress again after it has written its token, and refuses a location with a manifest, also at each save. A directory has a lock, and limited space, so there a new capture still deletes the old pieces at once; the command checks its token once more after the manifest, in case hosts do not share the lock. An error of `Stat` no longer counts as an absent piece.

**Test.** `TestSecondCommandCannotDamageFinishedBackup` takes over at exactly that point. In the script, the first command now exits with 5 instead.

**Cost.** On S3, the pieces of an abandoned capture stay until the backup finishes. A command that is killed just after its manifest leaves them, and `--resume` says that the backup is finished.
