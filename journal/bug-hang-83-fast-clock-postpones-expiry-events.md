# HANG-83: a leader's fast clock withheld expiry events after a move

Found by a model tester of the core, by reading. Fixed by a model.

**Symptom.** The leader's clock was an hour ahead while a follower moved. No pending expiry of a watched record was reported afterwards, even once the clock was corrected.

**Cause.** The expiry logger used the time of reads, which rests on the node's own clock while a new voter set has no bounds. That is harmless for a read, which only waits for an entry. The logger took every key as due, found it unexpired in log time, and put it back an hour ahead. By reading, a time that fell could also drop keys that a large fetch had returned to the index.

**Fix.** The logger uses the greatest of the confirmed lower bound, log time and its last time.

**Test.** `TestFastClockOfLeaderDelaysNoExpiryEventAfterMove` fails without it. The tester's script passes.

**Cost.** After a change of voters, due expiries wait for one round of pings.
