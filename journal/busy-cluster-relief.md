# Relief on a busy cluster

## Problem

With credits and home gateways, an overloaded shard no longer collapses while automation is frozen. With automation on, it still failed thousands of
requests, and its goodput fell to half for several seconds: relief itself was the remaining harm. The goal is no failed request, a worst second of 1 s
for the sale and of 250 ms for the other shards, and goodput never below 80% of the unsplit shard's.

Unless noted, a row is **one run** on an otherwise idle 32-core virtual machine with one disk. No run had a violation.

```sh
splitkv bench onsale --local-nodes 18 --cores-per-node 1 --node-arg=--memory-limit=3GiB --no-split --surge-at 5s --duration 20s \
  --shard-size 2GiB --rate 60000 --connections 4000 --background-shards 64 --background-rate 1000 --background-shard-size 2MiB
```

## Where the harm came from

These runs had row snapshots, and an unsplit capacity of about 42,000/s. The host delayed the cores by 0.04 to 1.3 s a second, most in the last row.

| Variant | Cutover, s | Lowest second, writes | Failed or unknown | Worst second: sale; others, ms |
|---|---|---|---|---|
| Frozen | | 32,000 | 143,772 | 7,635; 130 |
| Relief as it was: 15 children, then 42 and 52 moves | 2.1, 2.3 | 24,000, 20,000 | 23,012, 4,592 | 8,356, 8,258; 434, 647 |
| Leaderships shed during the split, and no moves | 2.1 | 35,000 | 0 | 2,507; 165 |
| The same, with moves held to 20% of the core | 1.9 | 32,000 | 0 | 2,540; 157 |
| No moves, and 6 children | 2.0 | 32,000 | 0 | 1,982; 209 |

So the split alone ends this overload, because three nodes then lead. The moves began at the cutover, four or more on each core, and took the capacity
that should have drained the backlog. [relief.md](relief.md) had given snapshots most of the core on purpose, which suits only an overload that no split can serve.
Each child also adds about 15 syncs to the cut: 15 took 0.5 s from begin to cutover, and 6 took 0.3 s.

## Changes

| Change | Evidence |
|---|---|
| Unmet demand for two samples, on cores that the node itself keeps 75% busy, is saturation. The leader reports it at once | The split command came after 1.3 to 1.5 s, and now after 0.7 to 0.9 s; on six nodes, after 0.3 to 0.6 s |
| Other shards' leaderships leave while the split runs | Not measured alone |
| Children hold about 512 MiB, not 128 | The last row above |
| If the children's demand fits their nodes, moves wait 3 s | The third row above |
| A node sends one snapshot for each saturated core | Not measured alone. It replaced the 20% of the fourth row, since a step's duration is mostly its wait for the core |
| A move's fixed cost counts as 256 MiB, not 32, so small quiet shards wait for the children | 29 such moves had run within 2 s, beside the three that mattered |
| A leader's rates restart after a fourfold jump | Otherwise a decision after 0.5 s sees half of the capacity, and a child that fits could split again |
| A node whose children have not all reported gets no work | In one run it looked idle for one round, and received a replica and a leadership |

**Wrong guesses.**
- The first fast detector required 90% of the CPU, and gained 0.1 s. Its reading passed four timers of 250 ms: the CPU's window, the node's sample, the shard's and the report's.
- It also counted unmet demand in four samples of eight as a backlog. One run on a disturbed host then split a child for a "saturated network". A stall shows for a whole window of four samples, so it now takes six in a row.
- We expected a step of a snapshot to take its CPU time, 1 to 10 ms. On a saturated core, the copy of a table took 30 to 430 ms, and each yield 10 to 100 ms. With a yield after every step, no child of 230 to 350 MiB arrived within 10 s. Steps now run for 8 ms between yields.

## Bulk loads (SURGE-3)

A load saturates whatever it is given, and then ends. Its leader reports its bytes apart, and placement counts them in a node's *capacity*, but not in the *work*
to be relieved. So a load alone, or beside an even or light load, causes nothing, while a sale beside an import still splits. Ignoring every node that
receives a load was rejected for that last case. Preloading four shards of 256 MiB on six one-core nodes caused 23 commands for saturation at 7502f6a, and now causes none.

`bench onsale` used to scatter its shards even if they existed, which exempted them from relief for ten minutes. It now does so only after splitting.

## Results

These also include file snapshots, and credits that are weighted by wait, but neither the 8 ms turns nor the higher fixed cost of a move.

| Offered | Cutover, s | Lowest second, writes | Failed or unknown | Worst second: sale; others, ms |
|---|---|---|---|---|
| 60,000/s | 1.6 | 41,000 | 0 | 934; 204 |
| 90,000/s | 2.0 | 48,000 | 0 | 2,458; 313 |
| 180,000/s, with a driver that fell behind | 1.3 | 19,000 | 1,036,364 | 11,534; 1,450 |

With every change, and a bound on a saturated leader's credits. The first two rows have 5,000 clients in eight processes, and three zones:

| Offered | The cores' wait for the host, s | Lowest second, writes | Failed or unknown | Worst second: sale; others, ms | A child's move, s |
|---|---|---|---|---|---|
| 60,000/s for 45 s | 23 | 23,000 | 6,128 | 8,192; 352 | 15 to 28 |
| 60,000/s for 17 s | 1 | 53,000 | 0 | 504; 161 | 5 to 8 |
| 150,000/s for 13 s | 8 | 34,000 | 618,401 | 9,699; 836 | 6 or more |

**So the goal is met only on a quiet host.** In the first run, the three leaders together served less than 60,000/s, so moves began during the backlog, as they should if
no split suffices. Whether the host's cores, its disk or those moves held the rate down was not traced.

## The test in CI

`TestSurgeOnBusyClusterFailsNoRequest` has six one-core nodes. Each row is one run of each build; the last two ran both side by side.

| Surge | This build | 7502f6a |
|---|---|---|
| 1.3 times what 2,000 clients get; the present client for both | passed, twice | passed: its collapse needs its own client |
| 1.4 times what 3,000 clients get, on a disturbed host | 4,422 requests failed | 769,780 failed |
| 0.9 times what 16 clients get, about 1.2 times what 3,000 do (kept) | passed | 44,797 failed |

## What remained

[saturated-cores.md](saturated-cores.md) continues from here.

- **Three times a node's capacity is not relieved in 10 s.** A split gives at most about twice the capacity. The rest needs moves, and a saturated core sends about 30 MB/s: each step, pull and
  socket write waits for a turn of the requests, and the window is 4 MiB. Snapshots need a guaranteed share of the core, and a larger window.
- The second of the cutover can fall below 80% of the unsplit goodput. The cut's syncs and the rerouting of the backlog are the suspects.
- On a saturated network, leaders count as slow one after another, and the split then gives all children to one.
- The gain of the floor on a core's capacity (`minCoreCapacityShare`) is shown only in the model. Without it, one run made four more splits after the backlog had ended; with it, one run split one child, during the final scan.
- Long scans, as of an export, still count as demand.

## The surge test needs idle cores

`TestSurgeOnBusyClusterFailsNoRequest` passed three runs of three on a mostly idle machine, with capacities of 70,000 to 83,000/s and worst seconds of 1,876, 774 and 1,032 ms.
It failed once while another test suite was pinned to two of the machine's cores: the capacity measured 24,735/s, and no split came. No request failed in that run.
