# LOSS-9: the vote of 7744f2b on a copy from before the upgrade counted

**Found by** the model tester of `upgrade/`, with `upgrade/old-release-votes-after-version-rise.sh`.

**How it showed.** A node was upgraded on a copy of its directory, and acknowledged a write. 7744f2b then started on
the original, and elected a voter that lacked the write. A seat was held twice, at cluster version 1 and at 2.

**Cause.** 7744f2b names its rollback detector after the directory's path, so the original's file still confirmed it.
It announces no disk epoch, and peers accepted a message without one from any node.

## Fix

7744f2b cannot change, so the newer processes must make it harmless.

| Where | Rule | Needed when |
|---|---|---|
| A peer with a marked disk | refuses its handshakes in both directions, and its replica messages and pings | the rollback has ended |
| A peer with an unmarked disk that has stored an epoch of the node | drops its Raft messages for each shard until there is evidence (`node/earlier_release.go`) | the original is on another machine |
| The machine | each start clears the stamp of every detector file of format 1 | the peers run an earlier release too |

**Safety.** A copy that runs a newer release acknowledges nothing until a majority of the other voters has stored its
epoch. So every majority with the rolled-back node has a voter that notices the missing epoch. That voter counts the
node for a shard after one of three events:

- The node's replica sends a recovery query. It then trusts its disk no more than after a reboot.
- A leader commits an entry that it proposed after the notice, which a nonce proves. The quorum that holds this entry
  holds every earlier write, and has forgotten nothing since. It refuses any candidate with a forgotten vote.
- No majority exists without the voter, which therefore holds every write.

Children inherit their parent's state, and the voter's next process starts over.

**Not covered.** On a machine that has not run this release, an outdated copy under 7744f2b still forms a majority with
nodes of earlier releases. A change of copies between two runs of 7744f2b is invisible to peers too.

## Options rejected, by reasoning

| Option | Why not |
|---|---|
| Delete only the files of format 1 that hold the identity's epoch | The original draws another epoch if it starts after a reboot once the copy exists |
| Count a replica only after its recovery query | A voter that misses the query, or restarts later, would never count it |
| Make the voter's own replicas recover when it notices a rollback | Every leader steps down, and a rolled-back node that fails at once leaves two intact voters waiting for it |

**Tests.** `TestEarlierReleaseOnPreUpgradeCopyElectsNoLeader`, `TestHandshakeRefusesReleaseBelowDiskVersion` and
`TestEachReleaseInvalidatesTheDetectorOfTheOther`. `TestRolledBackNodeCountsAlthoughItsRecoveryWasNotObserved` checks liveness.

**Cost.** After a rollback, and after each restart beside a rolled-back peer, a node has an empty entry committed in
its shards. If the third voter fails before that, the shard waits for it or for `node confirm-disk`. A stopped or
idle node of 7744f2b recovers at its next start if this release has started on its machine, for any node.
