# HANG-56: a rolling update outran the DNS cache

**Found by** the model tester `contracts`: 160 to 624 puts failed with a cache of 30 s. A model wrote this fix.

**Cause.** A replaced pod dials out, so it was ready while nobody could dial its new address. The next replaced pod could not reach it, and stopping a third took majorities.

**Fix.** `/readyz` fails until another node has dialed this one, which disruption budgets heed too. The node asks live peers first, so dead members delay it little. One dial proves only one cache, so the StatefulSet also has `minReadySeconds: 30`.

**Test.** `TestUndialableNodeIsNotReady`. With the readiness check alone, the script failed none of 13,518 puts, and the slowest took 60 ms.

**Cost.** In that run each pod took 36 to 44 s, where the tester saw about 6. `minReadySeconds` adds 30 s. A node with a wrong `--advertise` address is now unready.

**Review.** A model reviewer found that the attempts backed off to 30 s while a node was alone, so the first node of a growing cluster was unready for 5 and 10 s in two of three runs. They are now at most 1 s apart (`TestNodeThatHasBeenAloneChecksItsAddressEverySecond`).
