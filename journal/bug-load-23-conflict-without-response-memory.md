# LOAD-23: a conflict whose response finds no memory ends as unknown

**Found by** the model tester `record`: `record/stream-conflicts-end-unknown.sh`. About 60% of a stream's writes that conflicted with a record of 100 KB ended as *unknown*, with no fault.

**Cause.** A stream's window replaced an overflowing response by *rejected* only for a read.

**Fix.** It does so for a conflict too, as [a forward does](bug-crash-8-forwarded-conflicts.md). That attempt changed no record, and a stored result is still replayed to a retry. An applied write stays *unknown*.

**Test.** `TestWindowBoundsQueuedResponses` expected *unknown* for a conflict. It now expects *rejected* for that, and *unknown* for an applied load. In the script no write ends as *unknown*.

**Cost.** None.
