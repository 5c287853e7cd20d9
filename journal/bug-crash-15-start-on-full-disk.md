# CRASH-15: a node on a full disk exited before it deleted its scratch files

**Found by** a model, from reading the code. To reproduce it, a node was killed during a copy cut, and another program took its last free byte. The start then failed with `write MANIFEST-000010: no space left on device`, although the split's partial copy held 58 MiB.

**Cause.** Opening a store writes a manifest. Partial snapshots and staging files were deleted only afterwards, because a store's state says whether its split is running.

**Fix.** With less than 128 MiB free, a start first deletes every directory that the catalog does not claim. That includes a running split's staging, which a replica drops below 512 MiB anyway, and can cut again from the parent. The same node now starts and cuts over, and `shard verify` finds its children equal.

**Test.** `TestStartOnAFullDiskDeletesOrphansBeforeItOpensStores`.

**Limit.** A node without a free block and without such directories still exits with that error, because no store can open.

**Order of deletion.** A model tester read that this fix deleted a running split's staged children before their manifest, so a crash in between left a manifest with partial stores. By reading, a child without one of its tables or its MANIFEST fails to open, and the split cuts again; no wrong result was shown. A start now deletes the manifest durably first, as the staging itself does. `TestStartOnAFullDiskDeletesTheStagingManifestFirst` checks that.
