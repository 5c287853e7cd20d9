# SURGE-5: a stall that outlasts a short timeout ends a write as unknown

**Open.** The test is `TestKnownBugSlowSyncInOverloadOutlastsShortTimeouts`. A model wrote this analysis, and changed nothing for it.

The test stalls both followers' syncs for 160 ms, in an overload with timeouts of 200 ms. A write that the leader had proposed at an age of over 40 ms is then answered late.

**Why no rule of admission removes it.** The write is proposed before the stall can be seen, and a proposed entry commits once a majority has synced it. A deadline for the commit would not help: a caller that has heard nothing cannot tell a write that missed that deadline from one whose response is late. So only *unknown* is true.

Admission can only lower the age at which writes are proposed, and each step costs goodput. [Those attempts](standing-overload.md#the-stalls-were-flushes) reached 72% of the goodput with a target latency of a tenth of the timeout, and still had 13 unknown writes.

## Starved gateways, with timeouts of 10 s

[SURGE-1's longer wait](bug-surge-1-early-refusals.md) had left more of these. A model measured and partly fixed them.

**How it showed.** Three nodes shared one core with five busy loops, so each had about an eighth. 1,000 Go clients offered 90,000 small puts a second for 20 s, four to five times the capacity. Of 1.8 million, 48,000 and 167,000 ended as *unknown*, and 1.19 million on servers of v0.5.0 (one run). Without the busy loops, none did, even at 220,000/s.

**Cause.** The attempts of each such write were traced. The nodes took seconds to read a socket, and the client's own rules made most of the doubt:

- It sent a refused or waiting write until 0.5 s before the deadline, to a node whose pings took seconds.
- It closed a connection after 4 s of silence, which put all of its writes in doubt.
- It repeated writes once a ping had been overtaken, although the other node was as starved. A late rejection ended the first doubt, but the repeat was still unanswered at the deadline.

**Fix.** Both rules apply only to a node that has advised a long batch delay, which it does when it lacks CPU. A write that has waited for a second and is not in doubt ends as *rejected* if three times the node's ping exceeds its remaining time. And the client neither repeats nor closes, for up to 10 s, while TCP retransmits nothing and no other node has answered a ping within 250 ms. The retransmissions keep a loss of power in a saturated on-sale as fast to leave as before.

| 80,000/s for 16 s, alternating on a crowded machine | Unknown of 1.28 million | Applied, thousands |
|---|---|---|
| Before | 25,594; 7,437; 13,808; 16,339; 10,356 | 389 to 517 |
| The first rule alone | 7,785; 2,653 | 432; 456 |
| Both, without the conditions on TCP and the bound of 10 s | 144; 712 | 446; 424 |
| Both | 203; 79; 8,527, the last beside a compiler | 395 to 418 |

The first load then ended 1,777 and 3,420 as *unknown*.

**Tests.** `TestRefusedWriteIsNotSentAgainToSaturatedNodeThatWouldAnswerTooLate`, `TestStarvedNodeKeepsItsRequestsUnlessItIsDeadOrAnotherIsPrompt`.

**Cost.** A saturated node that is paused, or dies behind a TCP proxy, holds its requests for up to 8 s, not 4 s, if every other node is starved too. The TypeScript client and released clients gain nothing.

**A regression of that fix.** A model tester paused a saturated gateway 5 s into a surge of 6 s. The client had judged the other nodes by one slow ping, so it kept its writes on the paused one after they had recovered: 2,784 and 19,569 ended as *unknown*. A model fixed it. Once the node has been silent for a second, the client pings each other one twice a second, and repeats after an answer within 125 ms. None then ended as *unknown* (2 runs). In a lasting overload of 80,000/s on a crowded machine, 20, 77 and 10,237 did, the last at half the usual goodput, against 0 to 1,149 in five runs before. A first attempt, which began after 250 ms of silence and accepted answers within 250 ms, had 11, 754 and 1,506 beside 0, 5 and 111. The test is `TestSilentStarvedNodeLosesItsRequestsOnceAnotherRecovers`.

**A lead that was not the cause.** A gateway did not count the writes that it sheds undecoded in the memory that waiting calls retain. It now does (`TestOnlyOverloadedFlowShedsUndecodedWrites`), and the table's first row already has that.
