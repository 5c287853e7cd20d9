# Packets for each lone write

## Problem

On 300 machines of one core, 110 writes/s a machine made 99% of requests fail. Each machine could send about 4,000
packets a second, and a write cost 77. With 20 writes/s a shard and about one shard for each pair of nodes,
nothing shares a frame. A write needs two appends, two acknowledgements and a reply. TCP adds a bare
acknowledgement whenever a leader sends nothing for 40 ms, which at that rate is 0.9 a write. So the floor is 5.9.

## What went

The middle column is computed from the intervals, for 20 writes/s a shard. The changes were measured only together.

| Messages | For each write | Replaced by |
|---|---|---|
| An empty append with the new commit index, and its acknowledgement | 4 | the next append, or a heartbeat after 200 ms. Control entries keep it |
| Heartbeats every 100 ms, and their responses | 2 | none while appends flow; then one, with no response |
| Pings from both ends of each pair, on a connection of their own | 0.6 | stamps that other messages carry; one exchange a second for an idle pair |
| A heartbeat on each connection each second | 0.4 | any frame in the other direction |
| A bare TCP acknowledgement for most frames, as each direction had its own connection | about 8 | one connection for both directions |

## Finding failures without heartbeats

| Option | Verdict |
|---|---|
| Quiesce after 200 ms instead of 1 s, and nothing else | A dead leader of a shard with a few writes a second would be found after 2.5 s instead of 0.6 s |
| Ping every peer each 200 ms | 30 peers would cost an idle node over 200 packets a second |
| A follower *watches* its leader's node for a second after the last request, and pings it after 250 ms without a round trip | Built. The cost is for each pair of nodes, and is nil at 20 writes/s. It is the largest part at 1 write/s |

A live node no longer proves a working leader. So a node wakes the followers of a leader whose queue runs no tick,
and answers no ping once its own timers have stopped. A follower that wakes asks its leader for a heartbeat before
it campaigns; otherwise one follower with a broken link would depose an idle leader.

## Results

`bench/packets`, 31 nodes with `GOMAXPROCS=2` and 155 shards on a quiet machine of 32 cores, three alternating runs of 5 s:

| | 7744f2b | Now |
|---|---|---|
| Sockets a node | 76-77 | 27-29 |
| Idle: packets a second; % of a core | 136-141; 2.2-2.5 | 32-33; 1.9-2.2 |
| 1 write/s a shard: packets; us a write | 95-97; 13,300-14,700 | 25.6-25.7; 9,800-11,500 |
| 20 writes/s | 19.9-20.3; 3,330-3,750 | 6.5-6.6; 2,570-2,850 |
| 200 writes/s | 4.2-6.9; 483-628 | 2.7-3.5; 515-599 |

24 machines of one core with two nodes each and 240 shards, one run each. The hosts took 8 to 28% of the cores under load.

| Writes/s a machine | Build | Packets a write | p50 / p99, ms | Failed |
|---|---|---|---|---|
| 200 | 7744f2b | 14-17 on three machines, with no idle time | 74 / 332 | 0 |
| 200 | now | 8.9 over all machines | 21-31 / 111-158 | 0 |
| 1,500 | now | | 93 / 338 | 0 |
| 6,800, from four drivers | now | | 200 / 690-910 | 0, and no campaign |
| 200, with 10% loss | now | 12-14 | 63 / 541 | 0; about 12 pre-votes a machine, and one new leader in all |

`TestPacketLimitCausesNoCollapse` limits each simulated machine's packets, with drops and TCP's backoff. At 40% of
the capacity for four messages a write, 7744f2b answered 33 to 44 of 90 writes/s in 0.5 s, and this design all.

## 282 machines

200 writes/s a machine took 8.2 packets each, and none failed. At 1,600, 0.18% timed out. The logs showed three causes,
whose fixes have unit tests, but were not measured at that size by this run:

| Seen | Cause | Change |
|---|---|---|
| Four machines went from about 500 sockets to 1,500 in 10 s, and their round trips to 1-3 s | Once all replicas had failed a slow leader's request, a client tried one other node after another, and each dialed that leader | A client that is connected to two replicas stays with the replicas |
| Timeouts of request connections, each of which made followers campaign | Any broken lane marked the peer as down | Only the control lane does |
| Dials ended with "connection timed out" | `TCP_USER_TIMEOUT` also bounds the SYN, so the first dial had 2 s, not 15 | It is set after the handshake |

## Wrong guesses

- **That fewer packets would save most of the CPU.** They saved a fifth. In a profile at 20 writes/s, a third is
  context switches, a quarter Go's `sysmon`, which polls every 20 us after any system call, and a quarter the log's
  sync; the shares overlap. Raft and evaluation take 8%.
- **That periodic timers on one grid would wake an idle process less.** 1.31-1.40% of a core became 1.26-1.46%.
  Dropped. An idle node ticks half as often instead.
- **That zero-filled log segments would pay for lone writes.** The machines' busy time fell from 72-75% to 68-75%,
  in one run. That does not justify bursts of 16 MiB on a capped disk. Dropped.
- **That an idle pair would settle on one ping a second.** Each node's urgent request replaced the one that waited to
  be carried, so both kept pinging. They have separate slots now, and the higher ID waits 150 ms longer.
- **That timeouts should grow by eight times the queueing delay.** Four caused no election either, in the simulation
  or at 6,800 writes/s above, and each step adds to the pause when a busy leader fails.
- **That splits, moves and transfers need each commit index at once,** as they wait for followers to apply. The
  simulated relief of a saturated network took a median of 22 s instead of 18, over 12 seeds. Letting a learner
  count as current at any latency made that 24. Both were dropped.
