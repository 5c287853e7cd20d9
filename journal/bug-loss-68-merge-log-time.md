# LOSS-68: a merge spread a log time that was ahead

**Found by** the model tester `clocks`, with `merge-spreads-wrong-log-time.sh`, which passes now. The same row has a second part, on `shard recover`.

**How it showed.** Two voters of one shard were an hour ahead for 3 s. After a merge, its neighbor's hold of 10 minutes was gone, and its writes were refused.

**Cause.** The child takes the greater log time, and nothing compared that with the present.

**Fix.** The right parent claims, and the left one commits, only once the early end of a round has reached its log time. The right parent cannot refuse at its freeze, because the left one has decided by then; but from its claim on, both have the same voters.
A lead of over 1 s refuses or aborts the merge, and the reason names the shard and the lead.

**Rejected.** Taking the smaller log time would revive records that were seen as expired. Comparing with the late end passes beside one fast clock and a silent voter.

**Test.** `TestMergeSpreadsNoLogTimeThatIsAhead`, for each parent, which fails without the fix.

**Cost.** An idle right parent claims one tick later. Beside a slow clock and a silent voter, a merge aborts after 15 s; both parents serve meanwhile.
