# LOSS-33: a resumed export could hold half of a transaction

**Found by** the model tester of the operator's tools, as an untried lead. A unit test confirmed it.

**Symptom.** Of two seats that one transaction sold, the file held one as free and one as sold.

**Cause.** `--resume` continued after the last whole line, inside a partition.

**Fix.** It cuts off the last partition, and exports it again.

**Test.** `TestResumedExportTearsNoTransaction`, which fails without the fix.

**Cost.** One partition is read again.
