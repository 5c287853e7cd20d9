# HANG-21: an old copy of a disk committed its divergent entries

**Found by** the model tester `core`, with `core/old-copy-commits-divergent-entries.sh`.

**Symptom.** A leader was killed with uncommitted writes, a copy of its directory ran elsewhere and caught up, and then the original started again. It never caught up, and the leader started thousands of terms for it. By reading, it also applied the uncommitted entries.

**Cause.** The original's machine confirms its disk, so it runs without recovery until a peer reports the newer epoch. A heartbeat arrived first. Its commit index is bounded by what the follower has acknowledged, so etcd raft takes it without comparing terms, but here the copy had acknowledged it. The replica noticed that only if its log was shorter.

**Fix.** A follower takes a heartbeat's commit index only if its log ends in the heartbeat's term. Such a log is a prefix of the leader's. Any other follower learns the commit index from the appends that it needs anyway, which raft checks. The rule does not depend on any detection of an old disk.

**Tests.** `TestOldCopyDoesNotCommitItsDivergentEntries` fails without the fix.

**Cost.** A follower that is catching up on entries of earlier terms learns of their commit with its next append instead of the next heartbeat.
