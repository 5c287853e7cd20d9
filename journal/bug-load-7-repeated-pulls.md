# LOAD-7: a snapshot sent each chunk about nine times

**Found by** the model tester of `reports/`, with `reports/snapshot-repeats-pulls.sh`.

**How it showed.** After one pause of 0.6 s, a transfer on a 50 Mbit/s link stored 0.7 of 6 MiB/s until its end.

**Cause.** After 250 ms without progress, the receiver pulled its whole window again. The copies delayed the next new chunk
by more than 250 ms, which caused more copies.

**Fix.** Any chunk, a duplicate too, restarts the timeout, which grows to twice the longest gap before a chunk that was
pulled once. After it, only the last missing chunk is pulled again. Its arrival shows that the earlier ones were lost, and
those are then pulled together. The protocol is unchanged.

**Tests.** `TestSlowLinkCarriesEachChunkAboutOnce` measured 36 copies of each chunk without the fix, and requires less than
1.15. `TestLostWindowIsPulledAgainAtOnce` passed before too, and guards the recovery from a broken connection.

**Cost.** A transfer that has seen a long gap takes up to 5 s, not 0.5 s, to notice a lost chunk.
