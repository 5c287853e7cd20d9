# LOSS-72: after a recovery, a repeated import undid writes in healthy shards

**Found by** the model testers `recovery` and `field`. A sold seat became free, with exit code 0.

**Cause.** A lost mark is the only way to its descendants, so the repeat took the import for a new one. Marks also lay in shards without a key of the input, whose recovery was not checked (TOOL-30).

**Options.** (1) Demand `--restart` whenever a new root lies in a shard that was ever recovered. Epochs last for ever, so after one `shard recover --all` every import would need the flag that makes a repeat unsafe. (2) Keep the evidence at the first key of each shard. A merge between two runs leaks those rows. (3) Keep it beside each mark, and divide at shard boundaries before quantiles, so that each written shard has one at its first key of the input. I, a model, built only (3).

**Fix.** Those epoch marks have an ID made of the input's digest and the recovery epoch. A run without a checkpoint looks for those of earlier epochs, and so gets the same check as one with a checkpoint. It repeats the check before it follows a division.

**Cost.** Two more small writes for each range, and one more level of marks if a shard is divided at quantiles. After a recovery, one read for each earlier epoch and shard.

**Limit.** The evidence is missed if recoveries lose the mark at the last key, and every other was lost or is no longer at a shard's first key after a merge.

**Test.** `TestRepeatedImportUndoesNoWriteAfterRecovery`.
