# HANG-49: an overload never ended for a distant client

**Found by** the model tester `overload`: 0 of 10,058 writes applied, 9 to 19 s after a surge of 2 s. A model wrote this fix.

**Cause.** An overloaded flow sheds writes whose transit exceeds a quarter of their timeout, and each such refusal extended the overload by a second.

**Fix.** A shed write extends it only if a queue caused the refusal, in the flow or in the socket, or the flow lacks credit.

**What remains.** During a real overload, a client's distance still counts as queueing. [LOAD-40](bug-load-40-credits-across-zones.md) fixed that between nodes.

**Test.** `TestOnlyQueueExtendsOverload`.

**Script.** On this machine it ends with a failed set-up on both releases, because up to 19 writes of the second before the surge meet it. Its figures still show the bug and the fix: 12 s after the surge, v0.5.0 applied 0 writes a second and rejected 990, and this release applied 984 and rejected none.
