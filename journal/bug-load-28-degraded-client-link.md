# LOAD-28: writes stay on a degraded link from the client to the leader (open)

**Found by** the model tester `links`, with `links/degraded-client-link-at-cutover.sh`.

**How it showed.** As a split started, the Go client's link to the leader fell to 1 Mbit/s, under 20 puts of 20 KB a second. Its links to the followers stayed fast. The slowest write took 3.3 to 4.1 s in 4 of 4 runs, against a limit of 2 s at a cutover, and 21 ms without the fault. No write failed. With the client of 729ebc2 it took 4.5 to 7.7 s. One run without a split took 5.9 s.

**Cause, by reading.** The client cannot tell a queue on its own link from one in the leader. Earlier responses keep arriving, so `CheckAttempt` takes the leader for busy, and waits four attempt timeouts (`busyTimeoutFactor`) before it tries another node.

**Fix.** None was tried. A shorter wait would repeat requests on an overloaded leader. The socket's unacknowledged bytes, which `transferMeter` already samples, could distinguish the two.

**Test.** `TestKnownBugDegradedClientLinkPausesCutover` simulates the same load and link, with the Go client's choice of nodes. Its slowest write takes 4.0 s.
