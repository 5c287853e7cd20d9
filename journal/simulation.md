# Simulating the whole node

## The problem

A split has about twenty durable steps on each of three machines, and it races
elections, moves, snapshots and client retries. A real cluster spends
microseconds in each window, and a failure seen once cannot be repeated. We
wanted the production code, unchanged, under a scheduler that one seed decides.

## Design

`internal/base/sim` has the scheduler and the disk. `test/simulation` runs
`node.Open` on them, with a network, clients, faults and checks.

**Tasks that can block.** An event loop whose tasks take no time never runs
anything between a write and its fsync, where the interesting bugs are. Each
task therefore runs on a coroutine (`iter.Pull`), and sleeps at every
`Runtime.Reach` point for a drawn disk latency. Only one runs at a time. The
same mechanism stalls a disk or an apply queue for a scripted test. The price
is a rule: no lock may be held across `Reach`.

`testing/synctest` gives fake time but leaves goroutine order to the Go
scheduler, so it cannot replay. We did not try it.

**Our own disk.** Pebble's `MemFS` lists directories and draws crash clones in
map order, its clones break hard links (which a link cut is made of), and it
copies a whole file on each sync. `sim.Disk` shares immutable 512-byte sectors
between clones. A power loss keeps any subset of a file's dirty sectors and a
prefix of each directory's changes. A failed sync marks the pages clean, as
Linux does.

**Killing a process.** A kill inside a task cannot unwind Pebble. The machine
gets a clone of the disk, and the old process runs on against the original, cut
off from the network, until it has closed its stores.

**No unknown outcomes.** A write that timed out doubles a linearizability
checker's search. Every transaction therefore also increments a marker key of
its own. The final scan tells whether each write applied, how often, and at
which version, so porcupine gets a complete history. Lost, repeated and
"rejected but applied" writes get messages of their own.

**A monitor on the wire.** It rebuilds each shard's committed log from Raft
messages, and reports a double vote, two leaders in a term or two entries at an
index at once. At the end, each write must be in exactly one shard's log before
that shard's cutover, and a partition's owner may pass only to a descendant.

**Choosing faults.** Each seed draws its sizes, its node count and a subset of
the fault kinds, so that some runs repeat one fault many times. A small split
takes about 100 ms, so faults are also aimed at its steps. Faults that destroy
synced data (wipe, old disk, damaged log) start only while every replica works;
table corruption stays on one machine.

**After healing,** every replica must become current, every split and move must
end, no orphan directory may remain, and replicas' checksums must agree. Then
all machines lose power, and the final state is read after the restart. The only
operator help is `confirm-disk`, in runs that destroyed data.

## Bugs found

Seeds are as of the commit before each fix; any change to the code or the
harness changes what a seed does.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 207 | A link-cut child silently lacked rows | Pebble 2.1.7's `Excise` takes a failed seek for the end of a table, and drops the part that it should keep | `CutByLink` fails if a read failed or a block was corrupt |
| 234, 240 | A replica was corrupt again after each rebuild | Snapshots checksum the bytes in flight, so a leader's latent corruption spread | The sender validates each table's blocks first |
| 44 | A split ran forever, and blocked the repair of its shard | One replica had dropped its staging and one was wiped: no majority ready, none failed | Abort once a needed replica has been silent for 30 s |
| 5 | No leader after a power loss of all nodes | A replica with a corrupt store did not answer recovery queries, and waited for a leader's snapshot | It answers from its log |
| 206, 274 | A rebooted replica waited forever | It asked only the members of its last flushed descriptor, which had all left | It also asks whoever writes to it |
| 307 | The same | A restored disk had a tombstone of an earlier replica of the shard, and stayed silent | It answers that it never held this replica |
| 546, 679 | A child had no leader for good, though one node had all its data | One voter missed the split and another's store was corrupt. Only a store votes, and only a leader sent stores | A leaderless member sends a snapshot to a missing voter |
| 638, 685 | Moves never ended | The log's size cap overrode a running snapshot, so each was obsolete on arrival. With the defaults that needs 4 GiB of log during one transfer | The log stays until the receiver has caught up, up to the store's size |
| crash points | Writes waited for a second timeout after a leader's power loss | No connection breaks, so forwards to the old leader waited 4 s | They end 300 ms after they were sent, once another node leads |
| 495 | Two recovering replicas waited forever for index 53 | The only voter with that entry reported it and then lost its store. A power loss before its sync does the same | Queries continue while there is no leader, and later replies may lower the floor |
| 1349, 1929 | The system shard had no leader for good | Its quiescent leader found its store corrupt, and the followers saw only a live node | A damaged replica says so every second, and followers campaign |
| 2768 | A removal left a shard without a majority | A leader that had just restarted took a wiped voter for live | Only voters that have answered in the term count |
| crash points, seed 3 | A write waited 2.03 s | A child's named leader lost power, the other two tied, and each waited a longer timeout | Tied candidates retry in rank order, after about 150 ms |

