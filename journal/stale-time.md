# A lower bound survives a suspension

## Problem

Five bugs, [LOSS-65](bug-loss-65-overlapping-rounds.md), [66](bug-loss-66-deadline-beside-slow-clock.md), [67](bug-loss-67-archive-after-suspension.md), [68](bug-loss-68-merge-log-time.md) and [HANG-58](bug-hang-58-stale-cluster-time.md), took a stale time for a confirmed one.
With one voter silent, a round only says that the time lies between two clocks. Its early end is safe for an expiry, which may be late, but not for a deadline or an archive's timestamp. Refusing to serve would stop a shard that has a majority.

## The rule

A lower bound that runs on with the monotonic clock stays true through a suspension, and an upper bound does not. So:

- A clock that is behind a known lower bound is *proved* wrong. At most one of three is, so the other one is correct.
- A clock that is ahead of an upper bound is not, because this node may have been suspended.

While a shard's last round is wide, its leader keeps two times, both capped by that round's late end:

| Time | Rests on | Decides |
|---|---|---|
| Earliest | the shard's own rounds and log time, advanced at 99% | log time, and so expiry |
| Estimate | also each voter's cluster time, and the clock that remains once a slow one is proved wrong | deadlines, the time in a refusal, the archive's timestamps |

A node's cluster time leaves out a slow clock too, if the rest agrees with the known bounds. It then stays confirmed for as long as the fault lasts.

## Options

A model chose among these by reasoning and by the tests below; only the first two rows were built.

| Option | Verdict |
|---|---|
| Only advance the highest lower bound | Loses 1% and every downtime, so it passes the 3 s of `SettledAt` after 5 minutes. Kept for log time |
| Leave out a clock that is proved slow | Loses nothing: within 50 ms after 200 s in `TestShardTimeKeepsRunningBesideSlowClockAndSilentVoter` |
| Let that advance log time too | One slow and one fast clock would expire every hold for good |
| Keep the bound for each set of voters | One shard's wrong log time would reach its neighbors |
| Let cluster time advance log time | Another shard's clocks could expire records |

## What failed

[log-time.md](log-time.md#rounds-replace-samples) rejected the exclusion of clocks, because after a suspension an old reading of a correct clock is behind too. So the bound must be older than the round.
The first version compared plain monotonic times, and `TestShardTimeIsNeverAheadThroughFreezesBesideAWrongClock` broke it after 1,475 cases, with two suspensions and no time between them. It now uses the rounds' unique stamps.
