# LOSS-9: the vote of 7744f2b on a copy from before the upgrade counted

**Found by** the model tester of `upgrade/`, with `upgrade/old-release-votes-after-version-rise.sh`.

**How it showed.** A node was upgraded on a copy of its directory, and acknowledged a write. 7744f2b then started on
the original, and elected a voter that lacked the write. A seat was held twice, at cluster version 1 and at 2. A later
script did the same with a node that stayed on 7744f2b and changed copies, beside two upgraded nodes.

**Cause.** 7744f2b names its rollback detector after the directory's path, so the original's file still confirmed it.
It announces no disk epoch, and peers accepted a message without one from any node.

## Fix

7744f2b cannot change, so the newer processes must make it harmless.

| Where | Rule | Needed when |
|---|---|---|
| A peer with a marked disk | refuses its handshakes in both directions, and its replica messages and pings | the rollback has ended |
| A peer with an unmarked disk | drops the Raft messages of each of its processes, for each shard, until there is evidence (`node/earlier_release.go`) | the original's detector confirms it |
| The machine | each start clears the stamp of every detector file of format 1 | the peers run an earlier release too |

**Safety.** A node can change copies only between two processes. An upgraded voter notices each process by the boot ID in
its pings, and takes Raft messages from a new connection only once a later ping has been answered. It then counts the
process for a shard after one of five events:

- A leader commits an entry that it proposed after the notice, which a nonce proves. The quorum that holds this entry
  holds every earlier write, and has forgotten nothing since. It refuses any candidate with a forgotten vote.
- The voter's own replica is recovering, and gets its floor from replies that follow the notice. Whatever the node forgot,
  another voter recorded, so the floor covers it.
- No majority exists without the voter, [in any logged configuration](bug-loss-47-guard-trusts-applied-members.md). It therefore holds every write.
- The voter's replica is frozen, and so holds the shard's last write. Its children do not inherit this.
- Every other voter has replied, and [the voter's log or the node's is the longest](bug-hang-34-power-loss-after-first-upgrade.md).
  Children do not inherit this either.

Otherwise children inherit their parent's state. The voter's next process starts over.

## What remains: no fix is possible

`TestKnownBugMajorityOfEarlierReleaseAcceptsOldCopy`: every node of the majority runs an earlier release, and this
release has not started on the copy's machine. Those nodes elect a leader and answer clients while every upgraded node is
down, so no code of this release runs. It could act only earlier, by stopping them from forming any majority alone. But
they must form one while the first node of an upgrade restarts, and after a rollback.

## Two processes at once

**How it showed.** The first process was paused while one on a copy took its address, and acknowledged a write to one upgraded voter. The other
never heard from the copy, still counted the first process, and answered a read without the write. A model showed that in the simulation, and on real processes.

**Cause.** The safety argument above assumes that the previous process has ended when a voter notices the next.

**Fix** (`node/process_agreement.go`). A guard's queries name the boot ID that it is about to count, and a node whose own guard has another does not reply.
A leader or a recovering replica, which needed no reply to the guard, first collects such replies until no majority can form without one of their senders.
A voter that has replied returns to the first process only under a new guard, and then its own queries go unanswered.

**Tests.** `TestEarlierReleaseThatRunsOnTwoCopiesLosesNoWrite`, as leader, as follower and after a reboot, and `TestRestartedEarlierReleaseCountsOnceBothVotersHaveHeardFromIt`.

**Cost.** Two fields in `RecoveryQuery`, and one more round trip before a leader counts a restarted node of 7744f2b. While one upgraded voter that knew
the previous process cannot hear the new one, the other does not count it either.

**Rejected, by reasoning.** Letting a relayed boot ID revoke a confirmation: a node that returns from a partition with an outdated one would stop shards that serve.

## Two processes that exchange the address

**How it showed.** One process can answer the ping that verifies the other's connection. If the voter's control lane then reached that other process,
its votes counted under the first one's guard. A model lost a write so in a temporary simulation, which gave the old copy's pings the first process's boot ID.

**Fix** (`transport/process_filter.go`). Each control connection to 7744f2b begins with a ping of its own, whose reply names the process that it reaches.
A Raft message is written only if that process had sent the peer's last ping when the message was queued, and a guard's query only if it names that process.
Any other process gets no request to answer, and no response to count.

**Tests.** `TestOnlyProcessOfLastPingTakesPartInElection` fails without the fix. `TestUnansweredProcessProbeIsRepeated` checks liveness.
The simulation has no connections, and the exchange was not run on real processes.

**Cost.** Raft messages to 7744f2b are dropped for the first round trip of a connection. On three real nodes, six failovers that needed a restarted
node of 7744f2b took 24 to 63 ms, and 26 to 59 ms before.

## Options rejected, by reasoning

| Option | Why not |
|---|---|
| Delete only the files of format 1 that hold the identity's epoch | The original draws another epoch if it starts after a reboot once the copy exists |
| Count a replica only after its recovery query | A voter that misses the query, or restarts later, would never count it |
| Make the voter's own replicas recover when it notices a rollback | Every leader steps down, and a rolled-back node that fails at once leaves two intact voters waiting for it |

Two attempts failed when they ran. Without the rule for a recovering replica, two upgraded replicas waited forever for
entries that only 7744f2b held. And taking the boot ID from the pings on the same connection dropped every message of a
leader, because 7744f2b moves its pings to another connection while it sends entries.

**Tests.** `TestEarlierReleaseThatChangesCopiesElectsNoLeader`,
`TestEarlierReleaseOnPreUpgradeCopyElectsNoLeader`, `TestHandshakeRefusesReleaseBelowDiskVersion` and
`TestEachReleaseInvalidatesTheDetectorOfTheOther`. `TestRolledBackNodeCountsAlthoughItsRecoveryWasNotObserved` and
`TestRecoveringMajorityCatchesUpFromEarlierRelease` check liveness.

**Cost.** After each start of a peer on 7744f2b, and each of its own beside one, a node has an empty entry committed in
the shards that they share. If the third voter fails before that, the shard waits for it or for `node confirm-disk`. A stopped or
idle node of 7744f2b recovers at its next start if this release has started on its machine, for any node.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
