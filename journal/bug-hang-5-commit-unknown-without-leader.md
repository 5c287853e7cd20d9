# HANG-5, second cause: only a leader could tell that a change of members had committed

**Found by** the model tester `core`, with `core/removed-voter-with-longer-log-blocks-election.sh`. The learner's case was a lead of the model tester `reports`.

**Symptom.** The leader fails just after a change has committed, and a majority elects no other:

- The remaining voters are still in joint consensus, and need the outgoing voter. That has the longest log, so it refuses its vote. It has applied its removal, so it does not campaign.
- The incoming voter has the longest log, but still takes itself for a learner.

**Cause.** etcd raft changes a member's configuration when that member applies the entry, and only a leader sends a commit index.

**Fix.** A member without a leader answers a pre-vote request, or a refusal of its own, with a `CommitHint` if the sender has applied less than it knows to be committed. The hint is the term and index of a committed entry. If the receiver has no leader, holds that entry or an earlier one of its term, and so learns that a change has committed, it raises its commit index and applies the change. Earlier releases ignore the message.

**Safety.** Equal term and index mean equal logs up to that entry. One leader wrote all entries of a term, so an earlier entry of that term precedes the committed one. The receiver therefore commits only committed entries, whatever the sender's term or membership. An old disk's commit index is merely low. A candidate ends its campaign before its configuration changes.

**Tests.** `TestVotersThatMissedEndOfMoveElectLeader` (`removed voter has the longest log`) and `TestLearnerWithLongestLogLearnsOfItsPromotionWithoutLeader` fail on 729ebc2.

**Cost.** At most one small message for each pre-vote request or refusal.
