# HANG-87: a lock on an unwatched key held a watched partition for 10 s

**Found by** a tester (a model), on real processes.

**How it showed.** A home lost its majority. Writes to other keys of a watched partition were rejected for 9 to 10 s, not 2, if the locked key lay outside the watch, as the counter of `examples/seatmap` does. So they were if the watch was opened after the lock.

**Cause.** A watched write follows every intent of its partition. But only a prepare whose own keys were watched got the [commit deadline](bug-hang-65-postponed-events.md) after which a write may pass it.

**Fix.** A prepare gets the deadline if any key of its partition is watched. Otherwise its intent is marked as unwatched, and no write, expiry or `CompleteBefore` waits for it. No watch can get its events: it precedes the lease in the log, and a watch of its keys starts only after its release.

**Rejected.** A deadline for every intent. Each transaction that waits a second for a lock would run twice, watched or not.

**A second cause.** The test then took 2.2 s. The node took the intent for settled a few milliseconds before log time did, and the next round waited another 0.7 s for the home. A write that has waited once now waits 20 ms.

**Test.** `TestLockOfUnwatchedKeyDelaysWatchedPartitionBriefly` fails in both forms without the fix. In the tester's script, the put now took 735 and 19 ms.

**Cost.** Two bytes in each unwatched intent. Transactions on the other keys of a watched partition can restart after a late commit.
