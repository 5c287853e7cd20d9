# The promise audit

The benchmark's checker and the simulation were written beside the product, and can share its assumptions. `test/faults` was written from the design and the manual, with its own recorder and model, and runs real processes. All runs shared a 32-core machine with other work (load average 45 to 95), on 2 to 6 of its cores.

## The promises

| Promise | Check |
|---|---|
| An acknowledged write survives crashes, restarts, splits and moves | porcupine, with a final scan in the history; counters; 1,000 static rows that every split passes on |
| One writable owner; reads and conditional writes are linearizable | porcupine for each partition, with all four conditions and the record that a conflict returns |
| The children hold exactly the parent's data | a single-writer counter on each side of each split key, and one in the parent of every split, each write conditional on the last version; `--verify` on every split |
| A split completes or aborts, and leaves no file | every split is followed to its end; afterwards each node has one store for each of its replicas and no scratch directory |
| Writes pause at most 2 s with one fault | the longest gap of the two counters beside the split key |
| A transaction is all or nothing; an increment keeps its bounds | the model, over three keys a partition |
| A TTL never fires early, at most 1 s late, and a record never returns | the model carries a lower bound of time, and branches at each possible expiry |
| Versions increase, across delete, expiry and split | the model keeps each key's highest version |
| *Rejected* and *conflict* never apply | values are unique, and the model gives such writes no effect |
| A retry applies once; an idempotency key returns the first result to any client | all calls with one key are one operation; replays, up to 7 minutes later and from new clients, must equal the first response |
| A scan page is ordered, complete and linearizable; a batch get is linearizable by key | a page is an atomic read of each partition that it covers, omitted keys included |
| Old, empty and corrupt disks are repaired, and replicas end equal | `VerifyShard` of every shard before and after each disk fault, and at the end |

Not checked here: loss of unsynced writes (SIGKILL keeps the page cache), wrong clocks, full disks, failed fsyncs, the buffer's caps, and a system shard that is down by itself. The simulation covers those. The shard is small (under 1 MB) and the load light (about 1,500 requests/s), so the change buffer and admission are barely exercised.

## Method

Four nodes, 16 workers on three Go clients and on plain unary gRPC, with timeouts from 50 ms to 3 s. The workers use a window of eight key ranges. Each split divides the window, which then moves on, so the load is always on the shard being split; 5% of requests go to older shards. A partition is replaced after three unknown outcomes, which keeps porcupine fast.

Polling is too slow to hit a cutover, so faults are triggered by the nodes' log lines: at a random time after the begin, at the proposal of the commit, or when the first replica has applied it. A fault counts as a hit if it struck one of the parent's nodes no later than 100 ms after the split's recorded end. A miss is repeated, and ten in a row fail the run, as does thin traffic.

## Results

**1,000 consecutive splits** (commit cb83824, before the fixes below; 22 minutes): 920 completed, 80 aborted (about one in twelve was raced by an abort command), no violation, no orphan. 124 of 125 faults hit their split: 25 kills, 13 reboots, 14 kills and 14 reboots of all nodes, 12 pauses, 18 partitions, 15 one-way partitions, 6 wiped disks, 7 old disks, 1 corrupt table. 108 moves raced them, besides those of placement. The history held 637,110 applied writes, 764,883 key reads, 211,560 scan pages and 54,564 replays; 29,306 calls ended unknown and 2,344 rejected.

**Longest write pause at the cutover**, 50 trials each, the node down for 2.5 s, after fixes 1 and 2:

| Fault | Leader: median, worst | Follower: median, worst |
|---|---|---|
| SIGKILL | 0.22 s, 0.89 s | 0.09 s, 0.99 s |
| SIGSTOP | 1.04 s, 1.44 s | 0.12 s, 1.53 s |
| Partition | 1.04 s, 1.57 s | 0.11 s, 1.55 s |
| One-way partition | 1.03 s, 1.10 s | 0.10 s, 1.62 s |

**Each fault, 30 hits** (commit af51370): nine passed, and the corrupt table failed at its 12th (finding 3). With the fix, it passed 24 hits.

**After all five fixes** (commit 43b7fc2): 150 consecutive splits, 36 of them hit by a fault, passed. The default `go test ./test/faults` took 145 s on two cores.

## Findings

No run gave a wrong answer or lost an acknowledged write.

1. **A one-way partition of the leader paused writes for 3 s**, in 5 of 20 trials. The client avoided the failed node only for the parent's ID, so the retry went to it again under the child's route, with a doubled timeout. The avoidance now follows the request: 0 of 30.
2. **A partition of a follower did the same**, in 3 of 60 trials. The likely path: the follower was a child's first leader, the healthy parent leader forwarded to it and was avoided for that, and the retry went to the cut-off node. A retry through a node that is not the leader now gets half the timeout: 0 of 100. Two wrong attempts came first. Not avoiding a node that sends a newer route failed 3 of 50 leader trials, because a node that can only receive learns routes too. Sparing only a node that names itself as leader failed 2 of 150, because a deposed one does that. A trace of the attempts found both; guessing from the logs had not.
3. **A shard whose rows were all intact was lost.** A child of a link cut keeps its parent's tables, including blocks outside its range. `shard verify` read only the rows, but a snapshot checks every block. Three corruptions, each on another node and each followed by a clean verify, left one bad block outside the range on every replica of an idle shard. One move then declared all three corrupt in turn. `shard verify` now checks every block. Still open: damage in a shared file does not trigger a check of the other stores that link it, and the last replica stops itself even if the damage is outside its range.
4. **An orphan replica.** A replica was moved away, and its shard split within the 5 s removal delay. The clean-up then waited to learn a term for every successor, which a restarted node of an idle cluster never does. A replica that has applied its own removal is now destroyed, whatever the routes say. A learner that misses its removal and the split may still wait in that way; that was not observed.
5. **A corrupt parent that had already split** was reported as waiting for a snapshot for 35 s. It now retires after 5 s.
6. Not fixed: after a kill of all nodes, writes resume later as shards accumulate: the pause was the downtime plus about 1 s with 16 shards, and plus 6 to 12 s with 800 to 900 shards on four nodes that share four cores.

## Can the audit fail?

