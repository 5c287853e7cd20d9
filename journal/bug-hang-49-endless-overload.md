# HANG-49: an overload never ended for a distant client

**Found by** the model tester `overload`: 0 of 10,058 writes applied, 9 to 19 s after a surge of 2 s. A model wrote this fix.

**Cause.** An overloaded flow sheds writes whose transit exceeds a quarter of their timeout, and each such refusal extended the overload by a second.

**Fix.** A shed write extends it only if a queue caused the refusal, in the flow or in the socket, or the flow lacks credit.

**What remains.** During a real overload, distance still counts as queueing, which is LOAD-40.

**Test.** `TestOnlyQueueExtendsOverload`.
