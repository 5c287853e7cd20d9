# RECOVER-1: retired nodes formed their old majority

**Symptom.** While they reached no live node, retired nodes served stale reads and acknowledged writes that were lost: two after a restart, all three voters after a reboot, and two that had been paused.

**Cause.** Only the other nodes know of a retirement, and a node that returned asked none of them.

**Fix.** A quorum with one live node was already safe. So only Raft messages between two *unconfirmed* nodes are dropped. A node is unconfirmed after each start, and after a pause as long as the silence
that the command requires. A node that knows of its retirement answers none of its pings. It is confirmed by the answer of a confirmed node, or by those of over two thirds of the nodes that its registry does not mark as dead. One that has not rebooted is also confirmed after 2 s; [see below](#the-wait-after-a-restart). The reboot is recorded in the identity, so a restart of the process does not end the wait.

Take the first retired node to be confirmed after they were all powered off. No confirmed node has answered it, so over two thirds have, and each of those is retired. So none is confirmed if a third survives.

A gateway also uses no route from an earlier recovery epoch than the request's generation. That protects a client which knows of the recovery even from nodes that never stopped.

## Options

Only the last was built.

| Confirmed by | Why not |
|---|---|
| The shard's other voters, as after a reboot | Each restart beside a failed node would stop a shard, and a shard whose voters are all retired would still serve |
| A majority of the nodes | It misses the commonest disasters: two nodes of three, and two zones of three |
| All nodes | One machine of a thousand that fails to boot after a power loss would stop every shard |
| A lease from the system shard | Every shard would stop with the system shard, whose own majority can be the retired one |
| **One confirmed node, or over two thirds** | Chosen |

## Cost

A restart beside a running node waits for nothing, because that node's messages pass. A restart of the whole cluster takes one more round of pings. Only the lowest running ID pings all nodes; the others ping eight, and the members of their shards.

One case lost availability: every node reboots at once, and a third of those that were not yet dead stay away. The rest then wait for one of them, or for `confirm-disk` on one node. The shards of the absent nodes needed that before too.

## What no node can detect

Let R be the retired nodes, and let no message pass between R and the others from some time on. The command changes only the others' state. So R has the same disks, clocks and messages as in the history in which
the others fail at that time and nobody runs the command, and it must act alike in both. A client that reaches only R cannot tell either. In these three such histories R must serve:

- R never stops, and holds a shard's majority. That is a minority's failure. A suspension that also stops the monotonic clock looks the same.
- R restarts, and the others were dead before, or are under a third. That is a restart with a zone down, or a power loss after which some machines do not boot.
- R restarts its processes or resumes, and holds a shard's majority. The released guarantees promise that this serves.

Any threshold below all nodes leaves the second, and none removes the first. Hence the operator's rule: power the lost nodes off, and erase their disks before they run again.

## Wrong guesses

- The first version set the sender's flag only on messages with a disk epoch. A forwarded request has none, and can carry a ping's reply, so retired nodes confirmed each other once a client sent a request. All three variants of `TestRetiredNodesThatReachNoLiveNodeServeNothing` caught it.
- The gateway's rule first refused every request without a route, whose generation is the highest number.

## What a second model found

On real processes at 7b3dfdd4, restarted retired nodes served no put, get or scan in three scenarios. But:

- A resumed sole voter served at once, with every other node down. No loss was shown, because `shard recover` refused to retire the paused process.
- RECOVER-3: with one of three nodes just down, a restart or a pause of 4 s of both others stops the cluster. It was still stopped 44 s later. `confirm-disk` works, and is needed again after each such restart.
- The scripts of LOSS-2, 5 and 8 fail in set-up, so they no longer check their bugs. Each kills every node and restarts at most two thirds.

## The wait after a restart

So the first version (5897deee) made an ordinary double fault need an operator, to guard against a recovery whose first step, the power-off, was skipped. No rule gives both. In the script of LOSS-5, two nodes of four are killed,
the other two run for ten seconds and are killed, and the first two must serve when they restart. A recovery in those ten seconds would leave the same disks, clocks and messages.

| After a restart or pause, without a reboot | Result |
|---|---|
| Wait without limit | RECOVER-3, and the three scripts fail |
| Skip the check if the stop was shorter than the command's silence, and ignore peers that had just failed | Exact, but the scripts stop nodes for longer. Not built |
| Require half of the nodes | Fails LOSS-5 too. Not built |
| **Wait 2 s for a notice, then serve** | Chosen. A retired node that reaches any other node in that time exits first |

A reboot is the evidence that the procedure leaves, so the unlimited wait stays for it. What was given up, against 5897deee: retired nodes that were only killed or paused, and then reach no other node for 2 s, serve again. Retired nodes that were only cut off always could.

The gateway also withholds a sole voter while its node is unconfirmed, because that needs no message to serve. `TestExpiredRecordIsNotServedWhileClocksAreUnknown` drops every ping after a pause of all nodes, so its set-up confirms them.
