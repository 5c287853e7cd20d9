# HANG-7: slow syncs kept two voters from electing a leader

**Found by** the model tester `reports`, with `reports/slow-syncs-repeat-elections.sh`.

**Symptom.** With log syncs of 1 s and one node down, 15 of 16 shards had no leader after 114 s and 1,466 candidacies.

**Cause.** A timeout cancelled the election that it waited for. A replica campaigned again while its own vote was unsynced, and raft's pre-vote discards the votes of the running term. Both replicas so became pre-candidates during each sync, and then candidates of the same term. The backoff ends at 3.4 s, so with longer syncs no election could finish at all.

**Fix.**

- A replica whose vote is unsynced starts no campaign, and its timer stands still while it knows no leader.
- A candidate that times out sends its pre-vote for the next term, but stays a candidate (`candidateRetry`). Raft releases a voter's responses in order, so a grant of that pre-vote shows that no vote of that voter is still to come. Only a quorum of such grants starts the next term.

**Safety.** Who may vote is unchanged. A candidacy may last longer, which equals a candidate with a slow clock.

**Rejected.** Repeating `MsgVote` in the same term never ends if a recovered voter refuses that term silently. A timeout that follows the measured sync time is still a guess.

**Tests.** `TestTwoVotersWithSlowSyncsElectLeader` (syncs of 1 s, of 5 s, and of 5 s on one voter) and `TestCandidateCountsVoteThatArrivesAfterItsTimeout` fail on 729ebc2. The script passed in 6 s with 17 candidacies, one for each shard (one run).

**Cost.** None beyond that of LOSS-2.
