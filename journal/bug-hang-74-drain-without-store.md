# HANG-74: a node without access to the archive could not be removed

The fix of LOSS-88 caused it. A model found it in the review, and wrote the fix and this entry.

**How it showed.** One node lacked the archive's volume. Its `node remove` had not ended after 45 s, although the other nodes had archived everything. The message advised `archive stop`. v0.5.0 removed the node.

**Cause.** A former replica learns only from the store that its last entries are archived.

**Fix.** The command also asks the leaders. The wait ends once they await no entries, and have archived a time at which the node had no replica. `SetNodeStateRequest.logs_archived` tells the directory so. A directory of v0.5.0 ignores the field, and has no such check.

**Tests.** `TestDrainEndsOnceLeadersHaveArchivedALaterTime` and `TestRemovalOfNodeWithUnarchivedLogsNeedsConfirmation`. The scripts of this bug and of LOSS-88 pass.

**Cost.** If such a node has the only copy of some entries, the wait ends when the leader gives them up as a gap, after a minute.
