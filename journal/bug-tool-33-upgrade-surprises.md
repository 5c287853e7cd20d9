# TOOL-33 and LOAD-49: five surprises beside v0.4.0

**Found by** the model tester `rolling`.

| What showed | Cause and fix | Test |
|---|---|---|
| A valid `--cache-size` stopped the node | The default table index had grown. It now yields, down to its former 2 GiB | `TestDefaultTableIndexYieldsToExplicitCache` |
| `--replicas 5` gave three | An old node ignores the field. The command asks for its version first | `TestInitRefusesFiveReplicasThroughNodeThatWouldIgnoreThem` |
| The status gave no reason for the version | An old leader knows no newer goal. The command compares the nodes' versions | `TestStatusNamesOldNodeThatLeadsSystemShard` |
| The old `restore` called a partial backup corrupt | A new field was under the digest. Such a manifest now has format 3, which v0.5.0 refuses too | `TestTransfersWorkAroundLostShardUntilItsDocumentedRecovery` |
| One fenced write of an old Go client failed its other writes (LOAD-49) | It retries an unknown reason, which holds its watermark. It now gets `REASON_RESULTS_MISSING` | `TestOldClientGetsFinalReasonForFence` |
