# LOSS-72: after a recovery, a repeated import undid writes in healthy shards

**Found by** the model testers `recovery` and `field`. A sold seat became free, with exit code 0.

**Cause.** A lost mark is the only way to its descendants, so the repeat took the import for a new one. Marks also lay in shards without a key of the input, whose recovery was not checked (TOOL-30).

**Options.** (1) Demand `--restart` whenever a new root lies in a shard that was ever recovered. Epochs last for ever, so after one `shard recover --all` every import would need the flag that makes a repeat unsafe. (2) Keep the evidence at the first key of each shard. A merge between two runs leaks those rows. (3) Keep it beside each mark, and divide at shard boundaries before quantiles, so that each written shard has one at its first key of the input. I, a model, built only (3).

**Fix.** Those epoch marks have an ID made of the input's digest and the recovery epoch. A run without a checkpoint looks for those of earlier epochs, and so gets the same check as one with a checkpoint. It repeats the check before it follows a division.

**Cost.** Two more small writes for each range, and one more level of marks if a shard is divided at quantiles. After a recovery, one read for each earlier epoch and shard.

**Splits and merges.** They change the keys at which a later run looks, so it missed the evidence if recoveries had also lost both ends of the input. The 64 keys with the lowest hashes now have epoch marks too. They depend only on the input, unlike its quantiles, which depend on how it was spooled. That costs a hash for each line and 128 small writes. `TestRepeatedImportUndoesNoWriteAfterSplitsAndRecoveryOfBothEnds` shows it.

**Limit.** If the surviving shards hold a share p of the keys, and their own marks are hidden or lost as above, the evidence is missed with probability (1-p)^64: 0.1% for a tenth, and 53% for a hundredth. A mark that every child of a split inherits would be exact, but needs a new kind of replicated state, and was not built.

**Test.** `TestRepeatedImportUndoesNoWriteAfterRecovery`.