`TestModelDetectsViolations` and `TestScanCheckDetectsViolations` give the model 16 illegal histories. Real processes rarely hit a narrow race, though: one run of 16 splits and 8 faults caught none of `dropped-buffer-run`, `retry-table-not-inherited` and `no-ownership-check-of-read-snapshot` from `test/mutations`. Thirty kills did catch the second, as an illegal history. Narrow races need the scripted simulation.

## The last audit

A second review, independent of the code and of the audit above. It read the replica, node, gateway, evaluation, storage and client code, and then repeated the runs. The last commit audited is fa46c97.

### One lost write, found by reading

A paused leader of an earlier term could replace acknowledged writes. The other two replicas went on, truncated their logs, and then both lost their stores. The old leader resumed and sent each a snapshot. A snapshot from before the log's start was taken from any leader, so both logs were reset, and the shard committed other entries at the same indexes. Two lost stores are outside the assumptions, but the shard must then wait, not answer wrongly. The sender's term must now reach that of the log's last entry (a1c417f). `TestDeposedLeadersSnapshotDoesNotResetNewerLog` failed on 10 of 10 seeds before the fix, and passes them after it. Its first version passed at the default seed, because one receiver deposed the leader before the second transfer ended.

Findings 3 to 5 above now have scripted tests in `scenario_damage_test.go`. Each fails with its fix removed.

### Tests that were changed after they failed

| Change | Verdict |
|---|---|
| The copy scenarios wait for every checkpoint, and one counts manifests instead of files | As strict. A copy that restarts from its beginning fails it: 28 against a limit of 22 |
| `TestOnlyLiveEntriesPinSegments` writes 400 entries instead of 200 | As strict: the same assertions, with more spare segments |
| The checker prefers an order that leaves a slow hold present, and keeps an unknown hold for 2 minutes | Both remove false alarms only |
| The simulated client avoids a dead machine | As the Go client does; the 2 s limit is unchanged |
| A wipe made the machine's clock right | **Weaker**, and still there after `simulation.md` called the harness strict again. Removed |
| A write forwarded to a paused leader was no longer retried within the 2 s | **Weaker.** Restored |
| Random seeds cut the power of all machines at 40% of the first rate, and the operator never removes a voter without a replacement | A lighter workload, with the same checks. Left as it is |

### Runs

On 24 cores of a shared machine, at load averages of 70 to 160. No run was repeated after a failure, because none failed.

| Run | At f6e3bfc | At fa46c97 |
|---|---|---|
| `test/faults`, hits of each of ten faults | 9, then 21 | 12 |
| Longest pause at the cutover with one fault | 1.94 s in 96 trials | 1.26 s in 32 trials |
| 1,000 splits, as **four parallel clusters of 250**, because one cluster takes 22 minutes | 924 completed, 76 aborted; 163 hit by a fault; 354,055 applied writes | 912 completed, 88 aborted; 164 hit by a fault; 373,731 applied writes |
| `bench onsale` at 60,000 writes/s with four faults, link and copy | On 8 cores: no violation; 40,113 and 31,974 requests refused as overloaded; longest pause 1.30 s | On 16 cores: no violation, no failed or unknown request, 1.7 million writes each; longest pause 1.06 s |
| Fresh simulation seeds, in eight ranges 2,000 apart | 3,375 from 50,001 | 2,325 from 70,001 |

### Open at the end of this audit

