# The timeline of a surge

## Problem

After [saturated-cores.md](saturated-cores.md), a surge to 60,000 writes/s still often misses its worst second of 1 s, and fails requests if its leader is killed.
**Both remain so.** The load is that of `bench/fleet/surge.sh`. Unless noted, each figure is one run of 7 to 17 s, on 28 cores of a virtual machine whose host took
1 to 7 of the nodes' and drivers' cores, with a shared disk. No run had a violation.

## Where the time goes

From an execution trace of the leader, the nodes' logs, and the drivers' latencies in steps of 0.1 s.

| Seconds | Step | Finding |
|---|---|---|
| 0 to 0.4 | Detection | The leader's core is full from the first 0.1 s |
| to 0.6 | Keys, IDs and the begin entry | |
| to 1.3 | The cut | **The preload of 2 GiB leaves 1,820 tables**, of about 1 MB. Each is linked and then opened, probably for Pebble's statistics. System calls held the processor for up to 42% of the time, against 8% before; directory syncs took 1 to 2 ms each |
| to 1.6 or 1.8 | The children start | They serve no more than the parent did, and then 120,000 to 190,000/s. Not traced |
| 4 to 15 | Moves that only add headroom | In two runs, goodput fell to 37,000 and 40,000/s during them, and the worst second was 3 s. In the one that recorded the cores, all nodes and drivers slowed together, as the host took up to 4 cores |

With the leader killed at 1 s, its successor was elected 0.2 s later in one run, and 0.6 s in the other. Two nodes then serve less than 60,000/s, so the backlog lasts until moves have ended.

## Changes

| Change | Without | With | Result |
|---|---|---|---|
| Placement suspects a node to which the busy leaders have lost their connections | The first three moves, 3 s after the kill, replaced a *live* voter; one did not end. 178,403 requests failed, and goodput was 40,000/s after 15 s | They began after 2.5 s, replaced the dead voter, and took 3 to 4 s. 108,090 failed, and goodput was about 60,000/s from 7 s on | Kept |
| Directory syncs release the processor | Begin to cutover, 0.69 s | 0.72 and 0.80 s | No gain shown; not kept |
| A fourfold demand ends the load window at once, and the next reads the CPU anew | The split command at 0.4 and 0.3 s | 0.3 s four times; 0.5 and 0.8 s | No gain shown; not kept |

With all three, three surges of 45 s on an otherwise idle machine failed no request. Their worst seconds were 3,047, 1,458 and 1,253 ms, and 528, 295 and 236 ms on the other shards.
No run without the changes alternated with them.

`SenderQueue.Push` puts first only the requests that are older than its head, so at a cutover others can wait twice. A merge by arrival, together with the two changes
that were not kept, alternated with 7cb2515 on that machine, in surges of 4 s. The medians lie within the spread of the runs without them.

| Worst second, ms | The sale | Other shards |
|---|---|---|
| 7cb2515 | 799, 1,417, 946 | 210, 295, 226 |
| With the three changes | 1,032, 934, 893 | 199, 184, 210 |

**Wrong guess:** that the children share many tables of the state row. Only 16 tables were under 64 KB.

`TestSurgeOnBusyClusterFailsNoRequest` with its first load and floor passed three runs of three, but with worst seconds of 4.3, 3.3 and 1.3 s. Gateways refuse after 3 s, so that is no margin.

## What to try next

- Merge a bulk load's small tables. The cut and a snapshot both pay for each file.
- Trace the children's first 0.3 s.
- After the kill, some requests ended at about 9.5 s, even when the mean latency had fallen to 0.3 s. The client's own queue is the suspect.

## 9d9bc6a against 5be4dd3

Three alternating runs of the whole script on a machine that ran nothing else. No request failed, and every run missed a limit. Its processors waited 16 to 215 s for the host's in a run.

| Commit | Sale's worst second, ms | Other shards', ms | us a write before the surge |
|---|---|---|---|
| 5be4dd3 | 1,671, 905, 1,286 | 389, 385, 373 | 93, 89, 94 |
| 9d9bc6a | 1,540, 1,147, 1,688 | 307, 424, 465 | 91, 99, 93 |
