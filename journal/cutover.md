# Shortening the cutover

Every figure is from one 32-core machine that other builds, tests and benchmarks
**shared** (load average 20 to 115). Counts and simulated times are exact; real times
are upper bounds.

## Problem and floor

The pause was 8 to 29 ms on loopback and 57 to 278 ms on separate machines, and the
split's second was often the worst. A throwaway build logged the time of each proposal,
sync, commit and crash point on all three nodes. After the commit entry C had applied, it showed:

| Step, in sequence | Round trips | Syncs | Other |
|---|---|---|---|
| Encode the retry table, and copy it for each child | | | 5 to 7 ms with 5,000 clients |
| The record that creates the children | | 1 | |
| Vote | 1 | 1 | |
| The new leader's empty entry, then a third copy of the table | 1 | 1 | 1 to 2 ms |
| The first write | 1 | 1 | |

These syncs took 2 to 4 ms each, against 0.7 to 1.7 ms just before, while the staging
directory was being deleted with directory syncs on the same disk.

The floor is the last row: a child's first write is a write. A child on another node
needs one more round trip, half to learn of C and half to return the responses.

## Appointing the leaders

| Option | Result |
|---|---|
| Record a vote for the named leader in term T+1 at creation | Not built. The leader must sync that record before it sends an entry, or a restart could lead T+1 twice |
| Put a random number of the leader's process in C | Not built. It is safe, but changes two formats |
| Keep both children on the parent's leader, and transfer one later | Not built. The transfer has the same election, and relief comes later |
| **Lead in T, the term of C** | Chosen. No child replica can be elected in T, so the term is free |

`internal/shard/raftgroup/appointment.go` has the argument. The replica accepts only if C was not
in its log when it started, which needs no new state, because applying follows the sync.

Five things were not obvious:

- Raft probes each follower with the empty entry and sends nothing more until it is
  synced, so the first version still took two round trips. A scripted test showed it.
  Every replica of a child has C, and the leader now tells Raft so.
- Nodes delete a stale parent once its children's routes have a term, because an election
  proved a majority. A route now has no term until an entry commits.
- The gateway recognized a deposed leader by a higher term. A child's can be equal.
- The 30 ms fallback election had been harmless. Now it deposed a leader that had
  proposals: 5 of 30 seeds of `TestRepeatedCutoversHoldNoRequestUntilTimeout`, seven
  splits each, left a write unknown with no fault. With 230 ms, none did.
- A late leader could start between another replica's pre-vote and its vote request.
  That candidate deposed it, could not win, and the child waited 600 ms. A leader that a
  response deposes now campaigns after 30 ms.

## Each change's gain

`--rate 30000 --connections 5000 --shard-size 64MiB`, with 1 ms added to every message
between nodes by the tracing build. Three rounds in alternation; a commit took 3.3 to 4.5 ms.

| Build | C applied to first commit, same node, ms | Other node, ms | Pause seen by clients, ms |
|---|---|---|---|
| Before (`32f9acf`) | 27, 17, 19 | 22, 17, 21 | 30, 20, 24 |
| Appointed leaders | 16, 12, 15 | 16, 15, 48* | 27, 20, 52* |
| And a copy-on-write retry table, encoded by the first flush; no deletion (`d9d437f`) | 4.3, 4.0, 11* | 12, 8.8, 40* | 14, 10, 51* |

In the runs marked * the driver itself sent 16 and 28 ms late. Two later rounds, of the first
build and of the last with all that had landed since, gave 26 and 20 against 4.1 and 4.8 ms on the same node, 23
and 23 against 8.4 and 8.0 on the other, and pauses of 26 and 26 against 13 and 17. The last row's changes were
not measured apart; in the traces, C's apply to a leader that evaluates fell to 0.4 ms.
The child on the same node is at the floor. The other is one round trip above its floor:
the gateway forwards only once it has heard the new leader. Forwarding on the strength of C
alone was not built, since those requests would race C's apply and be sent back.

## The copy cut

Its pause of 30 to 80 ms was partly the same election, and partly cold files: replay
ingests runs after the children's table indexes are loaded, and the first reads then took
4 to 6 ms. Replay now loads them. The first version made readiness wait for that, and on a
saturated disk every check came just after a flush with new files, so the split never ended.

With `--disk-throttle 64MiB` at 60,000 writes/s, a copy of 2 GiB had not finished in 150 s.
The log needs 24 MB/s and flushes 12, which leaves 75 s for the copy if nothing else writes.
The cutover discards the parent's compactions, so it now defers them, unless the copy keeps its
rate. The split took 70 s with no refusal, a p99 of 13 ms and a pause of 36 ms (one run). The
disk scheduler and the compaction policy changed at the same time, and the deferral was not
measured alone. Unthrottled, a copy of 1 GiB took 8.8 s with a pause of 18 ms (one run).

## A link cut without a flush

