# TOOL-25: an interrupted backup exited with 4

**Found by** a model tester of the operator's tools, who sent SIGINT while `backup` connected to a paused node. The manual says 130.

**Cause.** The administrative client reported every failure to connect as unavailability, even its caller's cancellation.

**Fix.** It reports the cancellation, for every command that uses it.

**Test.** `TestCancellationWhileConnectingIsNotUnavailability`.

**Cost.** None.
