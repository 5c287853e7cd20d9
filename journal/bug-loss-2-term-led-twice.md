# LOSS-2: a replica led one term twice

**Found by** the model tester `reports`, with `reports/leader-elected-twice-in-one-term.sh`.

**Symptom.** A node with a slow disk won an election, was killed, and won the same term again with a shorter log. Two different entries had one term and index, the replicas diverged, and a seat was held twice.

**Cause.** With `AsyncStorageWrites`, etcd raft v3.7.0 delays only `MsgAppResp`, `MsgVoteResp` and `MsgPreVoteResp` until the sync (`raft.send`). That covers the candidate's vote for itself, but `MsgVote` leaves at once, and two other votes are a quorum.

**Fix.** `Group.TakeOutput` adds each `MsgVote` to the responses of the log write that holds its term. So only one process of a replica ever requests votes in a term, and the log that it advertises is durable.

**Rejected.** Sending the requests at once, and holding the grants until the sync, would keep the two syncs parallel. It is unsafe: a voter's grant to the first process can arrive after a slow sync, when a second process campaigns in the same term. The voter compared its log with entries that the candidate has since lost.

**The other messages**, checked against raft's source:

| Message | Why it may leave before a sync |
|---|---|
| `MsgPreVote` | it changes no state |
| `MsgApp`, `MsgHeartbeat`, `MsgTimeoutNow` | the leader's term is durable, so no later process leads it |
| An appointed leader's | its term is that of the parent's commit entry, which raft applies only once it is durable. A process that finds the entry at its start declines the appointment |
| `MsgHeartbeatResp` | it only says that the sender has seen no later term |
| `RecoveryReply` | unsynced state only raises the floor, which the guard lowers again |
| Routes, snapshots | they hold committed state |
| The report of a cutover | it does wait for the children's record |

The acknowledgement of a snapshot had the same mistake (LOSS-8).

**Tests.** `TestCandidateRequestsVotesOnlyOnceItsTermIsDurable` and `TestCandidateKilledBeforeItsSyncNeverLeadsItsTermTwice` fail on 729ebc2. The simulation's monitor now rejects a second leader process in a term, and two entries with one term and index. It also compares every vote request and vote with a copy of the sender's disk after a power loss. On 729ebc2, that check failed 12 of 12 random seeds, at the first election.

**Cost.** An election or a leadership transfer takes two log syncs in series instead of two in parallel. A cutover holds no election.
