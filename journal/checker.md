# Checking every answer at 500,000 requests a second

## The problem

A benchmark figure counts only if the store gave right answers while reaching it. A ten-minute run at 500,000 writes/s makes 330 million requests. At even 50 bytes each the history is 16 GB, so it cannot be recorded and judged afterwards. The checker shares eight cores with the client, which leaves it a microsecond or two for each request. It must also be sound: one false alarm under overload, and nobody trusts the next true one.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Record the history and run porcupine | Memory, as above. Hot keys have long histories with unknown outcomes, which is where the search is exponential. |
| Check a sample of keys | A split that drops one run of its buffer loses a few rows among millions. |
| Allow one request in flight for each key | Simple, but no two holds would ever race, and no read would overlap a write. Those are the cases that matter. |
| Compare each answer with the highest version acknowledged before it began | Needs no search, but an absent key has no version. Holds, releases and expiry all turn on absence. |
| **Cut each key's history where nothing is in flight, and search each segment** | Chosen. |

## The design

Linearizability is local to a key, and a segment with no request in flight at either end can be judged alone, given the state before it. Most segments hold one request. A segment admits 32 requests; after that the generator draws another key until it has drained, so even the hottest key settles and the search stays small. At rest a key costs 16 bytes.

- Each value holds a stamp that is unique to its write, followed by bytes derived from the stamp and the key. So an answer names the write that it shows, and a damaged or misplaced value is recognized without a copy.
- An unknown put stays in the key's segment and is ignored until some answer shows its stamp. From then on it counts as applied before that answer. It is dropped when its version condition can no longer hold, or, for a hold, when a write that began after the longest possible deadline has applied.
- A TTL starts between the hold's request and its response, so expiry is an interval on the driver's monotonic clock. The store's own `expires_at` is not trusted.
- A conditional write that runs twice usually fails the second time, which hides the repetition. So a tenth of writes are increments, where it shows. They have their own rule, in constant space at any concurrency: results are distinct, above all earlier ones, and at most the number begun.
- New keys cost two bits each: 15 MB after ten minutes at 500,000 writes/s.
- Eight generators own disjoint sections, so checker state needs no lock. Eight is fixed, so that the skew does not depend on the machine.

## What went wrong

**A false alarm under overload.** At 250,000 writes/s on a starved machine, runs reported tens of `stale_read` and `lost_write` violations, all on seats (62 in one run). The suspects were the purge of expired rows and tombstones in the row cache, since only seats expire or are deleted. Both were innocent. The checker assumed that all valid orders of a segment end in the same state, because versions order the writes. That fails once a hold takes longer than its 5 s TTL: a concurrent read that finds the seat absent can precede the hold or follow its expiry. The search took the first valid order, concluded "expired", and then saw the hold again. It now prefers an order that leaves the record present, because that state can still lead to the other. The differential test against porcupine had passed, because it had no TTLs. A seeded test with TTLs shorter than the latency failed at its 71st seed before the fix, and passes 100,000 after. Two runs with the driver and all nodes frozen for 6 to 7 s, one with 176,000 unknown outcomes, then passed.

**A second unsound bound, found by reading.** An unknown hold was dropped 1 s after the request's timeout. The client sets the write's deadline 5 s after it. The checker now uses the API's limit of 2 minutes and needs no knowledge of the client.

**The write pause was measured too short.** It was the time from the previous acknowledgement, or the write's own start if later, to its acknowledgement. After a stall, the first write answered is often not the oldest, and it reset the clock: a stall of 1,000 ms measured 817 ms in a test under fake time. Later answers are now also credited with the gap that they waited through. Pauses are measured in 16 key ranges, since otherwise a serving child hides its stalled sibling.

**An automatic split came before the measured one.** In three of six 2 GiB runs the command split half a shard, which flatters its duration. The preload saturates a node and is the likely trigger, though on a starved machine the surge does too. A local cluster's automation is now frozen during the preload (four runs since had no such split), and each split reports its parent's size.

## What the driver costs

Measured against a throwaway in-memory server, with the real client, on 8 cores of a machine that other work kept 50 to 100% busy.

| Load | Result |
|---|---|
| 500,000 writes/s and 50,000 reads/s, 64 connections | Offered in full in 3 of 8 runs; in the others the driver fell behind while using under 5 of its 8 cores. 7 to 13 us of CPU for each request. |
| 120,000 writes/s, 5,000 connections | Offered in full; 38 us for each request, 38% of it in system calls |
| 60,000 writes/s for 10 minutes, 4 cores | RSS of 0.50 GB at 30 s and 0.65 GB at 570 s |

In the first profile at 500,000/s, system calls took 25% and the checker about 15%, nearly all of it in cache misses. Three changes followed: ending a request no longer reads the key's cell, the generators' random sources and checkers no longer share cache lines, and lanes no longer lock two shared channels on each turn. Three alternating runs gave 8.3 to 9.9 us before and 8.5 to 10.0 us after, so any gain is below this machine's noise.

## How the checker is checked

- 20,000 seeded histories of one key with unknown outcomes, half from a store that answers from old states, get the same verdict from porcupine.
- The whole benchmark runs in fake time against an in-memory store. With refusals, lost requests and late application it passes on every mix. Each of twelve seeded defects is reported under its own kind.
- etcd 3.7.4 passes the `single-key` mix.
- By accident: a throwaway server without a retry table stalled for over a second, the client retried, and the checker reported 12,844 repeated writes.

## Limits

- It requires versions to increase, which is more than "never repeat".
- Atomicity is checked for acknowledged transactions and conflicts. A hold of unknown outcome that applied to only some of its seats would pass.
- A seat with 32 holds of unknown outcome takes no further request, and is checked only by the final scan.
- Orders are read only by the final scan.
- Anything that expires before it is next read cannot be seen to be lost.
