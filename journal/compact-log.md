# The compact log

## Problem

A disk of 20 MiB/s leaves 350 bytes for each of 60,000 writes a second, and an entry of format 1 alone took more than
that. Besides its values, each write repeated a whole key, a version, an expiry of 8 bytes, and a retry result of about 35.

## Format 2

Each effect is coded against the one before it: the shared prefix of the key, and flags that say that the version is the
same or the next, and that the expiry and the value's length repeat. Each result names its client by one of 64 slots, and
codes its sequence, deadline and version as differences. Nothing carries over from one entry to the next, so any entry
decodes alone, as catch-up and replay need.

A throwaway test fed the benchmark's generator to one evaluator: 400 entries of 180 writes, which is 3 ms at 60,000/s, with
keys of 30 to 37 bytes. Times are medians on a busy machine. Early in a sale most seat writes are holds of several seats, so
these writes are larger than those of a long run.

| Bytes for each applied write | 64 clients | 5,000 clients | Compressing, ns | Decoding effects, ns |
|---|---|---|---|---|
| Format 1 | 400 | 400 | | |
| Format 2 | 342 | 353 | | 100 |
| With S2, random values | 327 | 333 | 410 | not timed |
| With Zstandard, random values | 342 | 353 | skipped | 105 |
| With S2, JSON carts | 129 | 136 | 480 | not timed |
| With Zstandard, JSON carts | 77 | 88 | 1,400 to 1,700 | 380 to 500 |

The JSON carts come from one template with random digits, so real ones may shrink less.

## Choices

**Zstandard, only while the disk is contended.** It costs three times the CPU of S2, in the leader's ordered step, but
where the disk is the limit its 40% fewer bytes are what counts. An entry that saves less than an eighth is stored as it
is, and the next 64 are not tried. The first version followed the disk's signal directly, which would have switched
compression off as soon as it helped. It now lasts 30 s longer.

**Limits count expanded bytes.** A megabyte of zeros is a few dozen bytes of log. The bound on unapplied entries used the
log's size, and would no longer have bounded the leader's memory.

**Keys are not sorted.** Sorting an entry would share a few more bytes of each key, but in the one step that all of a
shard's writes pass. Not built.

**The log still pads each batch to 4 KiB.** A smaller unit would rewrite a block that holds synced data, which a torn write
could destroy. With one batch each 3 ms, the padding is about 0.7 MB/s, or 3% of 20 MiB/s. A saturated log has fewer.

**Replicas expand effects into a reused buffer**, in format 1, and the store takes them from there. That is one more copy,
inside the second-level cache and part of the 100 ns above. It keeps versions and expiries out of the store's interface.
