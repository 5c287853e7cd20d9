# LOSS-46: a deferred ping let a fast clock extend holds by an hour

**Found by** the model tester of `mixed/`, with `mixed/deferred-ping-extends-holds.sh`. d13e8b0 introduced it.

**How it showed.** The leader's round trips were 340 ms to a voter whose clock was an hour fast, and 400 ms to the
correct one. Of a plain gRPC caller's holds of 1 s, 1 to 3% lasted an hour.

**Cause.** While pings queue, a confirmation first asks only the fastest majority. The other voter's later ping kept the
round's stamp, so its round trip included the deferral. It then counted as slow, and rounds finished without it.

**Fix.** A round that omits a live voter finishes only with a narrow result. If it is wide or late, a new round asks all
voters at once.

**Test.** `TestConfirmationOnQueueingNetworkOutvotesFastClock`.

**Cost.** A repeated round pings the first majority again.
