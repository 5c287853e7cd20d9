# The version cache

## Problem

A conditional write reads its row, and a row that has left the memory tables costs a read of a table file. Fetches were a
quarter of the leader's CPU. Yet a condition that holds needs only the row's version and expiry.

## Choices

**The apply queue fills it, not the evaluator.** The first design kept it beside the evaluator's overlay, and let fetches
fill it in the ordered step. That step is the one thread that all of a shard's writes pass, and a fill must be ordered
against later writes. But a row that a condition has passed is written next, and a condition that fails needs the value,
which the cache lacks. So fills by reads add almost nothing. Filled by effects alone, the cache is just more applied state:
the overlay already covers whatever is newer than a fetch's start, and nothing is ever invalidated.

**One table for the node, and a namespace for each term of leadership.** A leader starts with an empty namespace, also after
a cutover, and followers pay nothing. Whoever stops feeding a namespace closes it first. The table starts at a few KiB and
grows eightfold when it has filled, up to two fifths of `--cache-size`. A larger table starts empty, which is always correct.

**No keys.** Four rows and their lock fit in 128 bytes, each with 112 bits of keyed hash. The bucket comes from an unkeyed
hash, so that the simulation evicts alike in every run.

**New keys enter behind rewritten ones.** Orders are written once, and would otherwise displace the carts.

## Cost and gain

**A short run shows no gain.** On a 512 MiB shard at 130,000 writes/s for 22 s, three alternating pairs took 28.5,
30.6 and 31.3 us a write without the cache, and 28.9, 30.7 and 30.6 with it. That shard fits the row cache, and in so short
a run most cold rows are written for the first time.

**A steady state does.** We had already removed the cache, and given its memory to the row cache, when we measured that. One
node ran the default mix for 90 s, with its memory scaled down so that the caches filled. Both builds ran at the same time on a
shared machine, once, and the figures are of the last 20 s. The files were in the page cache, so a read cost only CPU.

| Shard; `--memory-limit`; writes/s | Bytes read a write, without; with | Fetch and apply, us, without; with |
|---|---|---|
| 256 MiB; 1 GiB; 100,000 | 2,989; 2,232 | 8.6; 6.7 |
| 2 GiB; 512 MiB; 30,000 | 2,681; 2,112 | 11.0; 10.1 |

So it stays. We then guessed that a test of absence could skip the cache, because its key is usually new. That raised the bytes
read from 1,989 to 2,554, probably because a seat that was released or has expired is absent too, and only a read shows it. Neither change was on main.

Where every key is new, the cache only costs: in a profile of 900,000 holds/s, 0.12 us for the lookup and about as much for
the insert.

The first version cost 0.24 us for each hashed key. `&bucket.slots[3]`, written to prefetch the second line, makes Go
check the pointer with a load, and that load waited for the very miss that the prefetch was to hide.
