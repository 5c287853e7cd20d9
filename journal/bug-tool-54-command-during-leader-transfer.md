# TOOL-54: a split or a merge fails beside a transfer of leadership

**Found by** a model that listed the tests in which placement acts beside a command, and then ran those commands beside constant transfers and moves.

**How it showed.** `shard split`, `shard merge` and `shard prepare` ended with "leadership changed; split N may or may not have begun", and could leave a range partly merged. Placement's balance and every move of a leader's replica make such transfers.

**Cause.** A leader that hands over proposes nothing. A control entry that is submitted then stays in its queue, and the leader reported it like one that it had proposed.

**Fix.** If the leader closes with no control entry in flight, it answers that it does not lead, and the gateway sends the command to its successor. `shard verify` had the same mistake. After an election the outcome can still be unknown, and is reported so.

| Six clusters of real processes, 80 s each | Commands | With that error |
|---|---|---|
| Before | 126 | 6 |
| After | 174 | 0 |

**Test.** The three variants of `TestCommandDuringLeaderTransferRunsOnNextLeader` fail without it.

**Cost.** None measured. The first leader's split ID stays unused, as before.
