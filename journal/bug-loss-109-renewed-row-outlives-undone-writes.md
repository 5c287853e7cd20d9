# LOSS-109: the row of an undone range delete could outlive the record of the restore

A model reviewer found it by reading, and a model fixed it.

**Cause.** Each replay of a range delete renews its row. After a split, the shard that rejects the replay can be another one, whose record of undone writes expired after 20 minutes. Once a later restore or a backup had dropped that, the retry reported *applied*.

**First fix.** A shard that rejects the check of a replay renews its record, at most once a minute. Not renewing the row was rejected, because its shard cannot know the answer, and the renewal keeps a part from being deleted twice.

**Test.** A test of that renewal failed without it.

**A regression**, which a model reviewer found on real processes. The first fix renewed only the retried keys, so each retry added two entries, and each change copies the list. After 30,000 rejected retries, a split took 11 to 12 s, and a put to another prefix 7.2 s. The shard now renews each overlapping entry whole, so a retry keeps the record of the other keys longer too. In the reviewer's script the split then took 54 ms, and the slowest put 40 ms. `TestRejectedReplaysDoNotFragmentUndoneWrites` failed without it.

**What that left.** Replays whose checks did not reach the shard renewed only the row. If that lasted until the entry expired, a restore or a backup dropped it, and the retry reported *applied*.

## The second fix

A model replaced the renewal with a rule that needs no message to arrive: **a key that has had an entry always keeps one.**

- An expired entry is not dropped. Each run of expired entries is joined into one that keeps only their highest version, so a shard has at most one more of those than of unexpired ones after each restore.
- A renewed row stores the time of its first write. For a write older than 19 minutes, an entry may have been joined or replaced, so the check rejects every version up to the entry's last. Younger writes are checked exactly, as before.
- A backup has no expired entries. So a restore loads a missing result for a renewed row that is older than 19 minutes by then. The shard does that, and so does the command, for a target of v0.5.0.

| Option | Result |
|---|---|
| Reject every replay after 20 minutes | Not built. A range delete could not be finished after a long outage, even in a cluster that never had a restore |
| Renew the row only after its check | Not built. The row would expire in an outage, and its part be deleted twice |
| Keep expired entries in backups | Not built. Every later backup would need the search for entries, which the command of v0.5.0 lacks |
| The backup omits each row that expires over 20 minutes after its first write | Built, and undone. One immediate repeat renews a later part that far, and `TestRangeDeleteThroughEachInterface` failed |

`written_by_micros` was a fixed-width field, which the check of a stored row's fields cannot name. It is now a varint; no release has it.

**Tests.** `TestRenewedRangeDeleteStaysUndoneAfterEntryExpires` and `TestRestoredShardLacksResultOfRangeDeleteThatOutlivesEntries` failed without it. The first replaces the test of the renewal, and checks the answers instead of the expiry. `TestRenewedRangeDeleteIsNotUndoneByEarlierRestore` and `TestExpiredUndoneWritesAreJoined` bound the cost.

**On real processes,** five nodes ran with `IdempotencyWindow` patched to 1 minute. The restored shard lost its majority for 3.5 minutes of retries, and then had another prefix restored. The code before this fix replayed the delete as applied while its record existed; with the fix, the retry failed because a restore may have undone it. Each ran once. Two earlier pairs of runs with unpatched programs proved nothing, because their second restore also lay within the deleted range.

**Cost.** A range delete that is repeated for over 19 minutes is rejected after a later restore of its keys, even if the backup had the deletion, and after restores on both sides of its keys. So it is by a cluster that is restored from a backup at that age.
