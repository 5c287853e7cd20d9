# Starved voters serve far below their capacity

SURGE-7, found and fixed by models. [The fix](#the-fix) follows the first, failed attempt.

## The problem

On [485 machines](fleet.md#500-machines), a sale's three voters got 0.2 to 0.3 of a core each, and its goodput was about zero for 15 s. In one sale, seconds 31 to 44 applied 127, 7, 0, 0, 0, 0, 0, 0, 127, 0, 0, 127, 0 and 0 writes. A fetch holds at most 128, which pointed at the fetches.

## The cause

1. A leader takes the oldest writes that have not expired. Behind a standing queue, those have almost no time left.
2. It runs up to 16 fetches of 128 writes, however long they take. On a starved node, each waits hundreds of milliseconds.
3. A fetch whose first write has expired is discarded (`RemoveFetched`). Its other writes return to the head of the queue, and the next fetch is again of nearly expired writes. So the work continues, and little is proposed.
4. After 800 ms with a running fetch and no applied entry, the leader reports `FetchStall` and hands over to a voter that is as starved.

The transfers are a symptom, and even help: a new leader's first fetches are of writes that have just arrived.

## In the simulation

21 nodes, 4,000 writes/s through 20 gateways, and a timeout of 10 s. Each node finishes one fetch in 400 ms, so the capacity is 320 writes/s. Goodput is that of seconds 7 to 19, for seeds 1, 2 and 3.

| Build | Writes/s | Changes of term |
|---|---|---|
| Unchanged | 53; 193; 75 | 13; 6; 12 |
| No `FetchStall` | 5; 5; 5 | 0 |
| **Keep:** an expired fetch is evaluated | 0; 0; 0 | 0 |
| **Margin:** the queue refuses writes that expire within twice the last fetch's latency, or within the queue's delay if that is less | 182; 118; 109 | 6; 9; 9 |
| **One fetch** at a time | 309; 235; 235 | 2; 4; 4 |
| One fetch, and the margin | 320; 320; 320 | 0 |

The model matters. At 5,000 writes/s, when all 16 fetches ended together each 800 ms, credits drained the queue and goodput stayed at 480 writes/s or more. When they ended together each 1.2 s, the term changed 17 times in 20 s. Packets cost nothing in these runs.

## In real processes

Three voters and 16 gateways with `GOMAXPROCS=1` and data on tmpfs, with automation frozen. `bench onsale` offered 5,000 writes/s from 400 clients for 20 s. SIGSTOP and SIGCONT let the voters run for about 1 ms in 29. The machine was crowded, so only the rows of one group compare, and only roughly: its builds ran at the same time.

| Group | Build | Writes/s | Fetches that had expired when they ended | Unknown writes |
|---|---|---|---|---|
| 1 | Unchanged | 714; 620; 1,081 | 25; 30; 19% | 5,783; 9,247; 1,616 |
| 1 | Keep | 572; 625; 1,257 | 10; 7; 7% | 14,446; 17,475; 6,362 |
| 1 | Margin | 1,048; 1,081; 531 | 4; 6; 9% | 964; 2,150; 5,588 |
| 2 | Unchanged | 1,613; 1,381; 1,595 | 11; 15; 14% | 863; 6,048; 2,737 |
| 2 | One fetch, and the margin | 1,010; 1,675; 929 | 4; 3; 3% | 902; 10,185; 10,990 |

In group 1, a fetch that yields waited about 200 ms to start at the median, and up to 1.7 s. So real fetches wait together more than the test's do.

With 1 ms in 46 and 24 gateways, one run of each, goodput was zero for the last 15 s, and 47% of the fetches expired. It also fell to zero with keep, with the margin, and with fetches that never yield. **So a second cause exists, which was not traced.** Receiving and refusing may take such a node's whole share. No real run logged a `FetchStall`.

## Why the first attempt changed nothing

The margin ends most of the wasted fetches, but showed no gain beyond the noise in real processes, and it changes the refusals of every overload. One fetch at a time was worse there in two of three runs, and would cost a shard on a slow disk its parallel reads.

Next, measure the margin on reserved cores, with a bound on the running fetches that follows their latency. Also check how a queue of seconds forms in the leader despite credits. A guess: a new flow may send 256 to 1,024 writes before its first reply, and each transfer or split makes 64 new flows.

## The second cause

Three voters at `nice` 12 or 13 beside a busy loop got 5 to 7% of a core, on exclusive cores. 64 clients offered 20,000 writes/s through 24 gateways, with automation frozen. A patched build counted each second's messages. In a run that applied nothing for 16 s:

| Node | Each second | Why |
|---|---|---|
| The leader | received 7,000 to 21,000 requests, and ran its Raft task once in 1 to 9 s | A gateway gives up a call after 0.7 or 4 s, **and reused its credit**. Each of the 24 so sent about 1,024 more, whatever the leader answered |
| Each follower | received 4,000 requests in 600 to 1,400 messages, and 200 to 300 probes | The leader was suspect after 200 ms of silence, so gateways searched for another every 20 ms, asked for routes every 50 ms, and probed every 100 ms |

So receiving took all their CPU, and commits took 1.7 s. The credits then grew with that commit time: their bound for saturated cores applied only to a process with 35% of them.

## The fix

| Change | Where |
|---|---|
| A call that is given up keeps its credit until the next reply | `credit.Window` |
| The bound on credits also holds when other processes take the cores | `flowSignals` |
| Probes, searches and route queries follow the receiver's round trip and silence, up to 500 ms. A leader that answers is not suspect, and its followers get no probe | the gateway |
| A flow that has lacked credit sends one forward in each eighth of a long latency | `flow` |
| A fetch of over 750 ms halves the number that may run, and writes that would expire during the next are refused. A fetch that ends is no stall | `writepipeline` |

The last row alone passes `TestStarvedVotersServeNearTheirCapacity`, which was the known bug's test. The others have unit tests in internal/node/gateway/slow_leader_test.go and `TestServiceHasTheCoresThatASaturatedProcessGets`. They were not measured one by one.

### Results

The same set-up at `nice` 13, about 5% of a core each. Writes/s over 12 s, with the builds alternating. The closed loop has 1,600 callers.

| Build | Closed loop | 20,000/s offered | Share | Unknown writes |
|---|---|---|---|---|
| dfe8f7e1 | 4,310; 3,503; 4,516 | 2,527; 2,647; 2,203 | 59; 76; 49% | 21,060; 7,600; 11,723 |
| Fixed | 4,139; 5,676; 4,685 | 7,065; 1,850; 3,388 | 171; **33**; 72% | 177; 9,040; 6,357 |
| With the first two failed changes below; an earlier series | 3,762; 4,728; 7,226 | 5,865; 8,282; 5,046 | 156; 175; 70% | 1,162; 255; 2,580 |

**So the target of 70% is met in two runs of three.** No second of the fixed build's runs was without a write, but some had under 200. On 160 one-core machines, three sales of 10,000/s had 368,548 failed or unknown requests before and 94,417 with the last row's build, in one run each; one sale still served under 1,500/s for 5 s.

What stands in the way, by inference: each of these runs had a hand-over between equally starved voters, and a new leader gets 256 requests from each gateway, over a second of its work, before it can grant anything. The last row bounded that. It needs a way to tell a starved leader from a distant one before the first reply.

### What failed

- **Closing a flow's initial credit** when its first reply takes 200 ms, and **dropping to the least credit at any timeout.** A leader 300 ms away looks the same at first. `TestBusyShardCutsOverDespiteSlowReplication` paused for 3 s with the first, and failed 4 seeds of 10 with the second, against 1 without either.
- **Wider spacing for every slow flow.** Across zones, 26% of the writes with a timeout of 250 ms were rejected.
- **The margin for every fetch** cost an ordinary overload with a timeout of 1 s a little goodput: 8,929 writes/s, where the test requires 9,000.
- **A slow start of two fetches** also passed the simulation, but changes every new leader.

## The expected failure

Three voters with a sixteenth of a core each, three other gateways and 20,000 writes/s served 2,000 to 8,000 a second until the run's last two, with two hand-overs between them. So that set-up did not reach zero. The starved followers still forwarded up to 3,500 requests a second and refused up to 5,000, because each compared its CPU only with its fellow voters'. They now [compare with all peers](bug-surge-8-starved-node-after-zone-loss.md); the gain was not measured.

`TestKnownBugStarvedVotersOfOverloadedShardServeNothingForSeconds` has 20 gateways, and charges each voter for what it receives. No write applies for 3 s. The gateways' initial credits outlast the 0.8 s of a `FetchStall`, so each leader hands over, and the next gets such credits again. Real processes have not logged that stall, so the test's trigger may differ from theirs. Not tried: giving a new leader's flow the credit that the last leader granted.
