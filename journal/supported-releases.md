# Which releases run beside this one

**Problem.** 7502f6a ran beside 7744f2b and 729ebc2. A node of 7744f2b cannot tell that its disk is an old copy, so its peers
guarded against it: a guard for each of its processes, a comparison of logs, an agreement between voters on the process, a filter in the
transport, and a leader that withheld commit entries. Other code made up for what 729ebc2 cannot replay. Each guard closed the last one's
gap, and LOSS-9, LOSS-23 and one case of LIMIT-3 still lost data. HANG-40, HANG-42, LOAD-22, LOAD-26, LIMIT-7 and TOOL-2 also needed an old node.

**Decision.** A node older than 7502f6a is refused, and that code is deleted. It is all in 7502f6a, through which a cluster can still
upgrade without stopping. No further guard could have closed LOSS-9: its majority holds no upgraded node.

## Telling 729ebc2 from 7502f6a

7744f2b announces no cluster version. The other two have the same `Hello` and `HelloReply`, and neither sends a release number.

| Caller | Evidence |
|---|---|
| Commands, join, init | `restores_conflict_values` in the node's description of itself. The registry's copy is no evidence, since a leader of 729ebc2 drops the field |
| Go client | A scan with a malformed cursor and too high a limit. Both releases reject it without asking a shard; only 7502f6a names the cursor. It needs no admin role, which is what left LOSS-23 open |
| Peer | The same scan, on a client connection to the peer's address, during the first lane's handshake |
| Peer that did not answer that scan | A message with a disk epoch and no boot ID ends its connection, undelivered. Every ping and Raft message of 729ebc2 is one |

The scan's check matches the text of an error, which is safe only because a released binary never changes. It costs a client one round
trip for each connection to 7502f6a, and nothing with later releases.

Rejected, by reasoning:

- **Only the boot ID.** Reports, forwards and snapshots carry no epoch, so an old node would count as live and be given learners. Its own
  log would not name the upgrade step either, since only a handshake can carry a refusal.
- **Refusing a peer that does not answer the scan.** A node of 7502f6a refuses clients while it starts and stops, when it needs its peers.
- **Starting every disk at cluster version 2**, which would remove the writers of version 1. A node that was started too early could then
  not return to its cluster, and 7502f6a could pass entries of format 2 on to 7744f2b. So the gates of stored formats stay, and only those of messages went.

A wrong guess: that a founder can check every plan that it is handed. An old node's refused init may leave its plan on old founders, and
a later init must finish that plan once they are upgraded. So only the plan of a caller without a release number is checked.

## What stays

Every reader of stored data. A disk at cluster version 1 still recovers at each start, because 7744f2b does not update the rollback
detector. So after an upgrade from it with all nodes stopped, a shard needs all its voters once, as after a power loss.

[HANG-15's](bug-hang-15-rollback-lowers-epoch.md) wrong epoch is stored state, and both its repairs stay. A node drops such an epoch at its start unless
it shares a shard with that peer, and otherwise their first ping corrects it. Either upgrade has both nodes up, beside the third voter.

In the simulation, a machine with a lower `MaxClusterVersion` now runs today's protocol, and only holds the cluster's formats back.

## Checks, on real processes and one machine

| Run | Result |
|---|---|
| 729ebc2, then 7502f6a, then this release, on three nodes with TLS. During the last step, clients of 7502f6a and of this release each offered 10,000 writes/s, through a split. One run | 722,615 checked writes, none failed, lost or repeated; the longest pause was 61 ms |
| `test/replay` for 2 minutes: five nodes upgrade between 43 faults | 204,425 applied writes and 43 splits, with no violation |
| HANG-15's history, made with 7744f2b and 729ebc2; a voter then fails | Left on 729ebc2, the shards stopped in the first trial. After an upgrade with all nodes stopped, they served in 3 of 3 |
| The leader loses 30% of its packets at a cutover, with one or two of three nodes on 7502f6a | The slowest write of 12 cutovers took 0.99 s. [Beside 729ebc2](bug-load-3-lossy-leader.md), in another set-up, it took 4.6 s |

`test/compatibility` has each refusal, and the upgrade with all nodes stopped in the middle of a split, for both old binaries.

## What remains

- A voter that never returns from an upgrade with all nodes stopped leaves HANG-15's correction without its majority. Those shards then wait for
  `node confirm-disk`. That entry shows why no local rule is safe.
- A plain gRPC caller makes no check, so an old node still serves it.
- When support for 7502f6a ends, the release number decides alone. The scan, `restores_conflict_values` and `accepts_rounds` can then go.
