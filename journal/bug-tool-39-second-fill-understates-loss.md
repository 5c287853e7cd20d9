# TOOL-39: a second fill understated the loss

**Found by** a model tester of the operator's tools by reading, and shown on processes by a model reviewer. With a filled backup as `--fill-from`, the warning said that writes were lost only since that backup. A prefix restore names its source by the same time.

**Cause.** A backup holds every write before its `started_at`, but a filled one had the time of its surviving shards.

**Fix.** It takes the earlier backup's time. A time for each piece would be exact for the other shards, but v0.5.0 would compute another digest and call the backup corrupt.

**Test.** `TestFilledBackupHasTimeOfItsOldestRange`.
