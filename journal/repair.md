# Restarts and repair under load

Three failures were left by the runs in [separate-machines.md](separate-machines.md) and [promise-audit.md](promise-audit.md). All figures below are from one machine that was shared with builds and other benchmarks. "Before" is 3db0fe2. The later runs of the new code also had the changes to clocks, transport and retry storms that were made alongside.

## A rolling restart refused requests

One rolling restart of three, at 60,000 writes/s, served about 45,000/s for 25 s after its second node stopped. Its logs are gone. **That plateau was not reproduced, so its cause is not proven.** Two ways to refuse requests after the second stop were reproduced, and both are closed.

The set-up was three nodes of 3 cores behind a loopback proxy that delays each direction by at least 1.5 ms, with every node's metrics read each second. On equal nodes with a 2 GiB shard and 20 s of downtime, the old code refused nothing. That run spoke against several guesses:

| Guess | Observation |
|---|---|
| The window is too small for one follower | Two nodes carried the full rate through each outage |
| The log that is kept for the stopped node | It stayed within its usual 660 MiB |
| A cold row cache | A node led from the second in which it had caught up, and refused nothing. Only leaders fill that cache, so a restart changes nothing. The page cache was warm; a reboot was not tried |
| The disk scheduler stays slow | Not excluded: this disk has no cap, and `--disk-throttle` bypasses the estimator |

### A follower was current with a full flush backlog

A catch-up writes the log at three times the write rate, and the log goes before flushes. With the restarted node's disk capped at 70 MB/s, twice what the steady log and flushes need, its memory tables reached their limit of 384 MiB. It applied the last entries as soon as one flush ended, so `cluster status --wait` returned while its storage pressure was near 1. As leader it then refused writes for about 2 s.

Heartbeat responses now carry the pressure. A follower is reported as current only if its pressure is no higher than the leader's. A fixed limit was rejected, because on disks that are all busy `--wait` would never return. The test for a cutover or a learner's promotion is unchanged, so that relief is not delayed.

| The restarted node is made leader as soon as `--wait` returns | Before | After |
|---|---|---|
| Refused requests | 32,713, 17,090, 0 | 0, 0, 0 |
| Worst second's p99 | 1,393, 1,335, 1,012 ms | 113, 49, 58 ms |
| From the node's start until `--wait` returns | 13.1, 12.8, 13.8 s | 18.6, 16.0, 13.8 s |

### The successor was chosen at random

Leading took 2 cores and following 0.5. The separate machines differed by up to a factor of two, so one of them could be a good follower and too slow a leader. That fits a failure in one run of three which lasts about as long as one node's turn.

All followers do the same work, so their CPU utilization ranks their machines. A leader now hands over to the follower with the lowest pressure and, from 5,000 requests/s, with a mean utilization within 1.25 times the lowest. Quiet shards still choose at random, or all of a node's leaderships would go to one peer.

| The restarted node has 1 core instead of 3 | It is made leader, as the old draw did half of the time | After |
|---|---|---|
| 60,000 writes/s: refused, worst second's p99 | 0, 469 ms | 0, 111 ms |
| 80,000 writes/s | 19,874, 1,368 ms (one run) | 0, 73 ms; 0, 77 ms |

An election after a crash does not use this ranking. A full rolling restart of equal nodes with the new code refused nothing, as before.

## Two seeds timed out on a slow repair

Both cap snapshots at 32 KiB/s. A simulated store never compacts, and its 2 KiB tables make it grow about as fast as that. So every second for which a repair starts late adds at least a second of copying, and the seeds magnify three real delays:

1. **A split waited for a wiped voter from the start of each term.** A running split blocks the voter's replacement. The directory had declared it dead at 41 s, and the split aborted at 67 s. The node's silence now counts, which outlasts a term.
2. **A split by size discarded a running snapshot**, twice. It now waits. A saturated shard still splits at once.
3. **A transfer saw one round too late that its drafts did not converge.** It now measures a draft before it sends it.

Each change was applied alone to the commit on which the seed failed. The table gives the simulated time at which the final check began.

| Seed | None | 1 | 2 | 3 | All |
|---|---|---|---|---|---|
| 951764 at c9f8260 | timeout | 59 s | timeout | 131 s | 59 s |
| 941353 at 0e96760 | timeout | timeout | 73 s | timeout | 52 s |

360 further seeds passed. Not built: installing the first draft and sending the rest as log, and deferring the sender's compactions for a voter's snapshot as for a move's.

## A zone's repair saturated the machines

The set-up was 45 nodes on 9 cores, each core a machine, in three zones, with 627 shards, 27 on-sales of 300 writes/s and a dead-node timeout of 10 s. The system leader's zone was stopped with SIGSTOP. The repair raised p99 fourfold. It did not reproduce the 5.9 s pause or the system shard's election.