A link cut may start from any durable index, so the flush at the begin entry is not needed.
It is half of a split's 0.5 s, and took 11 s on a saturated disk. We built that (skip `seal`
in `enterSplitState`, and the wait in `Staging.begin`) and did not keep it. A restart
would cut again, most simulated link cuts would have no files to cut, and the one
comparison that we got was spoiled by other load. It is the next thing to try for slow disks.

## A slow follower

60,000 writes/s over 64 connections on a 256 MiB shard, one run each. Cells are the range of each
second's p99, in ms. The three nodes share one disk.

| Follower | Split | Before | While impaired | The next 2 s | Later |
|---|---|---|---|---|---|
| Stopped for 4 s | no | 10 to 17 | 9 to 11 | 26, 32 | 10 to 11 |
| | yes | 22 to 48 | 22 to 36 | 29, 38 | 24 to 29 |
| On one core with 12 busy loops for 5 s | no | 12 to 13 | 15 to 28 | 15, 12 | 14 to 15 |
| | yes | 17 to 20 | 15 to 30 | 29, 26 | 23 to 35 |
| Disk capped at 12 MB/s, half of the log's rate, throughout | yes | | 8 to 23; in another run 19 to 39 | | |

No request failed, and each split waited about 2 s for the follower and then left it. A stopped follower
does not move p99, but its catch-up did in the quietest run: in a trace it wrote 63 MB in 100 ms, and the
leader's syncs on the same disk took 9 ms instead of 4. The other differences are within this machine's noise.
The catch-up was paced later, after measurements on separate disks ([disk-scheduling.md](disk-scheduling.md)).

A follower counts as current up to 100 ms behind, so a slow one could be named a child's
leader. The leader now averages each follower's lag, and skips one with over twice the other's.
With one follower's messages 60 ms late, the simulation named it in 5 of 20 runs before, and in
none of 80 after. At 40 ms it was still named in 1 of 60.

## Balance added a second to the pause

200 real cutovers with one fault each paused for at most 1.09 s at e3ae200. At cb88216, on a machine with a load average of 150,
two of 200 passed 1.5 s. In the one of 1.54 s, balance asked a new child's leader to hand over to the node that had been cut off
20 ms earlier. That follower still looked current, so the leader held writes for Raft's whole timeout of 1 s. A commanded
transfer now holds writes only once its target has answered a new ping; `TestTransferToFailedNodeHoldsNoWrite` paused for 0.97 s without that.
A slow leader's own handover does not wait for the ping, as its round trips are what is slow.

The other, of 2.77 s, is not explained. It met a transfer to the node that had just returned, and a moment in which
the nine other clusters on the same cores and disk were slow too.

With the change, 200 more cutovers on that machine paused for at most 1.21 s. Without it, 200 on a memory file system paused for at most 1.03 s.

## Faults that end early

The trials above keep the fault for 2.5 s. With 0.1 to 1.3 s, a partition paused a write for 4 to 5.3 s in 7 of 40 trials with relays, and in 1 of 40 without. The leader stayed in office, so a forward that the partition had dropped waited for its timeout of 4 s.

The injector dropped messages inside a connection that then went on. TCP either delivers them late or breaks, and a break makes both nodes end their forwards.

| Option | Verdict |
|---|---|
| Repeat a forward once a much later one is answered | Not built. Admission reorders requests on purpose, so it would add load in an overload |
| **The end of an injected partition breaks the request lanes** | Built. Raft's lanes still lose messages silently |

That changes the test's network, not the product, and **it is not the whole cause**. 2 of 120 trials with relays still paused for 2.4 and 3.0 s.

The first guess was a gap in a relay's routes. A trace showed the right route, and about 90 rejections in 2 s. A relay that holds no replica had marked the leader as suspect, which ranks it last for 5 s, and its only probe was lost in the partition. So it asked the followers again and again. It now repeats the probe every 200 ms while requests are sent back. 200 trials then paused for at most 1.19 s, and `TestRelayReturnsToSuspectLeaderWhoseFirstProbeWasLost` fails on 10 of 10 seeds without the change.

## Open: long faults behind relays

Since fixed: see [LOAD-2](bug-load-2-failed-relay.md).

`TestCutoverPause` had run only without relays. With `-relays`, 24 of 200 trials pass 1.5 s, most at about 2.3 s; ac2ff5d, before the two changes above, does so in 10 of 40. Each pause over 2 s followed a pause or a partition just after the split's end.

A trace of the relay without a replica shows two patterns. In one, it forwards a request to the failed node twice, and holds it for 2.5 s. In the other, it forwards to one node 21 times with a rejection count of only 4, until its hold of 2 s ends. Neither is explained. Two leads, by reading: `isDeposed` judges a forward by its first call's route alone, although after a split its calls belong to different children; and `queryRoute` asks only for the route at the parent's start, which is the first child's. Asking for the late request's key instead left 7 of 40 trials over 1.5 s, so that change was not kept.
