# LOSS-19: expired values made a valid transaction invalid

**Found by** the model testers `history` and `guards` (`history/expired-values-refuse-transaction.sh`, `guards/expired-values-make-txn-invalid.sh`).

**How it showed.** A transaction on nine expired records of 1 MiB was refused as invalid, until a sweep removed them.

**Cause.** The fetch added up the stored values and decided that they passed 8 MiB. But only the evaluation knows which rows are present: log time advances with its entry, and the overlay may have replaced them. So acknowledged deletions that were not yet applied had the same effect.

**Fix.** Past the limit, the fetch drops the values that expire first, and notes their sizes. The evaluation refuses the transaction only if the present values pass the limit. If it lacks a value although they do not, which takes an unapplied write, it gives a transient refusal that is not stored, and the retry fetches again.

**Rejected.** Ignoring the rows that have expired at the snapshot's log time, as the report suggested. An idle shard's log time is old, so that helps only after a read has advanced it, as the scripts' scans do.

**Cost.** A transaction on large expiring values reads all of them, though it holds at most 9 MiB.

**Tests.** `TestOnlyPresentValuesCountAgainstOperandLimit` and `TestUnappliedDeletionsDoNotMakeTransactionInvalid` in `internal/shard/kv`.
