# HANG-72: a long history stopped the directory

**Found by** a model that reviewed [LOSS-82's fix](bug-loss-82-default-scans.md), before any release had it. The same model wrote this fix.

**How it showed.** After 7,000 events and a restart, the system shard stayed "unavailable", and no split began. Any change of its leader would do the same, with no way back.

**Cause.** The directory's records are one partition, which a new leader scanned with default fields. A shard now rejects that beyond 10,000 records or 2 MiB, and the history alone may have 10,240 records.

**Fix.** The scan names a limit. The head's condition already proves that its pages are current. The other scans of the project's programs have a limit or a cursor, or read one row of seats.

**Test.** `TestNewSystemLeaderReadsHistoryOfSeveralPages`. The directory's own tests missed it, because their shard is a fake.
