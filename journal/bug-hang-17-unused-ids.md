# HANG-17: the IDs of failed joins cut nodes off from the directory

**Found by** the model tester of `crashes/`, with `crashes/failed-joins-disable-directory.sh`.

**How it showed.** A node that could not write its directory joined 80 times. Two of three healthy nodes then could not begin a split.

**Causes.** Each attempt left an active ID. And relays were chosen among all IDs, of which a node skips one in 3 s, again after each restart.

**Fix.**

- A join's token is stored before it is sent, so a directory that cannot be written registers nothing. The next join removes
  the IDs that earlier ones left unused; see `bug-hang-20-interrupted-join.md`.
- The registry marks dead nodes, and those are no relays. This also covers emptied directories and lost machines. A node
  that finds itself marked keeps its relays, so that the end of a partition does not send all nodes to the leader.
- After one silent relay, a node returns to the path that last worked. It could not receive the marks otherwise.

**Tried.** Ranking only the unmarked nodes changed working paths. After the loss of a zone, 65 of 260 nodes then counted as
not live for a time, in `TestRepairOfSystemLeadersZoneContactsFewNodes`.

**Tests.** `TestUnusedIDsCutNoNodeOffFromTheDirectory`, `TestJoinListsOnlyTokensWhoseIDsWereNeverStored`.

**Cost.** One directory record for each node that dies or returns. Earlier releases ignore the mark.

**Limit.** A node still skips relays one at a time if they die together with its own, or if it restarts before they are marked.

**A changed test.** `TestOfferOlderThanLogIsRefusedBeforeTransfer` counted the chunks of every shard. With one byte of retained
log, the new record makes its lagging node need a snapshot of the system shard, so it now counts only those of the damaged shard.
