# A backup that is one state of the cluster

## The problem

`backup` read each shard at a moment of its own. With 129 shards and buyers who write an order and then sell a seat, three restores held 548, 690 and 782 sold seats without an order. Each shard's piece was right, and the whole had never existed. Two smaller faults were of the same kind: a restore continued the version counter just above the backup's, so a version that the old cluster had assigned later matched another value; and idempotency keys were left out, so a repeated increment applied again.

## Options

| Option | Why not |
|---|---|
| Read every shard at one timestamp | It needs several versions of each row, which every write would pay for, and a bound on clock error, on which nothing else depends |
| Markers between shards (Chandy and Lamport) | Causality passes through clients, which carry no marker |
| A freeze command in each log | Two commits in the pause, and a dead coordinator leaves shards frozen until a third. Older nodes would skip it |
| **A fence in the leaders' memory** | Chosen. None of the others was built |

Each leader stops proposing, applies its log, captures its state and replies. After the last reply the coordinator releases them, and each confirms by ReadIndex that it still leads. At the moment of the first release, every captured state was therefore its shard's latest. The timer that ends a pause runs on the same queue as the release, so a wrong clock changes only how long writes wait.

## Where the captured state lives

The first plan was to keep each store's in-memory snapshot, as a per-shard backup does for the minutes of one shard. Reading the callers of `Store.Close` ended that. An open snapshot keeps its store open, and so a frozen parent cannot retire, which pins the node's shared log, and a replica that receives a Raft snapshot applies nothing until its old store has closed. A backup of 3 TB takes hours, so one split during it could have filled the disk. A restart of any node would also have voided it.

So the capture itself is an `Export`, which takes constant time and keeps nothing open, and a further step saves it as hard links and a few small tables. That step runs only after all leaders have confirmed, so a void attempt writes nothing. It costs a series of syncs for each shard, and another to open it: the backup below takes a second longer.

## Details that mattered

- **The coordinator is a node, not the command.** The pause then holds no round trip to an operator's laptop, and the simulation runs the same code over its faulty network.
- **Busy shards pause last**, for one round trip, and not at all if a quiet one has already voided the attempt.
- **Only slowness raises the limit of the pause.** A leader does not reply when its pause expires, but when its log has been applied. One that has lost its majority never replies, so it cannot talk the coordinator into longer pauses of the others.
- **Replies carry the index.** A duplicated request can reach a node that has restarted and leads again, and would capture a later state.
- **A cluster with older nodes is refused**, and `--per-shard` gives the old behaviour on request.

## Versions after a restore

| Scheme | Fault |
|---|---|
| An epoch in the high bits, above what a load accepts | Every restored version exceeds 2^53, which JavaScript and older `jq` round. Two restores of one backup share an epoch |
| Start at the cluster's time in microseconds, and refuse higher imports | Exact, but it breaks the documented rule that an imported record gets a version above the one given |
| **A random 2^44 to 2^45 above the backup's highest** | Chosen. An old version matches with a probability of 2^-44, whatever was imported or restored meanwhile |

## Measured

`BenchmarkBackupDuringOnSale`: three local nodes on a quiet machine with 32 vCPUs, 129 shards, one of them at 60,000 writes/s, and 32 buyers on the others. Three alternating runs each.

| | Per shard | With the fence |
|---|---|---|
| Sold seats without an order | 548, 690, 782 | 0, 0, 0 |
| Failed requests | 0 | 0 |
| Longest pause of a shard by the fence, ms | | 4.0, 3.7, 4.1 |
| Slowest request of the on-sale, ms | 35, 73, 38 | 35, 33, 41 |
| Backup, s | 0.36, 0.55, 0.45 | 1.2, 1.4, 1.5 |

## Testing the test

The random simulation takes about seven backups a run, and checks that each holds every write that was observed before any write in it began. 250 seeds with 1,802 backups passed. That proved little: of four seeded bugs, the 40 default seeds caught one. Even a fence that paused nothing survived, because a capture lasts 2 ms and the workload's clients think for 100. Now some backups have one node's capture delayed, while a chain of dependent writes runs without think time, and the random runs catch three. The fourth, a deposed leader that does not know it, needs an election inside one pause, and has a scripted scenario. Two earlier versions of that scenario passed with the bug in place: in one the pause expired first, and in the other the leader noticed its isolation.
