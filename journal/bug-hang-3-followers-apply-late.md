# HANG-3: followers that applied more slowly than the leader fell behind without bound

**Found by** the model tester `pause`, with `pause/followers-never-catch-up.sh`. With disks of 30, 10 and 10 MiB/s, a link split still ran after 60 s, and the leader's crash then stopped writes for 61 s.

**Cause.** A node writes its log before it flushes, so it acknowledges entries that it cannot apply. The leader was paced only by its own store. An election compares only logs, so a lone lagging follower could also win, and then applied its whole backlog before its first write.

**Fix.** The leader estimates a rate for each follower from the storage pressure and the applied index that its responses already carry, and proposes at the best rate that a majority sustains. A lagging follower's rate is half of what it applies. A new leader that is still applying after a second hands over to a voter that is current. No format or protocol changed.

**Tests.** `TestLeaderIsPacedByWhatMajorityApplies`, and the variant of `TestShardServesWhileMajorityNeedsFollowerThatAppliesLate` in which that follower wins the election, fail without the fix.

| Leader's and followers' disks, MiB/s; one run each | The split took | Outage after the crash |
|---|---|---|
| 30, 10 | under 1 s | 3 s |
| 100, 5 | under 1 s | 3 s |
| 20, 10, with 1 GiB of memory | under 1 s | 2 s |

**Cost.** The script's shard applies about 1,300 of the 2,000 writes/s offered, which is what the followers' disks sustain. While a shard needs a follower that already has a backlog, it gets less: about 800/s in the control of HANG-4's script, which had no failed write before.

**Rejected on paper.** Taking the majority's pressure as the leader's own stops all writes when a crash leaves only the lagging follower, whose pressure stays above 1 until its backlog has ended. A follower that refuses entries causes the same outage. A floor in bytes per second grows with the number of shards, so the one that remains is only 16 KiB/s.

**Limit.** One slow follower of two slows no write, so only its disk bounds its log.
