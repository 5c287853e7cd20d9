# LOAD-19: an earlier release replays a conflict as a failure that is retried

**Found by** the model tester `upgrades`: `upgrades/old-leader-replays-conflict-as-unavailable.sh`. After a failover from an upgraded node to one of an earlier release, conflicted writes retried for their whole timeout, and ended as *unknown*.

**Cause.** Since the fix of [LOAD-16](bug-load-16-conflicts-saturate-log.md), most conflicts of a busy shard are stored without their value, as *unknown* with `REASON_UNAVAILABLE`. An earlier release replays that unchanged, and clients retry that reason.

**Fix.**
- The stored failure has `REASON_INVALID` and `conflict_value_lost`. Both earlier releases pass the field on, so the Go client takes a new sequence.
- An earlier client cannot do that. So ping replies say whether a node can restore values. While a member's does not, the leader logs conflicts of up to 512 bytes whole, and larger ones at up to 4 MiB/s unless its disk is contended.

**Tests.** `TestConflictWithoutValueEndsRetriesAtEarlierRelease`, `TestConflictsKeepValuesForEarlierRelease`, `TestReplyWithoutConflictFlagShowsEarlierRelease`. The script passes with either release, also with the client of 729ebc2.

**Cost.** More log during an upgrade. Beyond those limits, or without room in the table, an earlier client under an earlier leader still hears *unknown*, but at once: 31 writes at one kill, with 5,000 conflicts a second on values of 4,000 bytes. Logging all of those would bring LOAD-16 back.
