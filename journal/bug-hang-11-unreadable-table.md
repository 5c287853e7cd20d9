# HANG-11: a leader with an unreadable table kept leading

**Found by** the model testers `storage` and `split`: `storage/unreadable-block-never-repaired.sh`, `split/truncated-table.sh`.

**Symptom.** The keys of one bad sector, or of a truncated table, failed indefinitely. Nothing was logged.

**Cause.** Each caller ignored the read errors that were not corruption, and neither EIO nor a short read was.

**Fix.** Pebble reads through `tablefile.CheckedFS`, so one place sees the errors of gets, scans, snapshots and compactions. A short read is corruption. Any other error makes the store *failing*, so that its [leader hands over](bug-hang-13-leader-cannot-flush.md), and the same bytes are read again each 0.5 s. Four media errors in a row stop the replica, until [its files verify](bug-loss-3-irreversible-damage.md) or a snapshot has replaced them. A lack of descriptors or permissions never does.

**Test.** `TestLeaderWithUnreadableTableIsRebuilt` fails at 729ebc2.

**Cost.** One transient read error can cause one transfer of leadership.
