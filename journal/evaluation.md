# Evaluating writes on the leader

## Problem

A conditional write reads before it writes. Done at apply, that is one goroutine
doing Get and Set on every replica: 43,000 to 112,000 writes/s in the preliminary
measurements. So the leader evaluates, and the log carries blind effects.

## Choices

**Rows are fetched in parallel, then evaluated in order.** A fetch records the
applied index at its start. The overlay of pending effects is released only through
the oldest such index, so a slow fetch sees every write that overtook it. We
considered refetching stale rows instead, which needs no bookkeeping; a fetch that
is slow because the disk is slow would then never finish under load.

**The leader has its own copy of the retry table,** which includes pending results.
A retry of a write in flight then looks like a retry of a finished one, and the
apply queue's table needs no lock. The copy dies with the term, like the overlay.
The price is one clone for each election (`ownership.md`).

**Results live in memory, not in rows.** A row for each result would add an insert
and a delete to every write. The table is stored whole with each flush, in the same
ingestion as the applied index. Idempotency keys last ten minutes, which is 36
million at the on-sale's rate, so those are rows, sorted by partition so that a
split divides them.

**Conflicts ride in an entry.** The design answers a conflict without one, after a
ReadIndex. Here a conflict adds no bytes to the entry, but waits for its commit,
which confirms the leadership, the effects that it saw, and the log time at which
it judged expiry. That is one path in place of two. It costs an fsync when a whole
batch conflicts; we did not build the other to compare.

**Responses leave at commit, not at apply.** The leader knows the outcome, and an
entry of its own term before any cutover cannot fail to apply. Reads wait for the
applied index, so they still see it. Two followers can thus acknowledge a write
while the leader's own disk is slow.

**Leadership lost means unknown.** The old leader could watch its entries' fate,
but a cut-off leader would never learn it. The Go client retries with the same ID.
A planned transfer first lets the proposals in flight commit, so it leaves none in
doubt.

## Cost

At 300,000 writes/s the ordered step takes about 1 us a write (3.3 s of a 59.6 s
leader profile), and the whole Raft queue half a core. It is not the limit; see
`write-path.md`.

That changed as the rest got cheaper: the ordered step runs on one queue, and the overlay's
map was a third of it. Effects leave in the order in which they came, so they now sit in a
ring with hash chains, and a release deletes nothing. `BenchmarkEvaluate`, in alternation on a
busy machine, ns a write:

| Clients | Map | Ring |
|---|---|---|
| 64 | 712, 616, 1,448 | 407, 466, 395 |
| 5,000 | 783, 685, 672 | 462, 846, 341 |
