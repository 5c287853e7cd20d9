# HANG-5: a removed voter deleted its replica while the others still needed it

**Found by** the model testers `history`, `membership` and `reports`, with `history/recovery-waits-for-removed-replica.sh`, `membership/power-loss-after-move.sh` and `reports/removed-voter-needed-for-election.sh`.

**Symptom.** After a crash or a power loss just as a move ended, the shard elected no leader, although a majority or all of its nodes ran.

**Cause.** A commit index is synced lazily, so the voters restarted in joint consensus. There they need the outgoing voter's reply to their recovery, and its vote if another is down. It had deleted its replica 5 s after it learned of its removal.

**Fix.** A removed replica sends a `RecoveryQuery` to the members of the newest descriptor each second. It is deleted only after a reply with `confirmed_leader` whose descriptor has removed it, or once the shard has split. Both releases already answer that query by committing an entry, so the protocol is unchanged. Removed learners and damaged replicas follow the same rule, because a recovery may need their replies too.

**Why that suffices.** Let L be the entry that removes the replica, and E the entry that the leader proposed after it had applied L. Every log that holds E has a commit index of at least L in the same record. E is committed, so in any majority of the new voters the longest log holds E. That voter knows the new members, needs no other vote, and gives its descriptor to every recovering voter. A split's entries, and an entry that adds the node again, are such an E too. The fix only delays a deletion, which cannot harm safety.

**Rejected.**

- A tombstone that answers recovery queries cannot vote, so the case without a reboot remains.
- Syncing the commit index at once only narrows the window.
- Waiting until a majority has synced the commit index is too weak: the third voter may have a longer log and a lower commit index. It then refuses its vote, and cannot win either.

**Tests.** `TestVotersThatMissedEndOfMoveElectLeader` (`restart`, `power loss`) fails on 729ebc2. `TestRemovedReplicaStaysUntilLeaderConfirmsOrShardSplits` covers the rule. `TestRandomFaults` has a new fault that crashes a shard's members as a move ends. With it, 1 of 200 seeds ended in this wait on 729ebc2; aimed at any change of members, it found none in 200. The three scripts pass, as does `VARIANT=restart` (one run each).

**Cost.** One empty entry for each removal. A removed replica keeps its disk space while its shard has no leader that it can reach.
