# LOSS-70: retired nodes served a client that knew of the recovery

**Found by** the model tester `recovery`. A model wrote this fix.

**Symptom.** A Go client wrote to a recovered shard, and then reached only the retired nodes. They answered its get, watch and transaction from the replaced shard.

**Cause.** The check used the request's generation. That is unknown whenever a call goes to any node but the leader, covers only the first key, and is absent from a watch.

**Fix.** A route table keeps its highest recovery epoch. The client sends it once on each stream, before the next request, and with each watch. A node refuses, as unavailable, a caller whose epoch is above its own. It stores nothing of a caller's epoch. An open watch reconnects when the client's epoch rises.

A node's epoch is that of its fence or of its routes. One that joined later stores the latter, because the saved routes of a large cluster lack the newest. It would otherwise refuse every client after a restart while the system shard is down. No test has that many routes.

The watch's epoch is in `WatchCommand`, because v0.5.0 rejects an unknown field in `WatchRequest`. The old check stays for clients of v0.5.0.

**Cost.** One atomic load for each request in the client. A cluster without a recovery sends no byte more.

**Tests.** `TestRetiredMajorityRefusesClientThatKnowsOfTheRecovery` on real processes, `TestStreamRefusesCallerThatKnowsOfLaterRecovery` and `TestOnlyRetiredNodesLackTheRecoveryEpoch`.
