# TOOL-28: what the code assumed of S3, systemd and Kubernetes

The model tester `contracts` found these. A model checked the first eight against the source of minio-go 7.4.1, and wrote the fixes and this entry. Neither Amazon S3, systemd nor a kubelet was run.

| Mismatch | State |
|---|---|
| Object Lock requires a checksum | Uploads send `Content-MD5` |
| The credentials chain swallows failures, and sends anonymous requests | A failed refresh keeps the role's credentials until they expire, and is then an error |
| A client for each piece | One for each process |
| `AWS_EC2_METADATA_DISABLED` also turned off web identities and containers | It no longer does |
| The library substitutes the dual-stack host | Not if `AWS_ENDPOINT_URL` names another. It still derives the host from the region |
| Directory buckets list in no order | Their listings are read whole, and sorted |
| A profile's `role_arn` and `region`, and `AWS_CA_BUNDLE`, are ignored | They are read, and the library's STS providers assume the role. A process that used the machine's role despite such a profile now uses the profile's. Amazon's SDK would do this in one call, but adds several modules for a second set of providers |
| A piece has at most 156 GiB | Parts grow after 78 GiB, which reaches 5 TiB. The library has one part size, so the upload uses its low-level calls. Several pieces for a shard would keep the memory constant, but change the protocol between the command and the nodes. No upload of that size was run |
| A hung mount shows no error | [It does](bug-hang-62-slow-archive-store.md) |
| `ProtectSystem=strict` forbids a backup directory | The unit allows `/backups` |
| `time-sync.target` waits only with another unit | The manual names it |
| A pod has no temporary directory, and is resized in place | It has an `emptyDir`, and restarts for a new memory limit |

**Tests.** `TestFailedRefreshKeepsCredentialsOfRoleUntilTheyExpire`, `TestProfileSuppliesRoleAndRegion` (against a mock of STS), `TestCABundleIsTrusted`, `TestPartsOfStreamReach5TiB`, `TestStreamIsUploadedInGrowingPartsOrAborted`, `TestDirectoryBucketIsListedInOrder`, `TestStalledUploadIsRepeatedAndSlowOneFinishes`. Both scripts pass.

**Cost.** An MD5 of every uploaded byte, which was not measured.
