# Starts in shards with full disks delayed the watches of healthy ones (HANG-75)

Found and fixed by a model that reviewed the fix of HANG-60, which had caused it.

A replica that cannot log a lease holds each start for 1.2 s. Each start reserves a page of its node's budget of reads, and one shard may take half of that, so two took all.
Beside three such shards with ten seat maps each, a watch of 20 MB of a healthy shard took 2.1, 2.3 and 3.3 s to start. On v0.5.0 it took 0.1 s.
Shards without a majority did not show it, because their replicas refuse at once.

Once a replica has held and refused a start, that shard's starts reserve nothing until one is served. Their slots still bound them to four.
A timeout does not count, since it may mean a full link. The same watch then took 72 to 121 ms in three runs. Other reads can still wait for the first 1.2 s of a stall.

`TestStartsInSeveralStalledShardsDelayNoOtherShard` fails without the fix.
