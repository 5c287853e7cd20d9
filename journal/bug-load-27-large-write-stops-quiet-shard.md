# LOAD-27: one large put stopped the small writes of a quiet shard

**Found by** the model tester `captures`, with `captures/large-put-stops-quiet-shard.sh`. Beside 63 shards that saturated a log of 5 MiB/s, one put of 1 MB stopped a quiet shard's small writes for 9 to 28 s. It was a regression of [LOAD-1's fix](bug-load-1-children-flood-log.md).

| Cause | Fix |
|---|---|
| A shard was one waiter in the fair queue, due by the size of its first write | Its small and large writes are separate waiters, which are charged separately |
| A write of 1 MB was first only after every busy leader had written 1 MB | A large write that is within its shard's share, and has been overtaken, is promoted to 16 KiB after the virtual time. It is charged in full, and promotions take at most half of the bytes |
| A waiting shard with 128 KiB of fetched writes fetched no more | Small writes are fetched beside large ones that wait |
| The large write's wait counted as execution time, by which small writes are refused (found by reading) | It no longer counts |
| A small request that logs a large row, such as a change of its TTL, delayed the next small one as long (found by reading) | The excess is charged to the large writes, unless they have used their share |
| Expired fetches of both classes returned to the queue of the first (found by reading) | Each write returns to its own |

**Tests.** `TestLargeWriteDoesNotStopSmallWritesOfQuietShard` and the three tests of `writepipeline/write_classes_test.go` fail without the fix. `TestRequeueReturnsEachWriteToItsClass` covers the last row.

In the script, the slowest hold took 0.48 s and the put 1.3 s. Without the fix, the slowest hold took 8.8 s. `pause/split-floods-saturated-log.sh` ran once for each row, with both builds at the same time on four busy cores:

| Value | Longest gap in the hot range before, after; s | Slowest write of the quiet shard before, after; s |
|---|---|---|
| 4 KB | 0.23, 0.24 | 0.68, 0.57 |
| 100 KB | 0.28, 0.37 | 0.63, 0.55 |
| 500 KB | 0.39, 0.38 | 0.83, 0.72 |
| 1 MB | 0.71, 0.64 | 0.93, 0.92 |

**Cost.** A shard that is busy with both classes gets two shares. A small write that precedes a large one no longer shares its entry; the effect on throughput was not measured.

**A limit.** Shares are still equal. After 1 MB, a shard's next write of 16 KiB or more waits until each busy leader has written as much, and is refused if it expires first. A small request that logged a large row within that time stopped the small writes as long: [LOAD-30](bug-load-30-small-request-logs-large-value.md).
