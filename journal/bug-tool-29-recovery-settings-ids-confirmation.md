# TOOL-29: lost settings, reused shard IDs and a repeated `confirm-disk`

**Found by** the model tester `recovery`. A model wrote these fixes.

**A recovery silently ended the archive and a freeze.** The survivor had missed both, and the system shard is rebuilt from the nodes' feeds. No live node has those changes, so they cannot be kept. The report now says that changes of settings may be lost, and prints the archive, the automation and the replica counts that will apply.

**A second recovery reused shard IDs.** It added the same gap to the same stale feed. Shard and split IDs now start at the recovery's epoch times 1,000,000, as generations do. Node IDs and the feed's revisions had the same flaw. The registry has a record for each node ID, so those skip their gap once for each epoch that the feed has missed. `TestSecondRebuildFromOneFeedReusesNoNumber` covers all four.

**`confirm-disk` had to be repeated.** It reached only the running replicas, and a parent that then caught up created recovering children. The identity now stores the confirmed disk epoch. In that epoch, the node's first replica of a shard is confirmed 2 s after it starts. Skipping its recovery would be simpler, but would ignore what the live voters know if the operator was wrong. A replica that replaces a damaged one is not covered. `TestConfirmationCoversChildrenOfMissedSplit` shows it.
