# Transactions across partitions

## Problem

A checkout changes seats in two sections, an order, the account's order list and its ticket limit. With transactions
of one partition that took a saga of five sequential writes, and a killed service left sold seats without orders.
The store keeps one version of each row, and writes within a partition must not get slower.
[docs/transactions.md](../docs/transactions.md) describes the result. This file has the reasons.

## Decisions

The alternatives in this section were reasoned about, not built.

**The home does not prepare.** It evaluates its part in the step that decides. The caller waits for two commits either way.
But the decision is now an ordinary write with the caller's write ID and idempotency key, so the retry table, the idempotency
rows, deadlines, `SettledAt` and their backups apply unchanged, and no decision needs to hold a result. The price is that a
conflict in the home shows only after the others have locked. So a coordinator whose prepare waits also checks the home.

**Intents and decisions are replicated state in memory, not rows.** As rows, each would be a write and a tombstone in the memory
tables and files, every plain request would need a second lookup or a filter, and a new leader would scan those tombstones
inside the pause of a cutover. Now a plain write tests one counter. The costs: each flush stores the whole table, which is
therefore bounded at 32 MiB; and a read needs the table at exactly its snapshot's index, hence the copy-on-write revisions.

**One version for all records,** the highest that a prepare proposed. `Result.Version` keeps its meaning. It also
deduplicates prepares without a row: a release raises the shard's last version, so a repeated prepare gets a version above
the commit's, and is dropped.

**An abort is kept until the attempt's deadline in the home's log time,** after which the home refuses the commit anyway.
Log time never goes back and children inherit it, so no clock bears on safety. A commit is forgotten once every release has applied.

**Backups resolve intents on the nodes.** The captured states existed together, so the union of their commits decides every
captured intent. Each node saves that union, and merges the intents into its scan. The backup's format, its command and the restore did not change.

**Waits are outside the replica,** on the leader's node, and simply execute the request again. No replacement of a replica can strand them.

**Reads wait; they do not look past locks.** Asking the homes and including the committed intents is not serializable: a
transaction that committed after the snapshot may depend, through another partition, on a write that the snapshot lacks.