Wrong guess: that moves lacked a limit for each machine. They had one of 16 already. A CPU threshold cannot replace it: the cores were 97% busy before the repair began, because smaller batches use whatever is left, and a process does not see its neighbors. A profile showed no dominant cost of a move; the largest item, 20%, was populating the growing heap.

What does rise is delay. Each node now reports the median excess of its pings' round trips over their minimum, which leaves out distance. A machine with a mean of n times 2 ms has 1/n of its slots. The mapping has no state, so a new system leader needs none. Relief keeps all slots, because it is what ends a delay.

| During the repair | Fixed 16 slots | By delay, at least 1 | By delay, at least 4 (kept) |
|---|---|---|---|
| Median second's p99; about 50 ms before the repair | 228, 211 ms | 143 ms | 94 ms |
| Longest write pause | 687, 590 ms | 361 ms | 348 ms |
| Duration | 10, 11 s | 20 s | 21 s |
| 90 nodes, 927 shards, 400 writes/s each: p99, pause, duration | 330 ms, 785 ms, 21 s | 167 ms, 867 ms, 59 s | not run |

Each figure is one run, and the two paced columns differ by less than the noise. With 90 nodes the delay was high without any move, and such pauses also occurred outside the repair, so the floor of 1 only made the repair longer. The cost remains: on saturated machines, shards have two replicas for about twice as long. In the directory's simulation, where each move adds 5 ms to its machines and takes 8 s regardless, the mean delay fell from 33 to 11 ms and the repair took 259 s instead of 104 s. At 0.1 ms a move, it took the same time as before.

Pings do not wait for the disk, so this does not slow a repair that only a shared disk limits.

## Why a repair paused writes

A zone's repair on 30 saturated machines paused one shard for 2.5 s. That run's logs are gone, so what follows
is a mechanism that gives such a pause, not proof that it gave that one.

**Wrong guess: the moves themselves.** In the simulation, six machines lost a zone and repaired 17 shards with their cores
stopped 80% of the time, 100 ms syncs, or 50 ms links. In 16 runs no write took longer than at the loss itself, 1.0 s.

**The trigger is a stall of one process.** 54 real nodes on 9 cores, with 600 shards and 60,000 writes/s, lost a zone.
The longest gap between a shard's writes in the repair was 0.55 s on 7744f2b, and 1.09 and 0.57 s on 7cfb11d. In the first
of those, one process logged nothing for 0.7 s while the five others on its core ran. In the second, each of the eight longest gaps
overlapped a garbage collection on one of the shard's nodes, of 0.3 to 0.9 s, although a process collected for only 2% of the time.
Three voters hide such a stall. Two cannot.

**The protocol then multiplied it.** The simulation stalled one of the two voters at a random point of a repair:

| Stall | Longest write beyond the stall: 7744f2b, 16 seeds | b748b3a, 16 seeds | e3ae200, 40 seeds |
|---|---|---|---|
| Leader, 1 s | 16 ms | 31 ms | 31 ms |
| Leader, 1.3 s | 1,737 ms | 1,731 ms | 109 ms |
| Follower, 1.3 s | 572 ms | 81 ms | 120 ms |
| Follower, 1.7 s | 1,017 ms | 638 ms | 174 ms |

- A gateway tries a silent leader last. The next member was the *dead* voter, which it had not tried lately and so did not
  suspect. Writes waited there until their client timed out, because the leader came back in the same term, and no
  new route ended the forwards. Nodes that answer no ping now come last of all. This alone is the leader's row.
- In joint consensus, a returning voter granted two queued pre-votes at once. The repeat after the split vote waited for the
  ranks of all voters, the dead one's too. Now the first of the actual candidates waits for no rank.

A stall of one of two voters still pauses the shard for its own length.

## A new system leader restarted every timeout

| Option | Verdict |
|---|---|
| Store dead nodes in the system shard | It puts liveness in the log, and misses a timeout that is partly over |
| The leader tells its followers | It misses the time without a leader |
| Each node's full report says how long its peers have been silent | Kept. A new leader asks for full reports anyway, so a steady cluster sends nothing more |

The shortest silence counts, so one node's broken link condemns nobody. A peer that has never sent a message is left out, or each new learner would restart the timeout. The leader still decides nothing for 4 s.

A partition can heal under a new leader. A returning node that no peer has reported on must then give grace to those with backdated timeouts too. Without that, `TestPartitionThatHealsUnderANewLeaderStartsNoRepair` sees 2 moves.

| Cost of a change of leader | Before | After |
|---|---|---|
| Simulated, 30 s timeout: during the timeout; during the repair | 19 s; 27 s | 0.75 s; 0 s |
| Real processes, 10 s timeout: no move begins for | 10 s | 4 s |
