# LOSS-39: a retiring parent deleted the store of a running child

**Found by** the model tester `elections`, by reading. The simulation reproduced it; no script has.

**Symptom.** A child flushed, and its node crashed before it recorded that. The new cut kept failing, so the child stopped, and was reinstated from its own files. The parent then retired, and deleted them. One replica's store is lost.

**Cause.** A staging deleted the directory of every child that it had not started itself.

**Fix.** It leaves a directory that a damaged, active or frozen record names. The snapshot that replaces such a store deletes it, as does the replica's removal.

**Tests.** `TestRetiringParentKeepsFilesOfReinstatedChild` fails without the fix.

**Cost.** None.