**A reserved increment returns the stored value plus all reservations.** The stored value alone would omit the caller's own
previous transaction, whose release may be late. For the same reason, a conflict is answered only after its reservations are released. [The counter's partition is now the home](home-of-a-counter.md), and needs no reservation.

## What failed

| First version | Evidence | Change | After |
|---|---|---|---|
| Claims held back only new prepares | 1,000 buyers of three seats: 270 simulated ms and 11 to 15 aborts, since woken prepares overtook the earliest waiter | the earliest waiter claims, and every execution yields to it once | 55 ms, 1 or 2 aborts |
| A coordinator started every transaction | at twice the capacity: 4,638 checkouts/s, a worst second of 233, and 18,859 unknown | a window of 1,024 steps for each shard | 7,634/s, 5,465, and 513 |
| | | a window of 384 | 6,346/s, 4,468, and 0; not chosen |
| A waiter aborted all later holders of a shared lock at once | 33 to 50 aborts among 300 checkouts as a counter reached its bound | it waits 20 ms first | 0 to 32 |
| Waiters kept their credit | by reading: they could hold back the commit that frees them | the leader reports them to the sender | `TestWaitersDoNotHoldBackOtherKeysOfTheirShard` |
| A waiter subscribed to any local replica | a removed one never reported the release: 710 ms extra | only to a leader | under 100 ms |
| A follower's read waited on the follower | continuous reservations starved it | it goes to the leader | under 100 ms |
| A backup omitted a record that expired under a lock | a cycle in the simulation's dependency graph | it keeps the record | |
| The server took any dropped response with records for a read's | by reading: an applied transaction with a get would have been *rejected* | a version makes it *unknown* | |

A wrong guess: 300 concurrent checkouts took 90 simulated ms, and credits were suspected. The simulation had given each of the
coordinator's failpoints the latency of a disk. Without that they take 11 to 19 ms.

## Measurements

Three nodes and the driver share three cores of a busy machine, on tmpfs. The overload runs above are single runs of
`bench onsale --mix checkout --rate 16000 --request-timeout 2s`.

| Case | Result |
|---|---|
| `single-key` at 60,000/s, CPU for a write, four alternating runs | before: 30.2, 29.7, 31.0, 31.4 us; after: 30.5, 29.9, 30.2, 31.8 us |
| One caller, median: a hold with a TTL; a checkout of four partitions in three shards | 1.7 to 1.9 ms; 1.3 to 1.6 ms. The hold waits for a confirmation of the time |
| 1,000 writes/s, median: the `default` mix; `checkout` | 2.0 ms; 3.6 ms |
| `checkout` at 8,000/s, which saturates the cores | 320 to 330 us of CPU each. A quarter is the table, most of that in its B-tree |
| `checkout-one-counter` at 5,000/s | all served; median 9 ms |
| The same rate at a round trip of 3 ms | simulated: each below 50 ms. Later, through a delaying proxy on six cores: all served, at medians of 24, 25 and 31 ms, against 23, 21 and 22 at 46aac38. No node was paced; the difference is unexplained |
| 1,000 buyers of the same two seats | all answered within 61, 84 and 104 ms |
| Two unbounded counters in every transaction; 4, 64 and 1,000 callers | 171, 155 and 103 transactions/s |
| 128 partitions, median: small values; 4 MiB | 3.4 ms; 51 ms |

### Three shards, and etcd

All runs are on tmpfs and reserved cores, and none had a violation. [docs/performance.md](../docs/performance.md#blocking-callers-and-checkouts) has the three runs of 30,000 checkouts/s on three shards, through a split. None failed a request; 1.3 to 1.6% were conflicts.

**One shard serves 14,000 to 17,000 checkouts/s,** because its leader evaluates ten steps for each in order. At twice that load it never split: 9 s with three cores a node. The excess waited in the coordinators' windows, before any gateway had counted it, so the leader saw as many arrivals as it served. A queued transaction now counts as two steps for each part when it arrives, and as none when it starts. `TestShardReportsTheDemandOfQueuedTransactions` saw a third of the demand without that.

It now splits 4.5 s after the surge begins (five cores a node, 26,000/s), of which 1.3 s find the unmet demand. The cause is then taken for the network, because a tick waits only 1 to 2 ms for the ordered step, below the 4 ms that mark it saturated: the windows keep the queue short. For the network, placement waits 3 s in case the leader is merely slow. That threshold was not lowered, since an idle step's 0.01 ms and a saturated one's 0.2 to 2.5 ms were seen in only one run, and a split is costly to undo. A measure of the step's busy time would tell them apart. With eight cores and 30,000/s, the backlog was still growing 10 s after the surge began, and 6,055 requests had failed.

**The queue now measures its busy time.** Demand that is unmet for two samples, while the step is 75% busy and cores are free, is the step's saturation. With four cores a node and 30,000/s, the step was 20 to 30% busy before the surge and 84% in it, and the split began after 0.4 s.

**Links took 15% of the nodes' CPU,** a quarter of it in the ordered step. Each batch was sorted, although nearly all its links lay inside stored ones, and only raised versions. A binary search now absorbs those: `BenchmarkAddLinkOfScatteredKeys` went from 2.1, 1.9, 2.1 to 0.9, 0.9, 1.1 us. The table's B-trees are next, with 9% of the CPU in their searches, and 27% of the ordered step.

`go run . --cores-per-node 2 --mix checkout-no-counter --preload-bytes 8000000 --connections 16 --p99-limit 100ms --allow-slow-seconds` in `bench/peers`, in alternating searches. splitkv splits in each trial.

| Further flags | splitkv, checkouts/s | etcd | Ratios | CPU for each, us |
|---|---|---|---|---|
| `--duration 4s`, before the change to links | 15,192, 16,046, 14,025 | 8,066, 6,840, 8,762 | 1.9, 2.3, 1.6 | 207-243; etcd 451-521 |
| `--duration 6s --initial-parts 3 --surge-at 2s --split-at 3s` | 15,987, 13,505, 14,660 | 7,087, 6,412, 7,617 | 2.3, 2.1, 1.9 | 269-304; etcd 501-586 |

With two cores, the CPU limits both, so three shards gain nothing. etcd has one log, and so commits a checkout in one entry, where splitkv takes eight steps. The comparison has not run with eight cores a node.

## What remains

- While a home has no majority, its intents block their keys in other shards. That is inherent in two-phase commit.
- A node that stops does not wait for its releases, so a rolling restart can delay a key by a second.
- An abort takes about 250 bytes of the table for 11 s. Above 12,000 aborts/s in one shard, they would fill it. A coordinator that has heard the refusal could forget it at once.
- The steps for one shard share frames and entries, but are separate requests: ten for a checkout.
- `test/replay` and `test/stress` send no transaction across partitions. `test/faults` [does](promise-audit.md#audit-of-transactions-and-watches).
