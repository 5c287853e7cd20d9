# HANG-92: SIGTERM did not end a node whose disk reads hung

A model tester found it with a FUSE file system: the node still ran after 60 s. A model fixed it.

**Cause.** The handover and the wait for clients had timeouts of 5 s each, but closing the stores waits for their reads, which cannot be canceled.

**Fix.** One timeout of 30 s covers everything after the signal, also during the start. The process then exits with 1. That is safe because it equals a crash, and it is half of the 60 s that the systemd unit and the StatefulSet allow. A timeout for each step of the close was rejected: a store cannot be released under a running read.

**Test.** `TestStopEndsWhileDiskReadHangs` failed without it. A real process that read a FIFO exited with 1 after 30 s; the earlier build still ran after 45 s.

**Limit.** In the tester's script, the node now exits, but stays a zombie until FUSE answers the read. It does the same after SIGKILL, because the kernel does not interrupt that wait.
