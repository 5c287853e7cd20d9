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

**What remains.** Each child still writes the inherited results to its own store, until they expire: 940 MiB for 64 children in the `pause` script. A result does not name its key, so a child cannot drop its siblings'. That, or one file for all children, needs a new cluster version. `TestKnownBugChildStoresItsSiblingsRetryResults` shows it.
