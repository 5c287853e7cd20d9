# HANG-86: a leader whose disk reads hung or were slow kept leading

**Found by** a model tester, with a FUSE file system that delays reads. A model wrote the fix.

**How it showed.** The leader's reads hung, or took 100 or 500 ms, beside two healthy followers. Gets failed as "shard is overloaded" for as long as the fault lasted, and `cluster status --check` exited with 0. [HANG-66](bug-hang-66-stuck-replica-holds-requests.md) had seen the gap in the simulation.

**Cause.** The stall detector saw only the fetches of writes, and any applied entry reset it. The verdict on slow nodes measured syncs, cores and links, but no reads.

**Rejected on paper.**

- *Read jobs in the stall detector.* Reads of 100 ms make progress, and three hung disks would pass the leadership around every second.
- *The times of the requests' reads.* Followers have none. Sixteen tasks on a disk of 160 reads/s see the same latency and the same throughput as on one that takes 100 ms for any read. Only the second is helped by a handover.

**Fix.** `diskio.readProber` times a direct read of one block while requests read the disk, and all nodes do so while one reports 20 ms or more. A node whose probe is three times and 40 ms slower than a voter's suspends the reads of its requests, until a probe is fast or three were slow. Only that isolated result makes it slow. The existing verdict then supplies the handover, the status and the recovery. A disk that finishes no read for 0.8 s also makes its leaders with pending reads report `fetch`, which by itself hands nothing over.

A follower with slow reads accepts no more, and its gateway ends those that it holds as *unavailable*, with the mechanism of HANG-66.

The reason in the status kept its first duration, such as "a sync of its log takes 843ms" for a frozen disk. After 5 s it now says that the sync has hung.

**Result.** Three processes on FUSE, 1,000 gets/s and 100 puts/s, 22 s of the fault, one run each:

| Reads | Before | After |
|---|---|---|
| The leader's hang | no get succeeds | handover after 1.2 s; no failure |
| The leader's take 100 ms | 3,555 gets fail | 1.1 s; no failure |
| The leader's take 500 ms | no get succeeds, in the tester's run | 2.2 s; no failure |
| Each disk serves 200 a second, one at a time | 4,037 gets in 20 s | 4,060; no handover |
| All take 100 ms | not run | no handover |
| All hang | not run | no handover; `--check` fails, and names the cause |

**Tests.** `TestLeaderWithSlowReadsHandsOverOnceAndRecovers`, `TestEvenlySlowReadsCauseNoHandover`, `TestShardWhoseReadsHangEverywhereNamesItsCause`, `TestFollowerWithHungReadsReturnsThem`, `TestOnlyReadsThatAreSlowInIsolationAndOnOneNodeCauseTransfer`, `TestSlowReasonSaysThatSyncHasHung`, and internal/platform/diskio/read_prober_test.go.

**Cost.** Up to four reads of a block each second on a node that reads its disk, three atomic loads for each read that may miss the page cache, an atomic store and swap for each follower read, and one number in the health sample.

**Limits.** The probe reads one file. A fault that spares it, such as one bad sector or a drive whose cache still answers, is not found. Only Linux bypasses the page cache. A hung disk starts no repair, because its node still reports. SIGTERM hands over, but the process had not exited 60 s later, as closing a store waits for its reads.
