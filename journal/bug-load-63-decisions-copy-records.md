# LOAD-63: each decision copies the records of its gets (open)

**Found by** a model's review of [the counter as the home](home-of-a-counter.md), of which it is a cost, on real processes.

**How it showed.** 2,000 checkouts a second each got one shared record of 32 KiB, on disks of 40 MB/s. 47% were rejected, at a p99 of 4.4 s. Before that design none was, at 15 ms. With gets of 900 KB, the decisions in flight at the death of a first shard filled their half of the home's table in two runs of three.

**Cause.** Any node must be able to release the first partition, which stores the result. So the decision holds every record, although the retry table stores a shared one once.

**Left to try.** Let a decision refer to the home's shared value. That must then outlast the decision, and a backup must resolve it.

**Test.** `TestKnownBugEachDecisionCopiesRecordsOfGets`.
