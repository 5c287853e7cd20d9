# A repair yields to requests

Written by a model.

## Problem

On the fleet, the repair of a zone took other shards' p99 from 0.35 to 1.6 s (SURGE-8). A later run had 16 snapshots at once, with 55 MB/s into and out of each node. They doubled a write's waits for the time and for replication, from 38 to 70 ms.

[The pace](file-snapshots.md#pace) could not prevent that. It starts each snapshot at 128 MiB/s and never falls below 64, and those ran at 10 to 55. It also compares waits with those before the first snapshot, and so cannot tell harmless ones from those that fail requests.

## Options

| Option | Verdict |
|---|---|
| Fewer repairs at once | Exists: a machine without headroom has one. It bounds no rate |
| A lower floor for every paced snapshot | Rejected. Relief is paced too, and runs exactly where requests are slow |
| A rate that each snapshot finds | Rejected. One of 256 MiB is over before it has found it |
| Yield whenever a node is saturated | Rejected. After a zone's loss the fleet's nodes often are, while requests are fine |
| **One rate for each node, which follows its requests, for moves that placement marks** | Kept |

## The rule

A node's requests are at risk if they wait 50 ms for cores, disk and network together, or 8 ms while 1% of those that it leads take over 250 ms. The first covers a node that only follows. The 8 ms exclude requests that are slow for another reason, such as a lock. Imports and scans do not count. Each 250 ms at risk halves the rate, and each other adds 15%. The thresholds were not tuned.

**A repair must still end.** The rate of one snapshot stays at 4 MiB/s, or its size in a minute. A learner that needs more log than its snapshot holds gets another snapshot, so placement marks only a shard that is written at under a quarter of that rate. That also exempts a sale's children, whose new voter adds capacity. A second snapshot never yields, nor does the system shard's. Relief and the repairs of hot shards ignore the slots of those that do, or they would wait for up to a minute.

## Results

| Set-up | Before | After |
|---|---|---|
| The fleet: runs in which requests failed after the zone's loss | 2 of 2 | 0 of 2 |
| The fleet: a repair's median; 90%, s | 256 MiB: 8.3, 7.4; 12.9, 10.8 | 128 MiB: 7.8, 9.1; 17.6, 16.3 |

The fleet's rows compare dfe8f7e1 with 105f3bd8, which also has the changes to credits and to the choice of leaders, and ran on noisier hosts. So they do not show what this change gains by itself.

**The cost:** on those machines, shards had two replicas for about twice as long for each byte. If requests stay at risk, each of a node's repairs takes up to a minute.

## Removed

1bc787fe removed all of this: the rate, the mark, and the slots that other moves ignored. On noisy hosts, [12 to 38 of 134 shards](where-the-time-goes.md#at-502bc85e) had been whole 80 s after a zone's loss.

**Why it yielded so much.** A build that logged each node's rate ran twice on the fleet. 6 and 12 of the 16 survivors had limited it *before the first repair began*, and 11 and 13 did during the repair, mostly to 4 to 8 MiB/s.

1. The rule asked whether requests were slow, never whether a copy made them so. With a zone down, healthy nodes wait 15 to 30 ms, and their p99 is about 250 ms.
2. A leader's requests are also slow when its only follower is. That node so slowed the copies that would have given it a second one.
3. Halving against growth by 15% keeps the rate at its floor once a sixth of the samples are at risk, at either end. A machine without headroom has one slot, which such a copy then holds for up to a minute.

**Why it was not repaired.** The node that is really short is a starved one, and placement already makes it neither source nor target. On the others, the pace and the slots follow the delay that copies add.

[The runs](fleet.md#a-zones-repair-with-and-without-yielding) had 45 and 60 shards whole after 80 s with the rule, 78 with only its removal, and 61 to 116 with the later changes. Other shards' p99 in the repair did not differ in the median second. Its worst second was 2.3 and 2.5 s with the rule, 2.8 s after its removal, and 1.1 to 5.5 s with the later changes. **So the rule may have lowered that tail;** these runs cannot tell it from the hosts.
