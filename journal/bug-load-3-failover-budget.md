# LOAD-3: an isolated node emptied its clients' failover budget

**Found by** the model tester `pause`: `pause/isolated-node-exhausts-budget.sh`.

**Symptom.** After one of three nodes lost its peers but not its clients, writes took up to 4.7 s, long after the elections.

**Cause.** A client finds the new leader for one shard at a time, and paid for each probe from the budget that limits retries. With 43 shards on the node, that ran out. The client then neither probed nor left, and waited out the gateway's hold.

**Fix.** The budget exists to protect an overloaded leader, so only what may have met one spends it. A probe that finds a new leader or a failed relay is refunded, and so is a repeat that is served within 125 ms. Probes have their own part, which retries cannot empty. A leader that serves only its other shards is probed after 1 s.

**Tests.** `TestOnlyProbesThatFindNoFailureSpendBudget`, `TestOnlyRepeatsThatWaitSpendBudget` and `TestLeaderThatServesOnlyOtherShardsIsProbed` fail without the fix. The script's longest write is now 1,048 ms.

**Cost.** In a lasting stall, probes and repeats may each add a tenth to a client's requests. They used to share one tenth.
