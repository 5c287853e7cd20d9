# CRASH-1: conflicts on one large record exhaust every replica

**Found by** the model testers `guards` and `clients`: `guards/conflicts-fill-retry-table.sh`, `clients/large-conflicts-exceed-memory-limit.sh`. 600 clients sent one put-if-absent each for a record of 1 MiB. Nodes with 512 MiB reached over 1 GiB, and passed their limit again at each restart.

**Cause.** The conflict of a write in doubt was logged and stored with its whole value. The limit on the table exempted every session below 4 KiB, and every write that acknowledged one result, whatever the size of the new one. A flush and a start copied the table several times.

**Fix.**
- A conflict above 512 bytes keeps its value only while the table is within a quarter of its limit and 8 MiB. Otherwise it keeps the key, the version and the expiry. A retry takes the value from the record that it fetched, if that has the same version, or from the idempotency row. If neither has it, the answer is *unknown*. The result stays until its deadline, so the write never applies.
- The stored form is an *unknown* response, so an earlier release replays that, and never a conflict with an empty value. No format changed.
- The 8 MiB rule also holds when an entry is applied or a generation is decoded, which bounds what 729ebc2 left in a log or a store. Replicas may so differ in which values they keep, but not in which writes are decided.
- The exemptions end when the node's tables exceed their pool by half. Then only a write that acknowledges at least as many bytes as it can add is exempt.

**Tests.** `TestConflictsOnLargeRecordStayWithinRetryLimit`, `TestLargeConflictsOfEarlierReleaseAreBoundedAndKept`, `TestNoClientIsExemptFromRetryPool`. The scripts now peak at 165 to 203 MiB, and every caller gets its conflict. On directories on which 729ebc2 passed its limit at the start, nodes peak at 252 to 332 MiB and have all 700 records.

**Cost.** A caller hears *unknown* instead of *conflict* if the response was lost, the table had no room for the value, and the record changed before the retry.

**Rejected, not built.** Refusing a write whose conflict does not fit: four conflicts of 1 MiB would end all others as *unknown*. Storing each value once for all clients: no watermark could free it, so a compare-and-set loop on a large record would fill the table.
