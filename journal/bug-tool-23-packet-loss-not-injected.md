# TOOL-23: without root, the benchmark reported a packet loss that it had not injected

**Found by** the model that ran `go test ./...` without root, on Linux 7.3. Three tests failed.

**Cause.** That kernel refuses an unprivileged filter on a TCP socket. The injector ignored every error, because it also tries
descriptors that are files. So `bench onsale --faults packet-loss` passed without any loss.

**Fix.** The injector first tries a socket of its own, and the command fails with the cause.

**Test.** Without the privilege, `TestSlowLeaderIsReplaced` requires that error. It and the two other tests that drop packets
are then skipped. With the privilege, they run as before.

**Cost.** None.
