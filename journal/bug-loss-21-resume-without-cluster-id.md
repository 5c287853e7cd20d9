# LOSS-21: import and export resumed wrongly on nodes of 7744f2b

**Found by** the model tester of the operator's tools, with `operator/import-checkpoint-ignored-on-old-nodes.sh` and `operator/export-resume-mixes-old-clusters.sh`.

**Symptom.** An import silently ignored its checkpoint and replaced a sale. An export continued against another cluster.

**Cause.** The cluster ID was empty. The import took that for format version 1, and the export took two empty IDs as equal.

**Fix.** The client now learns the ID from such nodes (LOSS-23). Where it stays empty, as without the admin role, the import refuses the checkpoint, and the export compares the file with the cluster.

**Test.** `TestCheckpointIdentifiesClusterOfReleasedNodes`, which fails while the ID is empty.

**Cost.** Without an ID, an import cannot resume.
