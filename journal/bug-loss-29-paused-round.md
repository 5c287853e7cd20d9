# LOSS-29: a leader that had been paused sold an expired hold

**Found by** the model tester `outcomes`. The leader was paused for 1.6 s while the replies to its pings were on their way. A purchase that began afterwards applied, over 1 s after the hold's expiry.

**Cause.** The replies waited in the socket, so their round's early bound was 1.6 s behind. It became the shard's time for up to a second, for reads too, although a new round would have taken a millisecond.

**Fix.** A wide result whose majority answered after 0.6 s does not become the only bounds, unless a round that began after it is late too. Known bounds were never affected, because results are intersected.

**Rejected.** Pinging for every request while the bounds are wide: it doubles the latency of links that are already congested. Detecting the pause by missed timers: it misses a network that holds the replies back.

**Cost.** On links with round trips over 0.6 s, an idle shard's first request takes one more.

**Test.** `TestRepliesThatWaitedForAPausedNodeDoNotDelayExpiry` in `internal/shard/peers`.
