# LOSS-1: an interrupted start made the next split discard all replicas

**Found by** the model testers `history` and `split`: `history/crash-at-startup-then-split-loses-shard.sh`, `split/kill-during-start-then-split.sh`.

**Symptom.** Each node was killed while it opened a store, and then served normally. At the next split, all three logged `malformed manifest file` and marked the intact parent as damaged, for good.

**Causes.**

1. Pebble 2.1.7 starts a MANIFEST in `Open` only because it flushes the empty WAL of the previous `Open`. It creates the next WAL afterwards. After a kill or an error between the two, the next `Open` has no manifest writer, and `Checkpoint` copies zero bytes of the MANIFEST.
2. A checkpoint that did not open counted as evidence against its source.

**Fix.** `Shared.Open` watches for Pebble's `ManifestCreated` event, and flushes if there was none. A bad checkpoint or cut now only starts a diagnosis, which opens the source's own directory read-only, and compares its state row with the durable index. A damaged or replaced MANIFEST is still found that way. Stores that 729ebc2 marked [return to service](bug-loss-3-irreversible-damage.md).

**Test.** `TestSplitAfterInterruptedStartKeepsEveryStore` fails at 729ebc2. `TestRandomCorrelatedFaults` kills all nodes at random files of their start.

**Cost.** One manifest write, in the start after an interrupted one. A MANIFEST that really is damaged stops its replica 1.5 s later.
