# An audit of deferred cuts and of placement's inputs

A model that wrote none of the code tested c6abbd4c. It found no loss, wrong answer or panic.

## Faults just after a cutover

Three one-core nodes on tmpfs held one shard of 1.2 GiB. `bench onsale --no-split --connections 3000` offered 100,000 writes/s (150,000 in the first run), more than they served, and the shard split by itself. The fault came within 0.1 s of the cutover's proposal. A killed node restarted after 2 s, and a pause lasted 3 s. "Both" killed the leader as the follower restarted, so it briefly left no majority. Each row is one run, and none had a violation.

| Fault | Leader's cut | Longest write pause |
|---|---|---|
| follower killed | deferred | 762 ms |
| follower paused | not deferred | 1,584 ms |
| leader killed | not deferred | 262 ms |
| leader paused | not deferred | 1,523 ms |
| both killed | not deferred | 3,448 ms |
| follower paused | forced to defer | 490 ms |
| leader killed | forced to defer | 1,270 ms |
| both killed | forced to defer | 1,141 ms |

Only one of the first five runs cut over with two ready replicas, which is the sign of a deferral. Why the others did not was not traced. The last three used a build without the conditions on size and utilization. Not run: a paused leader with a deferred cut, and wrong clocks.

By reading, an inherited confirmation is safe. Its round began after the request arrived, it is used only with the same voters, and it only raises the base of a TTL. Conditions use the bounds of the voter set, which parent and child share, and no entry is proposed while those are unknown.

## Arbitrary clusters for placement

`TestDecideAcceptsArbitraryClusters` gives `Controller.Decide` 100 rounds of random reports, with actions that complete, hang or fail. 42,000 cases found no panic; 500 cover 93% of the package's statements. With b0ffeb55 reverted, it panicked within 13 cases in each of three runs.
