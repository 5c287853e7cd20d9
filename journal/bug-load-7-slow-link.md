# LOAD-7: the Go client closed a connection that was delivering its response

**Found by** the model tester `clients`: `clients/slow-link-never-completes.sh`.

**Symptom.** At 4 Mbit/s, a scan of 2 MB failed after 10 s. Plain gRPC took 4.1 s.

**Cause.** Only a complete frame counted as contact, and the ping's answer waited behind the page. A large request had the same problem.

**Fix.** The client samples a silent connection. While an incomplete frame grows, or bytes that have waited for 250 ms are being acknowledged, by 2 KiB at a time, it neither pings, probes nor times an attempt out. The call's deadline still applies. Acknowledgements alone would not do, because a paused node's kernel sends them too.

**What failed.** At first any progress was enough. The model tester `loads` showed a client that stayed on a link of 300 kbit/s until every deadline, although other nodes were fast. Progress now counts only at a rate that can finish before the call's deadline (`TestTransferThatCannotFinishInTimeIsLeft`). That rate was judged from the first 250 ms, when slow start halves it, so gets of 1 MB failed again at 1.1 Mbit/s (the model tester `record`, `slow-link-get-fails.sh`). It is now judged after 1.5 s, with a margin of 30%. The script passes, and `TestTransferIsNotJudgedByItsSlowStart` fails without that. That grace restarted with each frame, so 13 to 16 of 51 gets behind a queue of frames timed out (the model tester `links`, `degraded-link-fails-gets.sh`). It now counts from the attempt's start, and a read that has waited for an earlier frame leaves with half of its time left. None fails, in two runs (`TestReadLeavesQueueOfSlowFrames`). A probe also read the stalled key, and so downloaded its value over the same link; that of a scan from the empty key was invalid. It now reads the key's successor (`TestProbeIsValidAndOmitsTheStalledKey`).

**Test.** `TestLargeFrameOnSlowLinkOutlastsAttemptTimeout` does not finish without the fix, in either direction. The script passes.

**Cost.** A node that fails in the middle of a large frame is left up to 0.75 s later. Only Linux reports the progress of a request.

## An abandoned request kept crossing the link

**Cause.** The rest of a request stayed in the sender and the kernel after its call had ended, even once the socket was closed. It took the bandwidth of repeats and later calls.

**What failed.** Closing the connection of every abandoned transfer did not help, and would repeat all its other calls outside the retry budget.

**Fix.** The client resets a connection (`SO_LINGER` of zero) whose backlog begins with abandoned requests of at least 64 KiB and 250 ms. The budget must cover every attempt behind them, and those stay in doubt. A node that is slow to read keeps a connection that has an unfinished call. Any other connection that closes with over 2 KiB unacknowledged is reset too. A request that is crossing a congested link to a forwarder no longer restarts on the leader.

**Results.** At 1 Mbit/s, a put of 100 KB that followed a canceled one of 1 MB took up to 9.6 to 10 s in three runs, and one failed. It now takes up to 1.3 to 2.4 s in six.

**Tests.** `TestAbandonedRequestStopsCrossingSlowLink` fails without the fix. `TestAbandonedRequestIsDiscardedOnlyAheadOfEveryAttempt` guards the other side.

**Cost.** One dial for each reset, and two system calls for each frame of 128 KiB or more.

**Limits.** The response to an abandoned read still crosses the link. Several clients that put 1 MB each over one slow link [still time out at times](bug-load-28-degraded-client-link.md). In `slow-link-put-fails.sh`, a put takes 7.7 s of its 10 s to arrive, so the node refuses it, as docs/overload.md says.
