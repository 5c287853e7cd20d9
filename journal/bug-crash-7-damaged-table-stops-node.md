# CRASH-7: one damaged table stopped its node at every start

**Found by** the model testers `storage` and `guards`: `storage/truncated-table-stops-node.sh`, `guards/truncated-table-stops-node.sh`, `storage/footer-bit-panics-node.sh`.

**Symptom.** A truncated table gave exit code 1, and one bit of a footer a panic.

**Causes.** Pebble reports a wrong size as a plain error. The footer has no checksum, and Pebble panics at a table of version 5 without a key schema.

**Fix.** The size mismatch is corruption. `tablefile.CheckedFS` checks a footer's version and handles before Pebble parses them. A store whose own files return EIO at the start is marked as damaged too. Other errors, such as a failed write, still end the start, and mark nothing.

**Tests.** `TestTableThatPebbleMishandlesIsRebuilt` and `TestUnreadableStoreDoesNotStopStartOfItsNode` fail without the fix.

**Cost.** None. The size mismatch is recognized by Pebble's message, which the first test pins.