Only the first could have given a wrong answer. The others cost availability or
redundancy. `repair_test.go` scripts nine of them, and each of those tests
failed with its fix removed.

## Results

The machine was shared. A seed takes about 0.6 s of one core with `GOMAXPROCS=1
GOGC=500`, and simulates 15 s of faults and then the recovery.

| Run | Result |
|---|---|
| Seeds 1 to 10,000, before the fix for 2768 | 4 failed: 2768, and three faults of the harness |
| Seeds 10,001 to 20,000 at e43d262 | All passed: 5.4 million writes, 3.1 million reads, 41,069 completed and 8,832 aborted splits, 73,960 comparisons of children with their parent |
| Seeds 20,001 to 24,400, with harsher restores | All passed |
| Seeds 30,001 to 32,400, after the last fix above | All passed |
| 100 seeds, each run twice | Equal trace hashes |
| Power loss at the first and last occurrence of 36 crash points, on leader and follower, with both cuts, under 12 seeds | All 2,676 runs passed. The slowest write took 1.77 s, which includes the client's 1 s attempt timeout |

100 seeds execute 94% of the statements in `replica`, `node`, `gateway`,
`snapshot` and `split`. To see what random seeds notice, we applied ten of the
patches in `test/mutations`:

| Patch | Failing seeds of 100 |
|---|---|
| `overlay-released-before-fetch` | 61 |
| `no-leader-fence`, `retry-table-not-inherited` | 27 each |
| `dropped-buffer-run` | 13 |
| `leader-clock-trusted` | 10 |
| `acknowledgement-before-fsync` | 2 |
| `restored-disk-votes-at-once` | 0, then 7 of 200 |
| `child-created-twice`, `no-ownership-check-after-read-wait`, `parent-retires-without-majority` | 0 |

The restored disk escaped because it was restored only while every replica was
current, so it forgot nothing that a majority needed. A partition now precedes
each restore. The last three are caught by scripted tests, so random seeds do not
replace those.

## Wrong guesses

- `pebble.Open` flushes its empty write-ahead log and, if the manifest cannot be
  written and `Fatalf` returns, retries forever. We first deleted those logs
  before opening. A checkpoint taken right after such an open had an empty
  manifest, because Pebble had not yet created a manifest writer. We then let a
  halted file system create manifests, but the writer's error is sticky. A real
  process exits there, so the simulation now does too.
- The first crash-point runs showed pauses of 3.5 s. Most were the simulated
  client's: it picked the dead machine for three attempts in a row, which the
  Go client does not do. The forwarding bug above was underneath.
- Replay first failed for every seed, because the trace hashed snapshot chunks,
  and Pebble's manifest holds real creation times. Later one seed
  replayed on 8 cores but not on 32: Pebble writes the core count into its
  OPTIONS file, and one more digit moved a snapshot's pacing.
- Seed 2577 showed a hold that expired early. A machine with a fast clock had
  been wiped and had rejoined, so its old and new node were two of a shard's
  three voters, and the old node's clock sample lives for 10 s. We first
  called that a wrong majority and kept a wiped machine's clock right in the
  harness. But it is one wrong clock, so the harness is strict again, and a
  sample counts only while its node is live (`log-time.md`).

## What it does not cover

Interleavings inside a task (left to the race detector), Pebble's compactions
(off, because they run on Pebble's goroutines), a failed sync of a store's
directory (Pebble panics), gRPC and the transport, bulk loads and backups.
