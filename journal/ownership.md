# How ownership passes

## Problem

At the cutover index C, one Raft group must stop and two must start, on three
machines that reach C at different times or crash on the way. No key may have two
writable owners, and the pause should be under 50 ms. An fsync costs 0.2 to 20 ms
here, a flush 100 ms and more, and an election timeout 600 ms.

## Nothing in the pause waits for the disk, except the votes

The children's rows at C are the staging stores plus the parent's unflushed memory
tables, which the children adopt by reference (`change-buffer.md`). Those rows
are not durable in the children. They need not be: the parent never flushes at or
after C and keeps its log, so a restart replays to C and builds them again.

Applying C appends one record to the node's log: parent frozen, both children
pending. We do not wait for its sync. The node has one log for all groups, so
these become durable in this order or not at all:

1. the parent's commit index, at least C;
2. the record that creates the children;
3. any vote or entry of a child.

A durable vote therefore implies a durable child, and a durable child implies that
the parent will reach C again. With a log per group, each arrow would be an fsync.

| Option | Verdict |
|---|---|
| No record at all: entry C is the record | Safe by the same ordering, but start-up could not tell a pending child from a corrupt one, nor know which directories to keep |
| Empty replicas that vote before they have a store | Rejected: four CockroachDB bugs in nine years came from merging their votes with the split. Early messages are parked for a second instead |
| The left child keeps the parent's ID and log | Saves one election, but the frozen parent is what serves laggards and rebuilds an unready child |

## The pause, measured

One run, 60,000 writes/s over 5,000 connections, three nodes of 8 cores on one machine:

| From the proposal of the commit entry | ms |
|---|---|
| Applied on the three replicas | 1, 1, 3 |
| Both children's leaders evaluate writes | 15, 17 |
| Longest gap between acknowledgements, seen by clients | 21 |

We had assumed that the retry table was too small to matter. For 5,000 clients,
encoding it once and copying it three times took 7.8 to 8.1 ms in a benchmark on a
busy machine. Without the sort and with one allocation for all clients it took
5.5 to 6.1 ms (`a6cb602`). But snapshots carry those bytes, so a simulation no
longer replayed exactly, and the sort is back; the machine was then too busy to
show what the allocation gains alone. The table was the largest piece of the pause
that was left. It is now shared copy-on-write, and the children hold no election
([cutover.md](cutover.md)).

Two stalls near the cutover had nothing to do with the protocol. See
`write-path.md` for the descriptor table and the deleted log segments.

## Requests in flight

The leader evaluates nothing after it proposes the commit entry, and any later
entry has no effect at apply. Queued requests go back to the gateway, which holds
them until a child has a leader, forwards them, and attaches both routes to the
response. With 5,000 clients a cutover costs 1.000 attempts per write.

A read checks ownership on the snapshot that it reads, not before its wait: the
snapshot's index must be below C.

## Retiring the parent

The parent goes when its local children are durable and every member has reported
that it created them, or after 30 s, a majority. A member that comes later finds a
tombstone and takes snapshots of the children. Because each replica has its own
store, a stale parent and its child can coexist on a node, so neither order of
arrival can deadlock.

One trap: the route table shows a parent as superseded as soon as any one node has
applied C. Deleting on that evidence could leave the children without a majority
for good. Only routes with a term count, and a child's route has none until an entry commits.

## A case that the design missed

A child can itself be told to cut over before its first flush, if its disk is slow
and the other two replicas are ready. It would then be the safety net of its
children while it still depends on its own parent. A pending replica therefore
waits for its first flush before it applies a cutover.
