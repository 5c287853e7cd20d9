# SURGE-5: a stall that outlasts a short timeout ends a write as unknown

**Open.** The test is `TestKnownBugSlowSyncInOverloadOutlastsShortTimeouts`. A model wrote this analysis, and changed nothing for it.

The test stalls both followers' syncs for 160 ms, in an overload with timeouts of 200 ms. A write that the leader had proposed at an age of over 40 ms is then answered late.

**Why no rule of admission removes it.** The write is proposed before the stall can be seen, and a proposed entry commits once a majority has synced it. A deadline for the commit would not help: a caller that has heard nothing cannot tell a write that missed that deadline from one whose response is late. So only *unknown* is true.

Admission can only lower the age at which writes are proposed, and each step costs goodput. [Those attempts](standing-overload.md#the-stalls-were-flushes) reached 72% of the goodput with a target latency of a tenth of the timeout, and still had 13 unknown writes.
