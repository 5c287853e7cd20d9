# HANG-89: `export --partial` waited 3 s for each stuck lock

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** With 400 checkouts in flight when their home was lost, the export had passed 21 locks after 60 s.

**Cause.** Each locked partition was found by a scan that ran into its timeout.

**Fix.** Once it knows of an outage, the export sets `fail_at_stuck_lock`. When such a scan times out, its node remembers the lock's home for 30 s, and rejects the next ones at once at that home's locks of 2 s or older. The client does not retry them.

Passing the lost ranges in the request was rejected. An export of one prefix does not know them, and a reader with prefixes could have searched for the key of a lock's home.

**Tests.** `TestPartialScansWaitOnceForAllLocksOfUnavailableHome` failed without it. `TestPartialExportFailsAtLaterLocksUnlessNodeIsOld` covers the command. The tester's script took 10 to 11 s in four runs with 315 to 400 locks.

**Cost.** A new field. A node of v0.5.0 rejects it, and the export continues without it; such a node names no locked partition, so [each of its stuck locks takes 3 s](bug-loss-105-partial-backup-locked-keys.md#nodes-of-v050). Each gap still rewrites and syncs the export's marker.
