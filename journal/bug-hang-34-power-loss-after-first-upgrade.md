# HANG-34: a power loss after the first node's upgrade left shards without a leader

**Found by** the model tester of `copies/`, with `copies/power-loss-after-first-upgrade.sh`. 1fdf42e introduced it.

**How it showed.** One node was upgraded, and held an entry that the two nodes of 7744f2b lacked when they lost power.
With all three running again, the shard elected no leader.

**Cause.** The two recovered with that entry as their floor, and so voted only for the upgraded node. Its guard of
[LOSS-9](bug-loss-9-earlier-release-on-old-copy.md) dropped their votes until a leader committed.

**Fix.** The replies to the guard's queries give a recovery floor, while the local replica keeps voting
(`node/log_comparison.go`). The peer counts once the local log or its own reaches that floor. Otherwise a third voter has
the longest log, and can be elected.

A node also lists a replica as unavailable while it does not count a live voter, even if the shard has a leader.
`cluster status --wait` could otherwise allow the stop of the third voter too early. Only the simulation showed that.

**Safety.** Every other voter replies after the peer's process was noticed, so the floor or the local log covers each write
that the peer forgot. Any majority with both nodes therefore has a member that holds it. The peer's votes and requests for
votes stay dropped up to the highest term that any voter had, which covers its forgotten votes. So do its messages as
leader ([LOSS-45](bug-loss-45-old-copy-is-appointed-again.md)). Children do not inherit
the result, because the floor may include a cutover after which they took writes. The guard keeps asking for a commit,
which they do inherit.

**Rejected, by reasoning.** Restarting the local recovery: if the peer then fails, two intact voters wait for it.

**Tests.** `TestFirstUpgradedNodeWithLongestLogIsElectedAfterPowerLoss` and `TestNodeReportsUncountedVoterOfEarlierRelease`.
`TestOldCopyOfEarlierReleaseDoesNotCountWhileThirdVoterHasLongestLog` checks safety.

**Cost.** In a mixed cluster, `cluster status --wait` also waits for the guard's next query, which is sent every 400 ms.
