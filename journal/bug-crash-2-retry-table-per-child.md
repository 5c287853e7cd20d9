# CRASH-2: a split multiplies the retry table by the number of children

**Found by** the model testers `split`, `pause` and `guards`: `split/retry-table-memory.sh`, `pause/split-multiplies-retry-table.sh`, `guards/restart-copies-retry-table.sh`. After a split into 64, all nodes passed their memory limit, and again at each start.

**Causes and fixes.**

| Copy for each child | Fix |
|---|---|
| A store kept its durable state row in memory | It keeps the mark, and reads the row on demand |
| A seal held its encoded state until the flush, and stores flush and open in parallel | The flush encodes the shared part. One task of a node at a time reads or writes a state row of 1 MiB or more |
| A start or a snapshot decoded the table | Generations are interned by the SHA-256 of their encoding. Their bounds show in the order of the results, so stores of 729ebc2 share too. A separator, which earlier releases read as an empty session, makes the bounds exact |
| A client's first write copied its whole session | The new session holds only new results, and a lookup continues in the shared generations |
| The pool was charged for each decoded table | It counts a shared generation once |
| An idle child kept expired results in its store | It flushes once half of them have gone, and replaced state rows count as garbage |

**Tests.** `TestDecodedChildrenShareInheritedResults`, `TestChildDoesNotCopyInheritedSession`, `TestStoresDoNotRetainDurableState`, `TestReplacedStateIsReclaimedWithoutFurtherWrites`, `TestIdleChildDropsExpiredRetryResultsFromItsStore`.

| Script, with its limit | Reported peak at the split, at a restart | Now |
|---|---|---|
| `split`, 512 MiB | 752, 997 MiB | 315, 163 MiB |
| `pause`, 1 GiB | 1,171, 1,770 MiB | 526, 256 MiB |
| `guards`, 1 GiB | 603, 1,565 MiB | 346, 255 MiB |

On directories on which 729ebc2 passed 1 GiB at the start, nodes peak at 263 MiB and have all 8,000 records. Their stores shrink to 2 MiB within 50 s.

**Cost.** Flushes with large states take turns. An idle shard flushes once more after a burst.

## The copies on disk

Each child writes the inherited results to its own store, until they expire: 940 MiB for 64 children and 500,000 results. On three disks of 900 MiB, that split made the cluster refuse writes for about a minute.

**Fix.** The split's space check counts one table for each child, at its size in memory. The leader checks before it begins. Every replica checks again with each report, because its disk differs and the table can grow, and drops its staging if the copies do not fit. The split therefore commits only if a majority has the space. The same split is now refused, writes continue, and a repeat 36 s later succeeds. `TestLeaderRefusesSplitWhoseRetryResultsDoNotFit` and `TestSplitAbortsIfRetryResultsDoNotFitOnAMajority` fail without it.

**Cost.** The estimate was 1,713 MiB for those 940, so some splits that would fit are refused, including automatic ones. Each further flush of a child adds another copy until a compaction, which that margin covers in part.

**Attempts to remove the copies.** These were prototypes outside the node, with a generated table of the same shape, which takes 936 MiB for 64 children.

| Attempt | Disk | Why it was rejected |
|---|---|---|
| A child omits the results that are known to be a sibling's | 817 MiB | Neither a result nor its log entry names the key. Only a row that still has the result's version does, which is 64,000 of 500,000 here. The children's generations then differ, so decoding them took 758 MiB of memory instead of 12, which is the original bug |
| One hard-linked table holds the results as a Pebble merge operand of the state row. The default merger concatenates, so the format is unchanged | 16 MiB; 953 MiB after one compaction | A compaction gives each child its own copy again. Pebble also refuses to ingest both parts of one key at once, so a crash between them would leave a valid state without results |
| Snappy for the state table | 335 MiB | It still grows with the children, and a compaction on an idle disk writes it uncompressed |

A shared file outside the state row was not built: after a rollback, 729ebc2 would either miss those results and apply a retry twice, or have to refuse to start. It needs a new cluster version.

## Gaps in the space check

These were found by reading the code.

| Gap | Fix | Test |
|---|---|---|
| Concurrent splits each counted the same free space | A split reserves what it has yet to write, until its children have flushed. Each check adds the node's other reservations | `TestSplitCountsRetryResultsOfUnflushedChildren` |
| Only the leader counted a `copy` cut, and only at the start | Every replica reserves the rest of its copy | `TestSplitCountsUnwrittenCopyOfAnotherSplit` |
| The leader checked space and open files for the requested children, but an automatic split may choose up to 64 | If the chosen number does not fit, it chooses again without extra children | `TestAutomaticSplitAddsChildrenOnlyIfTheyFit` |
| A replica that dropped its staging for a full disk or the buffer's cap still reported it as ready once, which could commit the split | It reports the drop | `TestFullFollowerDoesNotReportItsDroppedStagingAsReady` |

