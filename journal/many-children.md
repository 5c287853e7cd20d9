# One split, many children

## Problem

Halving a shard that is ten times overloaded takes four rounds, each with its own cut, pause
and stale routes. The target was 25 GB into 16 children in 2 s, with one pause of 25 ms.

## The record

| Option | Verdict |
|---|---|
| A new message, converted to `Split` for the API | Rejected. The log, the applied state, the directory and the status would each need both |
| **Lists of parents and children inside `Split`** | Chosen. The released fields stay, and describe the first two children |

Below cluster version 2 the lists are empty, so the entry is the released one, and two accessors
hide the difference. A child holds only its first key. Its range and generation follow from the
parents' descriptors, so the same record describes a merge as two parents and one child. The
first parent's log decides. `Transition` refuses more than one parent, because nothing freezes the others.

Every child reports the record in its status, so all keys together may have 16 KiB.

An old node ignores a field that it does not know, and would split at its median instead of at the
given keys. The command line, the receiving node and the leader therefore each check the version,
and a single key travels in the old field.

## The pause

    splitkv bench onsale --local-nodes 3 --cores-per-node 8 --rate 60000 --share-preload \
        --shard-size 1GiB|25GB --parts 16 --duration 12s --split-at 8s

One quiet machine with 32 cores and one disk. The pause is the longest in any of 16 key ranges, from
the command until 2 s after the children serve. The first version, one run each:

| Children | Shard | Split, s | Pause, ms | p99 of that second, ms |
|---|---|---|---|---|
| 2 | 1 GiB | 0.20 | 20 | 21 |
| 16 | 1 GiB | 0.17 | 32 | 55 |
| 16 | 25 GB | 0.15 | 34 | 49 |
| 64 | 1 GiB | 0.44 | 84 | 305 |

We expected the cutover to be the cost, with 16 Raft groups to start. That was a wrong guess.
A build that logged each step showed all 16 started 3 to 4 ms after the proposal. The pauses
were before and after it, in work that had been multiplied by the number of children:

- All first flushes ran at once. They now share the node's limit on large flushes, by the size of the
  parent's tables rather than by each child's share.
- To refresh the row cache, each child walked every inherited row. It now reads its own range of the sorted tables.
- Every forwarded response carried the routes of all siblings, for the life of the shard. Only a
  sender whose generation precedes the split gets them now, and a forwarding node once for each batch.

These were not measured apart, and other changes to the write path landed with them. Three runs each:

| Shard | Split, s | Pause, ms | p99 of that second, ms |
|---|---|---|---|
| 1 GiB | 0.17, 0.14, 0.17 | 20, 11, 10 | 16, 16, 16 |
| 25 GB | 0.27, 0.18, 0.19 | **40**, 18, 9 | 46, 21, 14 |

In the one traced run with a long pause, it began 3 ms after the begin entry: 16 cuts in parallel had
taken all 8 cores. A cut is about 15 syncs for each child, so on a slow disk they must overlap. A
fixed limit suits only one kind of disk. The next cut now starts when the last has ended or has run for 10 ms.
The figures above precede that change, and its effect has not been measured on a quiet machine.

## With a fault

    go test ./test/faults -run TestCutoverPause -pause-trials 3 -pause-parts 16

Real processes on a **shared** machine (load average about 100). The longest pause of three trials, in ms:

| Fault at the cutover | Follower, 16 children | Leader, 16 | Leader, 64 |
|---|---|---|---|
| Killed | 254 | 175 | 234 |
| Stopped | 680 | 912 | 1,044 |
| Partitioned | 782 | 875 | 1,019 |
| Cannot send | 325 | 880 | 1,032 |
| Cannot receive | 803 | 1,040 | 1,070 |

## On an overloaded disk

With `--rate 120000 --disk-throttle 20MiB --shard-size 512MiB --split-at 40s --freeze-automation`, about
half of the offered writes apply, and the parent has 0.7 to 0.9 GiB in memory. A link split into 16 took
1.92, 0.19 and 0.49 s, and its longest pauses were 265, 179 and 174 ms. The first run was on an earlier
build. Goodput stayed the same. In the last two runs p99 then grew from 0.7 to 3 s, probably because each child
has queues of its own; that was not traced.

## A copy cut on separate machines

Nine nodes, of which three with 8 cores hold the shard, and eight load machines. Disks are capped at
100 MiB/s. 5,000 clients offer 60,000 writes/s over TLS for 55 s, on a shard of 2 GiB. Three clusters
ran side by side. The busiest node of each lost 0.2 to 0.7 cores to its host.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Split, s | 34.7 | 30.7 | 37.1 |
| Failed requests; violations | 0; 0 | 0; 0 | 0; 0 |
| Longest pause in the split, ms | 88 | 140 | 104 |
| p99 of the worst load machine, ms | 56 | 69 | 424 |

Run 3 had three seconds of 500 to 630 ms at the start of the surge, before the split began.
