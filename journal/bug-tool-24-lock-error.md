# TOOL-24: any error of the lock file was reported as "in use by another process"

**Found by** a model tester, whose node got ENOSPC when it created `LOCK`. A local cluster had the same mistake.

**Cause.** Pebble's `Lock` creates the file and then locks it, and the callers took every error for one of the second step.

**Fix.** `diskio.LockDataDirectory` says "in use" only for EAGAIN. `TestOnlyHeldLockIsReportedAsInUse` checks both cases. It has no cost.
