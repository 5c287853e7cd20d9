# Snapshots as streams of rows

## Problem

A snapshot was a checkpoint of files, followed by rounds of newer files. A new child shares its parent's files and memory tables, so it had to wait for a flush on the very disk that was overloaded. Three special cases hid that wait: `ExtendBacklog`, `isFlushDeferred` and `contendedSpacing`.

## Decision

The sender iterates over one storage snapshot, memory tables included, and builds tables in memory. It writes nothing, waits for no flush, and sends only the child's own live rows. The log supplies the rest, which is short because children are small.

The price is CPU on the sender. All streams together take at most one core, and [take turns](relief.md#the-timeline-of-a-relief) with the requests on a saturated one. On a saturated one-core node, two children of 55 MB took 2.2 s, and 0.3 s of CPU.

## Failures

- **Pauses starved the move.** The first pacer paused after each step. On a node at ten times its capacity, each step also waited long for a core. The pacer is gone.
- **A frozen parent must not send its applied state.** That state follows the cutover, so the receiver would create no children. It sends its durable state. `snapshot-includes-cutover.patch` seeds this bug.
- **Concurrent snapshots all end late.** Two on one 20 MiB/s disk took 15 s each, against 7.5 s alone. Disk relief now sends each target one large snapshot. Likewise a saturated link carries one: over seven simulated seeds, the mean time to relief fell from 19.7 to 17.3 s.

## Several learners for each shard

With one learner at a time, a child needs three moves in sequence to leave its old nodes. Now each voter can have its own learner, seeded by a source that placement chooses: a different old replica for each, or a new replica that is ready. The swaps still commit one at a time, and each promotes only its own learner; `swap-promotes-other-learners.patch` seeds that bug.

## The special cases are gone

Twelve nodes on one machine, 2 GiB, `--disk-throttle 20MiB`, 54,000 writes/s for 49 s. A first run was disturbed by 15 s of stolen time: the base had no failure, and the others 6,500 to 39,000. In the two further runs no request failed, and p99 was 15 to 34 ms in nearly every second of every variant.

| Variant | p50, ms |
|---|---|
| Base: only `contendedSpacing` | 6.6, 7.7 |
| With `ExtendBacklog` | 7.5, 5.9 |
| With `isFlushDeferred` | 6.8, 7.3 |
| Without `contendedSpacing` | 6.5, 6.3 |

The spacing was meant to raise the capacity, so that was compared too, on three nodes, one run each:

| | With | Without |
|---|---|---|
| One shard, first 70 s | 59,000/s | 59,000/s |
| One shard, afterwards | 42,000/s | 42,000/s |
| 15 shards, 11 s, noisy host | 49,000/s | 50,000/s |
| p50 at 45,000/s | 4.9 ms | 2.0 ms |
| CPU for each write at 45,000/s | 50 us | 90 us |

A saturated log makes its batches large by itself.

## A replication window bounded by time

In the simulation with limited links, a split's entries waited for seconds behind uncommitted writes. The leader now shrinks its window once commits take twice the target, which is three times the fastest commit and at least 200 ms. Writes then wait in admission, where they can be refused. A first floor of 100 ms mistook a delay that rose by 300 ms for saturation, and cost throughput.

Most snapshots now [copy tables](file-snapshots.md), and rewrite only the memory tables.