On three real nodes with disks of 1,250 MiB, three concurrent splits into 64, with 160,000 results each, left a majority with 264 MiB. Now one completes, two are refused or abort, and 858 MiB stay free, in both of two runs.

**Cost.** More splits are refused on a short disk. Nodes may admit three or more concurrent splits in different orders, so that all abort.

## What remained before cluster version 4

The copies. Earlier releases do not check.

A minority cuts over even without the space: one disk of 900 MiB beside two larger ones was full for about 45 s, while probing writes applied. A replica cannot decline a committed cutover, so short of removing the copies it would need a veto before the commit. That was not built: one short disk would then block the split of a saturated shard, for as long as no other node can take the replica.

**A regression of the reservations.** A model tester aborted a copy split, and later split that shard by link. The old reservation counted
again until the next tick, which aborted another shard's copy in 4 of 4 runs. A reservation now names its split.
`TestSplitCountsUnwrittenCopyOfAnotherSplit` has that case.

## At cluster version 4

A model looked again, without building anything. A child could keep only its own results if each named its keys, but that adds a key to every result in memory and in the log, on the path of every write. A shared file must also pass through snapshots, merges, reinstatement and the scrub.

A later model built the shared file, as a table of the store, so that most of those paths needed no change.

**Fix.** Each shared generation of 8 KiB or more is a row of its own, named by its SHA-256, after the state row and alone in its table. That table overlaps no other, so no compaction rewrites it, which is what defeated the merge operand above. The state row lists its parts, and one ingestion adds both. The database joins them when it reads the state, so no reader changes. The first child to flush writes a part, and leaves a link in the parent's directory, which its siblings link in turn. Later flushes keep the part, and the first that no longer refers to it excises its table.

The replica only names byte strings that may occur in its state. The store finds them itself, so a wrong name costs space, but cannot change the state.

| Option | Why not |
|---|---|
| A directory of parts for the whole node | Deleting a part would need the references of closed stores and captures, and it would need its own checksums and scrub |
| Chunks chosen by content, with no help from the replica | Every large state would become many files at each flush, and each child would keep the chunks at its edges |
| A tombstone instead of the excision | It would widen a compaction of level 0 over the other parts, which would copy them |

With 64 children and 500,000 results, on three real nodes, in one run each:

| Build | A follower's stores, at their peak | Peak resident size of the three nodes |
|---|---|---|
| Before | 940 MiB | 495, 415 and 397 MiB |
| After | 18 MiB | 496, 418 and 438 MiB |

A split now needs space for one copy, so a minority loses no more than at any flush. After a kill of all nodes 2 s after the split, the stores took 33 MiB, and three children verified. The simulation's random, split, merge and crash tests also passed with parts from 32 bytes on.

**Tests.** `TestSplitLeavesTheReserveOfAMinority` was an expected failure. `TestSplitNeedsSpaceForOneCopyOfItsRetryResults`, `TestChildReplaysSharedRetryResultAfterPowerLoss` and `TestSharedStateIsWrittenOnceAndReachesEveryCopyOfItsStore` are new. The four tests of the check for one copy for each child now run at cluster version 3, where that still holds.

**Cost.** A flush hashes the shared results instead of writing them. Each part takes one file, and one more MANIFEST sync when it goes. An election or a restart also makes generations shared, so that applies then too.

**Limits.** Children that arrive by snapshot each get a copy, within the snapshot's own check of space. A parent writes its state whole while it splits, because its staging passes that table on alone. A crash between a flush and its excision keeps a part until the next flush. The links of a part have different names in siblings, so the estimate of the space that a store's deletion frees counts it.

## Regressions of the shared results

A model that reviewed the change found three, before any release. One is [LOSS-112](bug-loss-112-child-links-unsynced-state-part.md).

**A copy cut passed the reserve.** It creates each child with the parent's whole state, but the check counted one copy. With 140,000 results, 64 children and 763 MiB free, three real nodes each wrote about 315 MiB, and rejected another shard's puts. The check again counts a copy for each child of a copy cut, so that split is refused, and no put fails. Linking one state table into all children would admit it, and remains untried. `TestLeaderRefusesCopyCutWhoseRetryResultsDoNotFit` and `TestSplitWithSharedRetryResultsAbortsIfTheyDoNotFitOnAMajority` fail without the fix.

**The garbage sampler read the shared results.** Below 1 GiB free, each child checksummed that block once for each sample that fell into it, and discarded the row. `SampleRows` now skips the tables of the state, which `TestSampleRowsReadsNoStateTable` checks. In one run each, with 3,000 puts/s after a split into 64, the worst 2 s had 69% of that goodput before, and 94% after.

The reservations of unflushed children, and automatic splits, now have tests at cluster version 4 too.

## What remains

Children that arrive by snapshot each store a copy: the reviewer measured 69 MiB against 4 MiB. `TestKnownBugChildrenFromSnapshotsEachStoreRetryResults` shows it. A copy cut writes a copy for each child too.
