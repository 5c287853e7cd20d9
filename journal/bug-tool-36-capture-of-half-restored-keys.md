# TOOL-36: a backup that overlapped a prefix restore could never be resumed

A model tester of the operator's tools found it. A model wrote the fix and this entry.

**Cause.** The restore's fence is part of the capture, and each run renewed that capture.

**Fix.** The command discards a capture with half restored keys. It starts over if an earlier run took it, and otherwise fails as before. It also no longer says that the node does not share the location.

**Test.** `TestBackupDiscardsCaptureOfHalfRestoredKeys`. The script passes.
