# HANG-65: every write of a watched partition waited for an unavailable home

**Found by** a model's review of [watch-commit-order.md](watch-commit-order.md). Another model fixed it.

**Cause.** A write must be reported after every transaction that had committed when it was sent, and only the home knows whether an intent has. The log was the order of the events, so the write itself waited. Any reader who opened a watch thus spread one shard's outage to whole partitions of others.

## Options

| Option | Result |
|---|---|
| The feed holds events back, and reads ahead in the log | Not built. A split puts the write and the release in different logs, and a cursor would need two indexes |
| The write passes, and the partition's watches end as too old | Not built. A counter that follows expiries would lose them |
| Nothing is readable before the watched parts are released | Not built. It locks the home; see [LOSS-85](bug-loss-85-serial-order.md) |
| The release writes the passed records again, in order | Not built. If the lease had ended meanwhile, it would overwrite later writes |
| **The events wait in replicated state, and the release logs them** | Built. Cursors, the hub, splits and merges need nothing, and no stored record depends on it |

## The fix

- A prepare in a watched partition sets the [commit deadline](bug-hang-76-exact-reservations.md#from-12-s-to-15-s) of 1 s. From 1.5 s on, the intent is *settled*: its transaction has its position in the serial order, or never will. So reporting it before a later write is right whatever the home has decided. Without the deadline, that would have widened LOSS-85 to plain writes.
- A write passes only after a query has gone unanswered for 0.7 s. An abandoned intent with a healthy home still delays no event.
- Its effects are marked as only for the store, and the table keeps its events, with those of all later writes of the partition. These pass settled intents without a query.
- The release of the last settled intent logs all events as effects that only a watch sees. Each release moves before the first write that passed its intent.
- Reserved increments can thereby change positions. Their events get the sums of the reported order, and each position keeps its version. No request can have read the counter between them, and the last has the stored record. A first design rewrote the kept events at each release, which logs the whole list once for each stuck attempt. A second let no write pass a reservation, which would have left out general admission.

## What still waits

A partition keeps 2 MiB of events and intents, so that one entry can report them. That is about 20,000 small writes: minutes for a section, but seconds for a hot counter. Then its writes wait as for a lock, as loads and range deletes always do. An intent without a deadline, after late commits, settles after 12 s. A watch does not start in the partition, as no read of the locked keys does.

**Tests.** `TestWatchedPartitionServesWhileHomeIsUnavailable`, `TestWatchStartWaitsForPostponedEvents`, `TestPostponedEventsComeOnceAndInOrder`, `TestWritesWaitOnceTheirPartitionHasNoRoomForEvents` and `TestWatchOrdersTransactionsThroughOutagesOfHomes`. The last passed 30 seeds, which reported postponed events 77 times.

**Real processes.** Six nodes ran 250 checkouts a second on 20 watched sections, and 8 on a watched counter, while the home of some lost its majority for 16 s. Once each, on a shared machine: before, 719 checkouts of the healthy home failed. After, none did, and the slowest took 149 ms. The watch had each stored seat once, and the counter's events rose by one.

**Since then,** a hot counter [takes no reservation](home-of-a-counter.md), so the renumbering of its events is gone. No write passes a reservation that is left from cluster version 3.

**Cost.** A watched transaction runs twice if its commit comes over 1 s after its prepare. A postponed event is logged three times.
