# LOSS-102: a range delete ended as rejected although it had applied

Found by a model tester of the clients, by reading. Fixed by a model. It was a regression from the fix of [LOSS-100](bug-loss-100-undone-range-delete-replayed.md), and never released.

**Symptom.** In an overload, with resets between a gateway and its leader, 91 to 333 range deletes in a run were rejected and their records were gone.

**Cause.** The gateway repeated a lost forward, which came back as a replay. The node then asked whether a restore had undone it, with a new request that the overload refused. It passed that refusal on as *rejected*, because only the gateway's copy of the request was in doubt.

**Fix.** A replay proves that the write has applied, so a failed check ends as *unknown*, unless a restore is the reason. That covers transactions too. The replay of the write's own attempt needs no check, like a result from the retry table: the call began before any restore that undid it.

**Test.** `TestReplayedRangeDeleteIsRejectedOnlyByRestore` fails without it. In the tester's script, none of 356 rejected deletes applied, beside 23,004 applied and 19 unknown.

**Cost.** The repeat of an applied transaction whose other shard is down or overloaded ends as *unknown*, not *rejected*.
