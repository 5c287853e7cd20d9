# During an upgrade, a v0.5.0 node started no watch among overlapping locks (HANG-73)

Found and fixed by a model that reviewed the fix of LOSS-57, which had caused it.

A replica refuses a start once a lock in its range is 20 ms old, and the retry names the same locks. A v0.5.0 node does not return that barrier, so each of its retries met new locks.
With three upgraded replicas, syncs of 15 ms and eight buyers, a Go client's watch through the fourth node began after 5.1 s in both runs, which is when the client leaves a node. Through an upgraded node it took 0.1 s.

A start now always carries a barrier, at first an empty one. A replica holds a start without one until the query's timeout of 1.2 s.
Such a node has one queue for a shard's starts, so a stuck lock delays its other starts there until it is upgraded.

`TestWatchStartsAmongOverlappingLocks/through_v0.5.0` fails without the fix.
