# HANG-53: checkouts with a get filled the retry table

**Found by** the model tester `audit`: 200 clients at 20 checkouts/s failed half of them, and others' puts. A model wrote this fix.

**Cause.** A result held each record of its gets, and a light client leaves its last result until the deadline.

**Options.** The cache of conflicts' values evicts, after which a client repeats the write under a new ID; here that would apply it twice. Interning in memory needs no new format, but each flush and log entry would still hold every copy. Sharing every value would keep those of a busy client until their deadline, which its watermark frees at once today.

**Fix.** A value above 1 KiB that the leader sees for the second time is logged once, under a reserved client, and lasts 10 s longer than its first write's deadline. Results refer to it. Shared values take about a quarter of the table at most. That needs cluster version 4. At any version, a transaction whose gets would grow a table that is half full is refused, as transient, before it applies.

**Tests.** `TestGetsOfOneRecordShareItsValue`, `TestGetsBetweenOwnWritesKeepTheirValues`, `TestGetsLeaveRoomForOtherWrites`. The script fails no write.

**Cost.** Gets of many different large records wait sooner than before.

**Review.** The refusal at first counted only values. A model reviewer's checkouts read 120 absent records with keys of 2 kB, and 185 of another client's 600 puts failed. It now counts whole records (`TestGetsOfAbsentRecordsLeaveRoomForOtherWrites`).

The refusal could deadlock, and [rows on disk](bug-hang-85-burst-of-gets-deadlocks.md) have replaced it.
