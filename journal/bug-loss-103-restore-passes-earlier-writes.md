# LOSS-103: a watch reported a restored record before earlier writes of its partition

**Found by** a tester (a model), as a lead by reading. Another model reproduced it in the simulation, and fixed it.

**How it showed.** A forced restore of a prefix that ends inside a partition leaves that partition's other keys writable. A transaction on one of those was acknowledged after the restore's clear, and its event came after those of the restore's load.

**Cause.** The order of a watched partition covered a `Load` and the clear, but not a restore's own kind of load. That passed committed intents, and postponed events.

**Fix.** The fetch and the order take the records of both kinds from one function. A restore's load now waits as any load does.

**Test.** `TestRestoredRecordFollowsEarlierWritesOfItsPartition`, which fails without the fix. It has not been run on real processes.

**Cost.** A restore into a watched range looks up each key first, as an import does.
