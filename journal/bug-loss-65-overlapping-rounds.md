# LOSS-65: overlapping rounds kept a resumed leader's stale time

**Found by** the model tester `clocks`, with `distant-voter-keeps-stale-time.sh`.

**How it showed.** A leader was suspended for 30 s, and one voter answered in 440 ms. A new hold of 2 s was served for 32 s.

**Cause.** Each round's first two readings, the stale clock and a correct one, gave a wide result that contained the stale bounds, and so counted as the newest. The previous round's third reading had the true time, and was discarded as older.

**Fix.** A finished round may raise the time unless a newer *narrow* round has spoken. A voter's clock counts as checked only if its round's result was accepted. See [the rule](stale-time.md).

**Rejected.** The tester proposed that only finished rounds count as the newest. A round also finishes wide, when the third voter is slow. Nor can the rule demand that the *correcting* round be narrow: with the reading of a voter 440 ms away, it is 220 ms wide.

**Test.** `TestOverlappingRoundsCorrectBoundsAfterFreeze` in `internal/shard/peers`, which fails without the fix. The script passes.

**Cost.** No message and no wait.
