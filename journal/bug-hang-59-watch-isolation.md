# One watch delayed the others (HANG-59, HANG-60)

Found by the model testers `watch` and `leads`. Fixed by a model.

## Cause

A node had one start feed and one catch-up feed for each shard. Each had one query in flight, its subscriptions took turns, and every new watch passed through both.
So any wait or failed search was everyone's. Across shards there was no bound at all, and a reply after 2.4 s was dropped and asked for again.

## Fix

| Rule | Replaces |
|---|---|
| Each range starts in a feed of its own, and its watchers share one page, up to 4 MiB of copies for each reply and half of the pool | a queue for each shard, and a sort for each watcher |
| A start that is current joins the following feed directly | a turn in the catch-up feed |
| A catch-up feed has four pollers: the oldest position, the newest, each in turn, and those whose search has failed | turns |
| A catch-up asks only for the ranges that its reply can reach | the union of all |
| The retry delay is the subscription's. A removed node counts as absent, and a silent one is skipped until it answers a probe | a pause of the feed, and a timeout for each position |
| Pages and backlogs reserve their size in 4 MiB for each node, in which watchers take turns | nothing |
| One shard's starts take at most half of that, because a stalled replica holds each for 1.2 s | nothing |
| A late reply is applied, and doubles the timeout | dropping it |
| After a failure, the followers of a split shard move to its children's feeds | waiting for one child |

Oldest first alone shares the reads best, but a recent cursor then waits for the whole sweep, and those between get no response. Turns alone never merge positions, which was the bug.

A first version probed a silent node with the real query. On a slow link the probes' replies filled it again, which `TestReplyThatOutlastsTimeoutIsApplied` showed. A probe now has no answer but its ID.

## Measured

The finders' scripts ran on four cores of a shared machine, with the first version and then with the last; the first case ran only with the first. "Before" is the finder's figure.

| Case | Before | After |
|---|---|---|
| A new watch beside 1,000 old cursors | 11 to 52 s | under 0.5 s, and all were refused |
| A new watch beside 200 that resume at 60,000 puts/s | up to 38 s behind | 100 ms, twice |
| Another shard's events beside 10,000 starts | 3.4 and 4.0 s late | 304 and 117 ms, no more than its writes |
| A start beside 100 locked sections | 25 s to over 40 s | 11 and 141 ms |
| 128 shards over 100 Mbit/s | never done, and gets failed | 14 s and 167 MB; gets up to 609 and 477 ms, none failed |

Tests: `internal/node/watch/hub_test.go`, `TestStartsThatWaitForLockDelayNoOtherWatch` and `TestUnservableCursorsAreRefusedAndDelayNoOtherWatch`.
