# LOSS-41: a corrected clock still extended new holds by its error

**Found by** the model tester `record`, with `record/hold-after-clock-correction.sh`. One voter was paused, and another's clock was an hour ahead. A hold of 1 s that was made up to 1.5 s after the correction lasted an hour.

**Cause.** The leader's bounds still spanned the hour. The writer's clock lay within them, so no round ran before the write.

**Fix.** That of [LIMIT-4](bug-limit-4-suspended-leader-and-slow-writer.md), at no further cost: the write waits for a new round, which narrows the bounds. Where a writer's clock may still replace that round, it does not if it is over 1 s behind their late end.

**Test.** `TestCorrectedClockExtendsNoNewTTL` (simulation).
