# Moving a slow snapshot to another voter

Written by a model. Unless noted, figures are from a busy 32-core virtual machine.

## Problem

After a split into six on the fleet, children of 360 MB moved in 12 to 15 s from a healthy voter, and in 32 and 84 s from one whose host took 2.4 of its 4 cores. A later run repaired a child in 50 s from such a voter, against 8 s from others, while its idle leader sent nothing. There were three causes:

1. **A starved follower looked idle.** A leader left the snapshot to a follower whose CPU utilization was 20 points lower. A process that gets few cores uses few.
2. **Relief preferred the overloaded node as the source**, so that the other voters stay free to move.
3. **Only silence changed a source.** One that sent a byte every two minutes kept the move.

## Options

| Option | Verdict |
|---|---|
| Choose by the [available CPU](../internal/flow/signals/available_cpu.go) | Kept, in placement and in the leader. A move waits for the slots of a healthy voter rather than use a starved one. It knows nothing of a slow disk or link, or of a node that is starved later |
| Copy parts from several voters | Not built. Their files differ, so the parts would be ranges of keys at different log indexes. The learner would have to skip entries for each range, and the applied state has one index |
| Cancel a slow snapshot, and start from another voter | Not built. It needs the other's rate before that has sent anything, and a wrong guess discards most of 25 GB |
| **Start a second snapshot beside it, and cancel the one that is behind** | Kept. It needs no prediction to be safe, as with [a voter that returns](file-snapshots.md#a-split-cancels-a-repair) |

## The race

The receiver measures for how long it has waited for the sender, and not for its own disk or pace. Without that, a slow target or a repair that yields would start futile races, and so add work under stress. The leader asks a second voter if that wait took 70% of a second, and a new snapshot at 64 MiB/s would end a second sooner.

Every 2 s it cancels an attempt that has sent less than another and would not end before it. The one that is ahead is never cancelled, however long it stalls. The delay before the next challenge doubles, up to a minute. In the unit model, two equally slow voters waste under 6% of 8 GiB. The constants are first guesses.

## What may seed a learner

A snapshot is applied state, which is committed, so an old one is not wrong. It only needs more log. Even so:

- The leader asks only a voter that has answered in its term, is current, and is not recovering. It never asks the replica that the learner replaces ([LOSS-17](bug-loss-17-move-source.md)).
- The voter takes the request only from its present leader and term, and only if it has applied the index from which the leader keeps its log.
- A replica that is recovering, as after the restore of its disk, or whose store has a failure, starts no snapshot for a learner. Until now, a named source did.
- The leader keeps the log for the lowest index of all attempts, also of those that have ended, since the learner may have installed any. A new leader adopts the attempts that report to it. An older leader would keep it for only one, so races need cluster version 4.

**A test of the log's retention found an older bug.** Raft probes a new learner at the entry that added it. The log is kept only from the snapshot's index, which is later, so after a truncation Raft asked for a second snapshot. A challenger starts a second or more after that entry, which made it the rule. The leader now continues from the index that the learner says it has applied. **Wrong guess:** the first fix excluded a learner that is recovering, and changed nothing, because nearly every new learner starts so.

## Results

| Case | Before | After |
|---|---|---|
| Simulated: the source gets no pulls | the move fails after 2 minutes | under 4 s |
| Four moves of 96 MiB from one leader, with every node's reads slowed to 64 MiB/s by a patch; one run | 6.3 s, by arithmetic | 5.2 s |

**On the fleet, the first version wasted 290 MB in three races**, and one was won by the starved voter. That build did not yet use the available CPU.

**Excluding the starved voter altogether went too far.** In a later run, the only healthy voter's page cache was cold, and its disk also served the writes' rows. It sent about 100 MB/s, the last child's move ended 28 s after the surge, and 546,000 requests failed. In another it was fast enough: 16 s, and none failed. So a starved voter now challenges a source that has been slow for 3 s. This last change has only a unit test, and was not measured.

Two sources that become free together still both send for up to 2 s. In two such runs, that cancelled 87 and 96 MB beside the 404 that were needed.

## A repair waited for a move

A shard took one action at a time, so one with a dead voter kept two live ones for the 84 s of its move. Relief already seeds several learners, and a repair now does the same. Its target is on no machine of a voter that is yet to leave, because the repair may end first. Its source is one that stays, if there is one.

A repair could also wait for the slots of other shards' moves. It now ignores those of moves that have lasted 5 s more than 32 MiB/s would take, except other repairs, which would pile up where all are slow. A hot shard's repair, which waited 6 s on the fleet, also ignores those of [deferrable ones](deferrable-moves.md).

On the fleet, one repair's *target* was starved, and it never caught up. Placement now cancels such a move once it is that late, if it is not deferrable, and a healthy node can take the replica.

A cancellation removes all of a shard's learners. So placement sends none while another move of the shard is useful, and leaves a stuck one to the leader's timeouts.

**Tests:** `source_race_test.go` in `internal/shard/membership`, `scenario_source_race_test.go` in the simulation, and `repair_test.go` in placement. `TestEachVoterSeedsItsReplacementAcrossAChangeOfLeader` holds its snapshots for 4 s and counts their senders, so it now runs at cluster version 3.

Deferrable moves have since been [removed](deferrable-moves.md#removed), and a late move is cancelled only after [10 s of starvation](bug-load-59-short-starvation-cancels-repair.md).
