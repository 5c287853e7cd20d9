# CRASH-18: copies of large records became garbage faster than it was collected

**Found by** a model tester, on real processes. It remained after the fix for [dropped records](bug-crash-18-dropped-records.md).

**Symptom.** 4,000 gRPC callers on 8 channels read records of 1 MB for 8 s. Nodes had a limit of 512 MiB, and `GOMAXPROCS=32` on 4 cores.
Peak RSS in MiB, one run each:

| Request | Before | With only fewer read tasks | With the fix |
|---|---|---|---|
| Scan | 558 | 553 | 432 |
| Get | 532 | 532 | 424 |
| BatchGet | 623 | 695 | 446 |
| Put that conflicts | 534 | 523 | 417 |
| Gets on streams | 572 | 629 | 435 |

**Cause.** The `responses` pool stayed near its 36 MiB, but turned over at about 3 GB/s. Go's memory limit is soft: a collection frees
nothing that was allocated while it ran. On crowded cores one took up to 90 ms, and the heap grew by up to 180 MB meanwhile.

**Fix.** `heap.Throttle` reads the runtime's memory after each 2 MiB of large copies. Above 7/8 of the runtime's limit, it collects,
and further large copies wait. Reads, the fetches of writes, gRPC's encoding and the receipt of forwarded responses call it.
Memory also bounds the number of read tasks, because each holds one response that is not yet charged.

**What failed.** Bounding the uncharged responses alone, as the table shows. Pacing a fetch after its reads, or only the
first of several that start together, left peaks of 513 and 516 MiB.

**Cost.** Near the limit, a large copy waits for up to two collections, and so does a small request behind it in the same task or
peer connection. The calls served in these runs fell by at most 3%. A node with under 128 MiB for each core has fewer read tasks; that cost was not measured.

**The rest.** These peaks were below the limit, but above the 80% of it that the manual states. About 36 MiB of them were pages of the binary,
which the runtime's limit ignored, and that limit lagged by up to one step of 16 MiB. It now deducts both, and from half of its size on, not 7/8.
The peak fell from 426 and 429 MiB to 392, 395, 395 and 397. That costs every node about 50 MiB of heap, an eighth of the smallest one's.

**Tests.** `TestCopiesOfLargeRecordsStayWithinCollectorLimit` in `test/stress`. Without the throttle, it reached 607 to 729 MiB in 4 runs of 4.
