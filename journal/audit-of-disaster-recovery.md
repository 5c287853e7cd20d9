# Audit of disaster recovery

A model that wrote none of these features tested their promises on real processes, through the binary and the Go client. The cores were crowded, and the data was on tmpfs.

## The main check

Twelve clients incremented new keys in one to three of five shards, on five nodes with an archive, and recorded each call's times and result. During a split or a move,
two voters of a shard were killed, usually after the third had been cut off. A live node was then paused or restarted while `shard recover` ran.

| Promise | Result of 66 runs, with about 900,000 acknowledged calls |
|---|---|
| No write applies twice, and no rejected one applies | held |
| The report covers each lost write and divided transaction | failed twice: see the first two findings. Held in the 18 runs after the fix, whose survivor was the leader |
| The shard serves within 10 s | the command ended about 5 s after the kill, and once after 11.2 s, with the further fault |
| `--as-of` gives whole transactions within 1 s of its time, or names a gap; `latest` has all records | held in the 14 runs that checked it, apart from the second finding. The gap spans the outage |
| A prefix returns to a time before the recovery | held in those 14 |

## Findings

| What happened | Cause | Fix |
|---|---|---|
| 13 calls that were acknowledged before the report's time were lost | The survivor was a deposed leader, and the time was that of its last uncommitted entry | The time of its last committed entry |
| A transaction from just before that time lost a write | The survivor had its intent, and its release was lost | None in the code. Once the check also read the report's transactions, each of three such cases was listed there. The manual now says so |
| `restore --prefix --resume` exited with 0, and left 100,000 records of a healthy shard deleted | A recovery had lost another shard's fence, and a missing fence was taken for a released one | Fences are marked as loaded before any is released. Without that mark the run starts over, which needs `--force`, because clients may have written the unfenced keys |
| Retired nodes of 7502f6a served stale reads and acknowledged writes beside a live node | They ignore the notice of retirement | The notice gives each retired node the highest disk epoch, so they refuse each other. That alone failed 4 of 11 runs: the cluster upgrades without them, and then refused their connections. With those allowed, 16 of 16 passed |
| A recovered shard refused every range delete for 10 minutes | Each carries an idempotency key | A key that the call has generated is accepted. One derived from a gRPC caller's write ID is not, because its retry would delete later parts again |

One was [fixed later](bug-recover-1-retired-majority.md):

- **RECOVER-1.** Retired nodes acknowledged a put while the only live node was down: two after a restart, and all three voters after a reboot. So did two that had been paused and blackholed, just after they resumed.
  They cannot tell that from the failure of a minority. Treating each restart as a reboot would cost every cluster availability, and cover only the first case.

## Loads that span a recovery

An import that ran through a recovery with a lagging survivor succeeded without 9,308 of 200,000 records (RECOVER-2). The shard's mark had gone back, and the next batch moved it past the lost keys.
It was first left open, because a recovery just after the command loses the same writes. But that success was true when it was reported, and this one was not.

A recovered shard's generation starts an epoch above all others, so one number describes the start of a load. The checkpoint, the restore's marker and each cleared fence store it,
and a command fails if a range that it loads has a higher one. It checks before it deletes that state, and again afterwards, because the deletion itself can wait for the recovery.
An import without a checkpoint stores none, because its next run compares the handled keys.

Two options were rejected without being built. Loading the lost range again by itself could undo clients' later deletes. Comparing every record at the end would read the whole load again.
The cost of the chosen one is that a recovery which lost nothing also fails the command. The tests lose a whole shard; the run with a lagging survivor was not repeated.

## What held

| Case | Result |
|---|---|
| Recovery with TLS, with blackholed hosts, and during an upgrade | works. A paused node and a read-write certificate are refused |
| `--allow-empty`, then a prefix restore from the archive | all records |
| 22 files of an archive, each deleted, emptied, truncated in two ways, changed in one bit and replaced by another | the right export, or an error |
| 26 index files of a retained log, damaged in six ways | the nodes start, and the absent replica catches up and verifies |
| Ten prefix restores with splits, kills, pauses and one-way partitions | equal to the backup, and the archive equals the cluster |
| Six restores and imports with a split and a kill, a pause or a kill of everything | all records |
| S3: a restart during a backup; a paused server during a split and a restart; a recovery | transfers continue, and each restore balances |
| A partial backup | refused for each range that it lacks, also with `--force` |
| A full disk | a range delete frees its space within 8 s. A prefix restore is refused, and deletes nothing |
| Range delete, prefix restore and `archive start` during an upgrade | refused |
| Commands of 7502f6a on a fenced prefix | fail, and name the restore |
| About 30 bad arguments and times | no wrong result |