[The open weaknesses, afterwards](#the-open-weaknesses-afterwards) says which were fixed since.

- The 2 s pause has little slack on a busy machine: one partition of a leader took 1.94 s, and the other seven of its series 1.01 to 1.04 s. The cause was not isolated.
- No history of real processes here checks the loss of unsynced writes, a failed fsync, a full disk or a wrong clock. The simulation does, without Pebble's compactions. No history checks an idempotency key in the last 3 of its 10 minutes.
- By reading, untested: a leader whose virtual machine is frozen together with its clocks underestimates its peers' clocks until their next pings, so a TTL set then can end early by the length of the freeze. The manual now states that assumption.
- By reading, untested: in a group of five, a confirmed leader does not rule out a candidate that holds a forgotten vote. No command or placement rule makes such a group; fix this before one does.
- By reading, untested: a frozen parent's snapshot is older than the index that its leader then credits to the receiver. The receiver's recovery makes that safe, at the cost of an election.
- A node that is short of disk, or whose log is far over its size, truncates the log of a damaged replica. If a second store is then lost, the shard waits where the logs could have restored it.
- From above: damage in a shared file does not trigger a check of the stores that link it, and the last replica stops itself for damage outside its range (finding 3); a learner can be orphaned (4); restarts are slow with many shards (6).

The manual claimed that versions never repeat across a restore, which holds only for those in the backup, and stated the TTL bounds without their assumption. Both are corrected.

## The open weaknesses, afterwards

Each was reproduced by a scripted simulation, which fails with its fix removed: on every one of five seeds, or on the one seed that it has. The designs are in `log-time.md` and `old-disks.md`.

| Weakness | Fix | Test |
|---|---|---|
| A frozen leader ends a TTL early, or late | a clock read after the request must confirm the leader's time | `TestLeaderFrozenWithItsClocksDoesNotShortenTTL`, `...ServesNoExpiredRecord` |
| A forgotten vote among five voters | the leader commits an entry before it vouches | `TestForgottenVoteElectsNoLeaderAmongFiveVoters` |
| New: a forgotten vote for a removed voter, among three | that candidate collects its votes twice | `TestForgottenVoteDoesNotElectRemovedVoter` |
| New: a control entry ends a due read's wait, and an expired record is served | the entry waits for the time | `TestExpiredRecordIsNotServedWhileClocksAreUnknown`, extended |
| A frozen parent's snapshot overstates the match index | the leader credits the checkpoint's own index | `TestLeaderCreditsOnlyIndexOfFrozenParentsSnapshot` |
| A snapshot older than the log is refused only after the transfer | the offer carries that index | `TestOfferOlderThanLogIsRefusedBeforeTransfer` |
| Low disk truncates a damaged replica's log | only after the others have committed without it | `TestLowDiskKeepsDamagedReplicasLogUntilOthersHoldIt` |
| Damage outside the range stops a replica | a failed checksum counts only if a read of the range fails too | `TestDamageOutsideRangeOfLinkCutChildStopsNoReplica` |
| Damage in a shared table goes unnoticed in siblings | the node checks each link to the file | `TestDamageInSharedTableTriggersCheckOfSibling` |
| A learner lingers | a replica that no successor lists is destroyed | `TestLearnerThatMissedItsRemovalAndSplitIsDestroyed` |

The audit had said that nothing makes a group of five. The simulation's operator does, with a move that names no source.

Rewriting a table that is damaged outside the range was considered first. Pebble's manual compaction does not rewrite a file that is alone in the last level, and an ingestion with excise would change open snapshots. Tolerating the block needs neither, at the price that a snapshot copies bytes that nobody reads.

Two tests changed. `TestChecksumFindsDamageOutsideRangeOfLinkCutChild` required the behaviour that was removed; its successor damages all three replicas in turn, and then moves one. `TestDeposedLeadersSnapshotDoesNotResetNewerLog` now waits for both transfers to end instead of for both installations to begin, and still fails without its fix.

**Restarts** are not faster. With 900 idle shards on four nodes that share four cores, every shard took a write 4.1 s after a kill of all nodes and 3.6 s after a simulated reboot (`go test ./test/operations -v -run EveryShardServes -restart-shards 900` under `taskset`; one run, on a shared machine). The guess was elections and recovery, but they took 0.6 and 0.8 s. The rest is opening 2,700 stores. Opening 640 empty ones on one core cost 3.8 ms of CPU each, 46% of it in creating the files that Pebble writes at every open. Only opening a store read-only until its first flush would remove that. The 6 to 12 s of the audit, under load and after 900 splits, were not reproduced.

Still open: a corrupt log needs an operator. A frozen leader together with a writer whose clock is slow can still move a TTL, by at most a second.

## Review of the changes since 32f9acf

A review of the diff by models that wrote none of it, on a shared machine. Each finding has a test that fails without its fix.

| Finding | Effect | Test |
|---|---|---|
| An event loop checked for room in a stream's window, and `admit` then waited for room. A response could fill the window in between, and only that loop empties it | The loop hung permanently, with all its connections. One client that pipelined 1 MiB reads caused it within 4 s | `TestAdmitDoesNotBlockIfResponsesFillWindowAfterCheck` in `internal/frontend/server` |
| `Export` relied on `Store.Freeze` to refuse a frozen parent. A cutover that is replayed after the children are durable never calls it | Under disk pressure, the parent's snapshot held the state after the cutover. Its receiver never applied the cutover, and so built no child. 360 random seeds missed this | `TestSnapshotOfRestartedFrozenParentPrecedesCutover` |
| A confirmation of the time that timed out ended the clock gate's doubt | A leader that had been frozen, and got no reply to its pings for 3 s, served the waiting reads by its own clock, and so an expired record | `TestFailedTimeConfirmationServesNoExpiredRecord` |
| A leader counted as idle while its clock gate held writes | After 1 s it stopped its heartbeats and timeouts, and then admitted those writes | `TestLeaderIsNotQuiescentWhileWriteWaitsForClocks` |
| A loaded table's `dataEnd` was never set | A long scan read ahead past the end of the file, and finished through Pebble. Its rows were right | `TestLongScanReadsNoFurtherThanTheLastBlock` in `internal/storage/tableindex` |

Two tests had become less strict, and are restored:

- `TestDeposedLeadersSnapshotDoesNotResetNewerLog` ended at the offer's new check, so removing the installation's check went unnoticed. An older sender's offer has no index and meets only the latter. The test now runs both ways.
- `TestBackupIsConsistentWhileShardsSplitAndLeadersFail` compared records only after `restore --resume`, which would refill what the first restore had lost. It now compares after each.

The other changed tests are as strict as before, for the behaviour that is now specified.

**Rolling upgrade.** Three nodes of 32f9acf took 10,000 checked writes/s and were restarted on the new binary one by one: once by SIGTERM with the old client, once by SIGKILL with the new client and scans. Each run had five verified splits while versions were mixed, and two after. A third run moved a 280 MB replica five times among two old and three new nodes, so that a snapshot went in each of the four directions. No run had a failed request, an unknown outcome or a violation, and all replicas were equal. A build with the race detector reported nothing through a kill, a pause, a partition, a move and splits.

**Read and found sound:**

- A second appointment in one term. A snapshot can reset the parent's log to before the cutover, but the damage that precedes it abandons the pending children, and new ones are recovering.
- The appointed leader's ReadIndex, which Raft answers at the cutover's index, because that entry is of the leader's term.
- The ring overlay, the retry table's shared layers, the row cache's recorded hashes, and the table index's separators, virtual bounds and file numbers.
- `Export` against a concurrent or failed flush, the names in a snapshot's rounds, and the scratch directory that now outlives the cutover.
- The event loop's wake-ups and descriptor reuse, and the client's inline sends.

Not reviewed: the benchmark and the Spin model. If a frozen leader suspects both followers and then hears from only one, a read can still find an expired record until the other answers; that is the documented case of one wrong clock and one silent replica.

## Audit of the changes since 32f9acf

By a model that wrote none of them, on a 32-core machine where the runs overlapped on separate cores and shared one disk. It began at 402a72f, and the last commit audited is a549bdd.

`test/faults` keeps its shard under 1 MB, so it barely reaches the table index, compactions or a snapshot's rounds. A second checker, which is not in the repository, therefore ran 256 writers with an exact model of 768 partitions, at about 10,000 transactions/s on up to 790,000 rows. It compared every read and scan with the model, and every concurrent scan and restored partition with a digest that each transaction writes. It also contended for versions and for holds of 300 ms. Four nodes were killed, stopped, rebooted, paused or cut off about every 5 s, during splits and moves. Each run killed and resumed a backup. One run had a 1 MiB table index, and one had disks capped at 40 MiB/s.

| Run | At earlier commits | At a549bdd |
|---|---|---|
| The second checker | six runs, 12 million transactions | 1.8 million transactions, 3.2 million key reads, 25,000 scans, 59,000 replays, 8,764 holds; 33 faults, 111 verified splits, 136 moves |
| Consecutive splits | 400 in one cluster, and 800 in clusters of 200 | 400 in two clusters: 366 completed, 34 aborted, 65 hit by a fault; 167,614 applied writes |
| Each of ten faults | 12 hits, three times | 12 hits |
| Longest pause at the cutover with one fault | 1.05 s in 288 trials | 0.99 s in 96 trials |
| `bench onsale` with faults, a retry storm or a long copy | 20 runs, no violation; see the findings | four faults at 60,000/s: no violation or failed request; longest pause 0.65 s |
| Fresh simulation seeds | 10,440; three failed, see below | 2,400 from 960,001; none failed |
| `test/mutations` | 27 of 27 caught, at 402a72f and 0e96760 | 27 of 27 |

The README's commands work as written.

### Findings

No run gave a wrong answer or lost an acknowledged write. Two promises were broken:

1. **One bad disk stopped a shard permanently** (random seed 910434). A snapshot's sender verified a table, and read it again later to send it. Damage in between reached the receiver with a valid chunk checksum, and both replicas then stopped as corrupt while the third lagged. Verifying up to 128 MiB ahead had widened that window. The receiver now verifies each table too (fd1afb8). `TestSnapshotDoesNotSpreadCorruptionThatFollowsItsVerification` fails on 20 of 20 seeds without that.
2. **A paused node stopped writes for as long as it was paused**, 3.2 s in two of five runs of `bench onsale --faults kill-leader,kill-follower,pause,partition`. A follower had restarted 2 s earlier, and its catch-up was paced at three times the write rate. Once the majority needed that follower, the write rate was zero, and the pace 8 MiB/s. Pacing now requires a majority that answers and holds every committed entry (0e96760). With `--faults kill-leader,kill-follower,pause --fault-duration 9s`, the pause was 6.3, 6.1 and 5.7 s before, with over 120,000 refusals each, and 1.1, 1.4 and 0.8 s after, with none. `TestCatchUpIsNotPacedOnceMajorityNeedsTheFollower` took 4 s without the fix. An unpaced catch-up still takes time, so the manual now counts it as a fault.

Open:

- **5,000 clients in one saturated process can collapse.** In one run of `--connections 5000 --mix mass-expiry --faults kill-leader,pause` at 0e96760, with a driver of 4 cores, no write applied for 25 s after the pause. Clients dropped connections that were silent for 1 s, and dialed 234,000 times. The driver's own progress output stalled for seconds, so its saturation is the likely cause; that was not isolated. Another run on 4 cores did not collapse, nor did two on 8. It was [found and fixed later](client-retries.md#a-starved-client-took-its-own-delay-for-a-silent-node).
- **Seeds 941353 (0e96760) and 951764 (c9f8260) timed out** waiting for a repair under load. Their snapshots were capped at 32 KiB/s and advanced at that rate, but were 3 to 6 MB. In the first, automatic splits also restarted them twice. The shards served meanwhile. The test's limits are unchanged. Since fixed: see [repair.md](repair.md).

### Tests

| Test | Verdict |
|---|---|
| `TestSlowFollowerIsNotAppointed`, lag raised from 40 to 60 ms | The test was wrong. At 40 ms it fails 1 of 720 runs, in which the other follower lagged by 7.3 entries against 13.6: a simulated disk stalls for up to 40 ms by itself. It now also runs at 40 ms without those stalls |
| `TestSuccessorOfSilentLeaderIsElectedInTime`, limit raised from 1.3 to 1.4 s | The test was wrong. A pre-vote lost at 750 ms is repeated up to 550 ms later, so 1.3 s left no time for the election. The worst of 1,560 seeds took 1,291 ms |
| `TestCutoverPause`, which had failed at idle priority on a saturated machine | It passes unchanged at normal priority |
| `TestParentRetiresOnlyOnceMajorityHasChildren`, `TestEarlyVoteRequestIsParked...`, `TestParentThatHasNotAppliedCutover...` | They failed five times in 30 other seeds, because the script suspended the system shard's replica, or stalled a replica too late. Corrected with the same assertions (624f077): 200 seeds pass, and each still catches its mutation |

Not checked on real processes: unsynced writes, wrong or frozen clocks, full disks, separate machines, TLS, and a 25 GB shard. Nothing confirms that the capped run sent memory tables in a snapshot; the simulation does send them. The benchmark can under-report a fault's `writes_resumed_ms` just after a longer pause: it printed 33 ms for a partition whose second had a p99 of 635 ms. That has since been fixed: the recorder remembered only the longer gap.

## Review of the changes since 3db0fe2

The changes were read against the promises, and each suspicion that led to a fix was first shown by a test.

### Findings

The first three let a TTL start in the past after the leader's machine was frozen, although a majority of the clocks was correct. The property test of freezes had stepped only the leader's clock. One that also steps and freezes a peer's found cases of the second and third, after 700 to 2,000 runs; the default is 100, so each also has a scripted test.

| Finding | Error in its test | Fix |
|---|---|---|
| "A steady clock rules out a freeze" is false for a peer that was frozen too, as on the same host. Once the leader had corrected its wall clock, it took that clock for the wrong one | the whole freeze, 60 s | The local clock's jumps count too. The clocks that answered and the local one are a majority, so one of them is correct |
| A narrow sample from before a freeze was preferred to a wide one that overlapped it, and a reply with a long round trip counted as steady | 390 ms of a 400 ms freeze | A confirmation uses the replies to its own pings, and a round trip over 50 ms proves no steadiness |
| A reply from before the freeze, or the sample of a silent voter that returned, counted again just after the confirmation | 60 s | A confirmation discards both |
| An idle leader became quiescent, and then reported a follower with a flush backlog as current | `cluster status --wait` returns early | It stays awake until the backlog ends |
| A local cluster checked a port and released it, so another process could take it first | a node is sent to another cluster | A UDP socket of the same number locks the port until the launcher exits. Programs that do not take the lock can still bind it |

**What failed:** replacing the narrow sample for every confirmation. It made expiry late by a slow voter's delay right after another clock's step, which two existing tests forbid. The narrow sample now stays if the two peers disagree, because the local clock is then the correct one.

Found correct by reading, without a new test:

- **Refusals without decoding** are about one attempt, as before, and the Go client never reports one once a write is in doubt. The manual did not tell other clients to do the same, and now does. A storm needs a retry that is early and not in doubt, which the client's rules never send. The decoder's fuzz test ran 336,000 inputs.
- **A dropped empty append** delays the commit index by at most a heartbeat. Drops end 5 ms after the last entry, and a leader is not quiescent until its followers have applied everything.
- **The peers' user timeout** cannot fire because of a slow disk: a connection's reader only posts tasks. A process that reads nothing for 2 s loses the connection, which costs a dial and no safety.
- **A backdated dead-node timeout** needs 4 s without a report to the new leader, and no peer that reports having heard the node.

Open: `cluster status --wait` has no timeout, and waits for as long as one follower's disk stays behind. A leader that stays overloaded after its move keeps its two extra memory tables, and reports its pressure without them.

### Tests

| Test | Verdict |
|---|---|
| `TestRetryStormIsRefusedLate`: a first attempt is now refused late too | The design changed, for a [measured reason](retry-storms.md#the-queue-that-no-shard-could-see), and the manual with it. The test is stricter elsewhere: detection at the second attempt instead of within 100, both refusal paths, order, and room in the window |
| `TestClientWithinItsBudgetIsRefusedPromptly`: its client waits the advised delay | The old client was wrong: it retried at once, which the Go client never does. The new one spends the same budget, and the advised delay is checked too |
| Congestion in the simulation | Only additions. Old seeds now give other schedules, and each older fault is drawn a little less often |
| `TestSaturation...`: the busy CPU also has a wait for a core | The rule changed. A busy CPU without that wait is now a case with the opposite result, "latency while cores are idle" |
| `TestStallOfEachFlush...`: two periods instead of three | Follows its constant; an isolated stall must still not saturate |
| `TestGCHeadroomDoesNotGrowWithTheLiveHeap`, and the fixtures of `directory` and `server` | Stricter, or unchanged in what they assert |

## Audit of the changes since a549bdd

By a model that wrote none of them, on a shared 32-core machine, with each run on its own 3 to 12 cores. It began at 054c191. The last commit audited is 540cf15, whose product code is that of fc5aa47. Some runs overlapped other work at a load average of 450, so none of this measures speed.

### The checker

The second checker of the previous audit, which is not in the repository, had four gaps. Its load was closed-loop, so no node ever refused it. It compared only consecutive holds, and so missed an early expiry that only a read saw, and a record that returned. Its holds all carried the writer's clock, so few needed a confirmation. Its nodes had one version, correct clocks and free disks. It now also has:

- **An open-loop flood**, in bursts of up to 250,000 transactions/s at eight partitions, from 16 clients. Four retry naively, and five give up an attempt after 100 ms. Each write increments a key of its own, so the final scan counts its applications. A quarter depend on a key that comes and goes, so that a stale attempt of a conflict could apply.
- **Clocks that step** by 0.3 s to an hour either way, and freezes of a process together with its monotonic clock. One clock is wrong at a time. These runs use a build whose two clock reads add an offset.
- **A proxy** before each node that delays or resets connections, disks that shrink to 0 to 600 MiB of free space, and wipes during restarts of all other nodes.

It fails when it should. A client that forgets that a write is in doubt gave 8,375 violations in 40 s, and a leader that trusts its own clock 2,692 in 70 s. A leader that holds no write for a confirmation was **not** caught in nine freezes; that race needs the scripted tests.

| Promise | Check |
|---|---|
| Durability, and a full disk loses nothing | every applied write is present at its version, after a reboot of all nodes |
| Linearizability, atomic transactions, versions | an exact model of each partition; digests in concurrent scans; contended version conditions |
| Children equal their parent, also after a crash during the split | the same, through link and copy cuts with `--verify`, moves and faults; `shard verify` of every shard at the end |
| A split completes or aborts, with a short pause | `TestCutoverPause`, and `TestConsecutiveSplits`, which also looks for orphans |
| A split ends on a disk that is slower than its writes | splits and moves on disks capped at 30 to 80 MiB/s, under more than they can write. The buffer's cap was not reached |
| Exactly once, also in a retry storm | a flood key is 1 if applied, absent if rejected or a conflict, and at most 1 if unknown; replays of idempotency keys |
| TTL | each read, scan and conflict is compared with the last hold: not early, not over 1 s late, never back. Half the keys also get unary writes without a clock |
| Upgrades | from v0.1.0 and from 3db0fe2, a node at a time by SIGTERM or SIGKILL, on the old data directories, with the old client; from v0.1.0 with the new client too, at 054c191 |
| Backups | interrupted, resumed and restored; each partition matches its digest |

### Runs

| | At 054c191 | At fc5aa47 or 540cf15 |
|---|---|---|
| Histories | 11 | 19 |
| Modeled transactions; key reads; replays | 4.0 million; 7.4 million; 132,000 | 4.1 million; 7.5 million; 135,000 |
| Flood writes: applied, conflict, rejected, unknown | 28.8, 3.9, 10.0 and 10.3 million | 21.0, 2.8, 8.6 and 9.8 million |
| Holds; observations of them | 72,000; 2.4 million | 103,000; 4.6 million |
| Faults; clock steps; freezes | 182; 13; 29 | 340; 155; 12 |
| Verified splits; moves | 87; 83 | 158; 194 |
| Rolling upgrades | 3 | 3 |
| New simulation seeds, none failed | 1,800 from 7,300,001 | 1,200 from 7,400,001, and 900 from 7,500,001 |
| `test/mutations` | 27 of 27 caught | 27 of 27 |
| Consecutive splits, in two clusters | | 220 completed, 20 aborted, 39 hit by a fault |
| Longest pause at the cutover with one fault | | 0.98 s in 48 trials |

The README's two commands pass at fc5aa47. Most unknown outcomes come from the flood's timeouts, which start at 200 ms.

### Findings

No history had a wrong answer, a lost or repeated write, or an early expiry. Reading 4f244e9, and a property test with two shards, found two ways for a TTL to start in the past by the length of a leader's freeze, although a majority of the clocks was correct. Both are fixed in fc5aa47.

1. **One shard's confirmation restored the sample that another's had discarded.** A voter that a confirmation stopped waiting for kept `lastSample`, and looked to an older confirmation as if it had answered. 4f244e9 introduced this; every earlier test had one shard and one confirmation at a time. `TestDiscardedSampleDoesNotPassAnotherShardsConfirmation` was off by 59 s.
2. **A stale sample was outvoted, but kept.** If the voter that had answered was lost, or the local clock stepped back, before the write was evaluated, that sample decided the time. A confirmation now discards a sample that is behind and predates a jump. Without the second condition, a correct clock that is 90 ms slow loses its vote, and a fast one then decides: `TestConfirmationKeepsTheSampleOfASteadyClockThatIsBehind`.

**A wrong guess:** the property test's first failure after fix 1 looked like the test's fault, so it briefly exempted steps of the local clock. It was finding 2. The exemption is gone, and 30,000 runs pass.

Observed, and not changed:

- **Holds expired up to 4.1 s late in runs with both a wrong clock and node faults**, which therefore checked lateness only afterwards. Six further runs logged the times. Each burst of late holds began while one clock was wrong and another node was down or cut off, which is the documented exception. With wrong clocks and delays alone, the latest sighting was 0.19 s after the TTL.
- 4f244e9 added an exception to the TTL promise: a corrected clock counts as wrong for up to 10 s. The checker waits 11 s between wrong clocks, so it does not test that interval.
- **A node exited** when its disk had no byte left and Pebble could not write a manifest, once in 32 fillings. It restarted and lost nothing. The manual did not list that, and now does.
- On capped and overloaded disks, with a fault every few seconds, three moves outlasted the checker's 60 s, and one split took 64 s. It cut over 7 s after the load ended; one replica had been restarted and had cut again, and the leader was behind in applying. How much of the wait each caused was not isolated.
- Two runs reported every partition missing from the restored backup. The checker was wrong: it had killed each attempt of the backup, or made them all while the cluster was down, and `restore` rightly refused the result. It now resumes until the backup ends. The live histories of both runs were clean.

### Tests

The three tests of storage pressure in `store_test.go` are sound. The expected ratio is (limit + extension) / limit, so 4.5/2.5 follows from the constants, at the same tolerance. Each of six seeded bugs in `pressure.go` fails at least one of them. bc75d71 changes only when a leader cuts over or hands over, and a follower that it newly counts as current lags by under 0.5 s.

Not checked on real processes: unsynced writes, failed fsyncs, separate machines, TLS, loss of single packets, a 25 GB shard, 5,000 connections, and five voters. Most runs kept their data in tmpfs. Nothing confirms that a run reached a child's snapshot before its first flush, or a dead-node timeout that spanned two system leaders. The choice of a successor was exercised, but not judged.

## Audit of the changes since 7744f2b

By a model that wrote none of them, on a shared 32-core machine at load averages of 50 to 200, so none of this measures speed. The last commit audited is 377bce0. The changes were read first, and each suspicion was then tried on real processes or in the simulation.

### The checker

`test/replay` has its own recorder and needs no search. Each transaction also writes a marker key and increments its partition's counter. The markers' versions give the exact order of the applied writes, so the whole history can be replayed, however many outcomes are unknown. Its own tests give it nine illegal histories and an inconsistent backup.

Five nodes serve 192 workers, and 4,000 more in bursts, on 4,000 skewed partitions. Values range from 8 bytes to 64 KiB, and timeouts from 30 ms to 3 s. Calls use the Go client, unary gRPC, TTLs, and idempotency keys that are sent twice. The faults are kills, reboots, pauses, three kinds of partition, a slow node, two diverging old disks, and a kill of all nodes. Meanwhile an operator repeats N-way link and copy splits, aborts, moves, leadership transfers and backups. The four variants have a 512 MiB memory limit, forced relays, an 8 MB/s disk, and a rolling upgrade from 7744f2b.

| Promise | Check |
|---|---|
| Durability; a refused write or a conflict never applies; a retry applies once | an acknowledged write has its marker, a refused one has none, and the counter equals the markers |
| Linearizability, transactions | every condition holds in the replayed order, which respects real time; every read and conflict equals a state within its call |
| Children equal their parent | the same through splits and moves; the replicas are equal at the end |
| An unknown write settles | it does not apply after its `SettledAt` |
| TTL | no read sees an expiry early or late |
| A backup is consistent | it equals one cut through all partitions |

### Runs

| | At c1e3afc | At fbe25e7, with the race detector | At 377bce0 |
|---|---|---|---|
| Histories, none with a violation | 7 | 2 | 4 |
| Writes: applied, conflict | 1,247,782; 314,870 | 164,833; 34,236 | 847,964; 202,916 |
| Reads | 830,702 | 111,275 | 557,701 |
| Calls: rejected, unknown | 211,362; 180,884 | 62,487; 41,460 | 118,646; 88,643 |
| Faults; splits; moves; backups | 232; 314; 377; 69 | 56; 79; 59; 11 | 139; 182; 273; 42 |

1,200 new simulation seeds passed: 600 from 731,000 at c1e3afc, 400 from 845,000 at deea0c2, and 200 from 912,000 at 377bce0.

`test/mutations` caught 47 of 48 seeded bugs. `clock-readings-of-earlier-rounds-reused` survived on 3 of 12 seeds, the default among them. Its test now makes a clock wrong 24 times instead of 6, and catches it (d449364).

### Findings

The random runs found nothing. Reading did, and then a scripted mistake of an operator. In each of the first three, **a seat was held twice**, and the same script passes after the fix.

| Finding | Fix |
|---|---|
| A disk was copied, the node rolled back to 7744f2b, and the copy later restored under the new release. The old release had not advanced the old-disk detector, which therefore confirmed the copy | f260178 |
| A node's start-up deleted the detector of a data directory that was absent at that moment. A copy of that directory from the time of a one-node cluster then led alone | f260178 |
| The disk of a sole voter that had registered peers returned after its shards had moved, and led alone despite `--join` | 8f4b5ec |
| A merge had undone 6aad3be, so a read could serve an expired record. Admission counted a conditional load as 48 bytes. Both were found and verified by reading only | 9c775da |
| A frozen child waited 5 minutes for a member that had no record of its parent, and `TestEachFault` reported an orphan. The simulation's `RetireTimeout` of 30 s had hidden that | 0f3e21f |
| `restore --resume` after a finished restore created deleted keys again | 1e5b6f5 |
| After an import into a new cluster, a record can have the version that the source assigned next, so a condition on that version applies | `import` adds a random 2^36 to 2^37 to each given version. The 2^44 of a restore would take a daily export and import past 2^53 in about a year. Keys that the import does not write are only documented |

These mistakes lost nothing: old stores with a new log, and the reverse; swapped directories; deleted newest segments; a replaced manifest before a backup; and an old copy laid over a directory or renamed in place of a running node's, with which the node refuses to start. A revoked or expired certificate stops the writes of an open connection.

### Tests that became less strict

| Test | Change |
|---|---|
| `TestBusyShardCutsOverDespiteSlowReplication` | It accepts a cutover on any machine. Even so, at 300 ms it missed its 1.5 s on 3 of 24 seeds at deea0c2. At 7744f2b none did, and one missed the limit of the write pause |
| `TestSnapshotDoesNotSpreadCorruptionThatFollowsItsStart` | It checks the receiver, and no longer that the sender notices |
| The slow move | 20 s of load instead of 60 s, with snapshots four times as slow, and no variant with a contended disk |
| The snapshot of a restarted frozen parent | No contended disk, whose mechanism is gone |
| `TestProbesOfALoweredCapBecomeRare`, which is new since 7744f2b | Its limit of 1% now covers 5 minutes after the first 30 s, instead of 20 s after the first 12 s, because the scheduler now probes |

`test/faults` now allows a pause of 1.5 s instead of 2 s; the simulation still allows 2 s. The set-up of `TestReadsWritesAndBegunSplitContinueWithoutSystemShard` timed out on 3 of 24 seeds, because a status query did not make an idle, cut-off leader step down. It now proposes an entry, with the same assertions.

`TestBusyShardHandsOverToFollowerWithMoreCPUHeadroom` failed on 3 of 48 seeds at deea0c2, and on none at 7744f2b. After the product's fix in 377bce0, it and the 300 ms cutover pass all of those seeds unchanged. **Do not run these two busy-shard tests with dozens of seeds in one process**: that very probably exhausted a 125 GB machine.

Not checked on real processes: wrong clocks, unsynced writes, full disks, separate machines, TLS under load, and the length of the pause at a cutover. Not read: placement, the leadership policy, most of the directory, the disk scheduler, the log's segments and the CLI.

## Audits of the changes since 9ca7879

The first read the changes up to 104af31. At cd0c2f2 and about f1ec928, it found no wrong answer in six histories of 90 s (861,544 writes, 163 faults), 600 splits with faults, 540 simulation seeds and scripted mistakes of operators. It found a removed learner's store that stayed for five minutes, and [long pauses after brief partitions](cutover.md#faults-that-end-early). Pauses of 2.5 to 3.3 s without relays, after a brief one-way partition of the leader, are not traced; at 84ce891, 90 brief partitions without relays paused for at most 1.05 s. A reply that its lane refuses for 4 s is also dropped without notice.

It listed tests that became less strict, and are not restored: `TestCapOfOperationsIsFound`, `TestEachActionLowersThePotential`, two scenarios on uniform disks, the stress test's split, the directory's packet model without delay or reordering, and the replacements of the tests of catch-up and of the client's throttle.

A second, short one at 8c3209c ran four histories of 45 s, the fault tests through relays and 150 new seeds, without a violation. It read the relays' repetition of writes, and found no way to apply one twice. It refuted our claim that only the fault injector loses a forward without notice: so did a connection that broke after the peer had dialed again. That is fixed. It also warned that an injected partition heals at once, whereas TCP waits for its next retransmission, so measured pauses may be too short.

## Audit of transactions and watches

`TestTransactionHistory` in `test/faults` sends transactions and plain requests for 24 partitions, through Go clients and unary gRPC, with timeouts from 5 ms to 3 s. Each fault races a split, and a move follows. Every fourth adds a backup with its restore, and a burst of 1,000 requests.

| Promise | Check |
|---|---|
| Atomic and exactly once; *rejected* and *conflict* never apply | each transaction's unique value has one event on each of its keys, or none; each counter ends at the sum of its applied increments |
| Strictly serializable; a part once seen implies the whole | no cycle among the writes, gets, conditions, conflicts, plain reads and real time |
| An idempotency key has one result | two concurrent calls and a later one must agree |
| Bounds hold; a counter is exact within one partition, or with a get | every event is within the bounds; the result equals the event of its version |
| A backup holds whole transactions | it is one read in that graph, and its counters add up to zero |
| A watch has no gap, repeat or reordering, and no expiry under a lock | it supplies each key's order, and a second watcher, which resumes every 1.5 s, must agree; a transaction that reads and writes a key saw the preceding event |

No run found a violation. All shared three cores of a busy machine.

| Run | Faults and splits | Moves | Restores | Calls: applied, conflict, rejected, unknown | Plain reads |
|---|---|---|---|---|---|
| Before the fixes below, with wiped disks and corrupt tables | 40 | 37 | 10 | 25,702; 3,274; 12,072; 7,164 | 25,160 |
| After fixes 1 to 4, with gateways, the gate of follower reads open, and tables copied in every snapshot | 60 | 60 | 15 | 28,773; 4,005; 16,484; 9,015 | 28,278 |

After all fixes, the default run and the one after an upgrade from 7502f6a each passed 8 times with `GOMAXPROCS=32`. With eight faults, the test caught 7 of 10 seeded bugs. It missed `txn-commit-forgotten-early`, `txn-decisions-not-inherited` and `txn-unknown-commit-aborted`, which need a fault between two particular steps.

These probes were not kept:

- While a home had no majority, a full table of 32 MiB passed through three moves, both cuts and a restart of its nodes. Its keys were readable 0.12 s after the home returned.
- 32 watchers with `IncludeExisting` began during 16 faults, over partitions of several pages, and resumed often. After 593,419 events, each equalled the final scan.
- The result of a get of 1 MiB was replayed by its idempotency key, also after a restore.

| Finding | Before | Fix | After |
|---|---|---|---|
| 1. A coordinator retained the whole frame of each prepare's response, uncharged | 1,000 callers with 128 gets of 1 MB: 749 and 780 MiB, under a limit of 512 | copy the records, and charge them | 345 MiB |
| 2. `backup --per-shard` needed a moment without locks | no progress while checkouts ran | wait only for the intents that precede the read | finishes |
| 3. A batch or load needed all its keys unlocked at once | 500 busy partitions, at worst: 2.1 s and 1.4 s | serve the prefix before the lock | 0.2 s and 0.6 s |
| 4. A scan resolved abandoned locks one at a time | 1.1 to 2.5 s in ten trials, against the promised 2 s | behind an overdue intent, name the later ones too | at most 1.06 s |
| 5. A get of a large value counted as a small write | beside 1,000 such callers, a plain put took up to 3.5 s | count its bytes | 0.63 s |
| 6. A transaction's own intents could fill the table | 40 changes of TTL of 1 MiB each: *overloaded* until the timeout | a limit of 16 MiB | invalid |

What remains: a write is classified only after its first fetch, and a transaction has up to 128 prepares. Beside 1,000 callers that each read or conflict with 64 to 128 values of 1 MB, a plain put still took up to 2 s, though none failed. Not checked on real processes: wrong clocks, old disks, unsynced writes, TLS, watches over plain gRPC, and transactions during the last step of an upgrade.

## Audit of the changes since 7502f6a

A model that wrote none of them added four schedules to `test/replay`, which need a `-duration` of at least 1m. All runs had three cores of a busy machine, and commits up to a191797.
The replay checks P1 to P3, exactly once, that *rejected* never applies, `SettledAt`, both bounds of a TTL, consistent backups and equal replicas.

| Schedule | Runs | Applied writes | Result |
|---|---|---|---|
| Each fault inside an overload, with 200 clients on gateways | 2 | 334,009 | no violation, among 123,450 rejected writes |
| Random upgrades and downgrades between faults, then the whole upgrade; twice with the client of 7502f6a | 5 | 1,251,739 | no violation; a node exited in the first |
| A rolling upgrade on slow disks | 1 | 260,605 | no violation |
| Outages of 12 to 32 s, some with an old disk | 1 | 254,158 | no violation |
| Random faults, on nodes with the race detector | 1 | 27,969 | no violation or race |
| Two killed and resumed commands of each import, with repeated keys, deletes, splits and faults | 2 | 93 imports | each key once, with its last line. A mark that forgets its position was caught in the first import |
| `bench onsale` at 100,000/s offered and 29,540/s served, with five faults inside splits | 1 | 1,658,942 | no violation; pauses up to 0.71 s. It exited with 4, because only one or two replicas verified each split |
| `test/faults` through gateways: 60 splits with 29 faults, and 20 trials of the pause (P4) | 2 | 44,174 in the first | no violation; pauses up to 1.02 s |

900 new seeds of `TestRandomFaults` passed. Another cluster refused a bound certificate in ten commands of each release, and over plain gRPC.

**Findings,** all fixed:

- **The marker of compressed entries moved from 64 to 128.** It was defined as the limit of the effects' flags, and watches added a flag. A node of 7502f6a exited on a new leader's entry, and
  the new release misread those of 7502f6a. No test saw it, because leaders compress only on a contended disk. The marker is now a literal, and `TestCompressedEntriesKeepTheReleasedFormat` holds bytes
  that 7502f6a wrote. A comparison of both trees' constants with `go/types` found no other unintended change, but could not evaluate those that depend on an import.
- [Resumed leaders](bug-limit-3-resumed-leader.md#third-fix-the-entries-that-no-checksum-covered) kept divergent entries during an upgrade, and beside truncated logs.
- [The recovery of a lost shard](bug-ops-5-recovery-resurrects-rows.md) failed beside locks, and accepted another cluster's backup.

**Not checked on real processes:** wrong clocks, which no flag injects; unsynced writes, full disks and a real virtual machine. The long outages do not assert that the log, and not a snapshot, did the catching up.
By reading, `--lost-shards` probed each replica once, so a mistyped shard that was electing a leader passed for lost. It now probes for 10 s.

## Audit of the changes since 46aac38

By a model that wrote none of them, on a crowded machine. No run on real processes lost a write or gave a wrong answer.

| Promise | Check |
|---|---|
| P1, P3, exactly once; *rejected* never applies | `test/replay`: each write's marker and counter against the final scan; equal replicas |
| P2, also from followers | each read and conflict must match a position of its partition's log, in real-time order |
| Both bounds of a TTL, `SettledAt`, consistent backups, range deletes | the same replay; one put in six has a TTL |
| P4, transactions and watches | `test/faults` |

The replay's workers wait for responses, which the pacer is built to leave unpaced. The new `TestFaultsUnderOpenLoop` adds 2,500 writes/s, each followed by a read, with `--eager-follower-reads`.
Builds with added print statements showed which mechanisms ran. *Small log* also means segments of 1 MiB, 8 MiB retained, and index files without a hold; with the defaults, no start read an index file.

| Run | Commit | Applied writes | Reads | Faults, splits, moves | Coverage |
|---|---|---|---|---|---|
| Rolling upgrade, with the test and client of 7502f6a | baf6bd40 | 146,545 | 99,071 | 28, 46, 45 | |
| Open loop, direct and through gateways | baf6bd40 | 323,363 | 355,023 | 41, 70, 43 | |
| The same, `GOMAXPROCS=1` | 95049b04 | 635,371 | 579,318 | 44, 84, 73 | 87% of the counted requests in paced windows |
| 13 upgrades and 8 downgrades | 95049b04 | 403,765 | 255,422 | 29, 37, 67 | |
| Long outages | 95049b04 | 338,901 | 214,440 | 8, 46, 34 | |
| Long outages, small log | ef5ebfd2 | 219,447 | 146,771 | 8, 40, 20 | |
| Open loop, small log | ef5ebfd2 | 560,585 | 552,883 | 55, 91, 83 | 84% paced; 915 index files read |
| **Open loop, repeated last**, on four cores | d5c8363a | 407,913 | 424,625 | 47, 93, 52 | 73% paced; 236 sync threads; at least 24,736 follower reads |

`test/faults` passed each of its 11 faults, and transactions with 8 faults, at 9fbaf103. At ef5ebfd2, with the small log and follower reads, it passed 40 consecutive splits, transactions with 20 faults, and 20 trials of the pause.

**Can it fail?** A follower that serves one entry before its read index caused 47 violations in 60 s.

**Findings:**

- [ARCHIVE-1](bug-watch-1-returning-replicas.md#archive-1) and [ARCHIVE-2](bug-archive-2-wait-for-missing-entries.md), in the simulation. Both have since been fixed.
- A backup failed with `unknown method WritePiece` when a node was downgraded while it ran. It exited with 1 and offered `--resume`, which was not tried.

**Not checked on real processes:** unsynced writes, wrong clocks, full disks, TLS, the archive and `shard recover`. SIGKILL keeps the page cache, and the simulation's files have no descriptor, so no fault test would notice a sync thread that omitted its sync. That code was only read. The replay's shards were small, and no run was shown to include an urgent move.
