# LOSS-62: the retention deleted log that a base needed

The model tester `contracts` found it. A model wrote the fix and this entry.

**How it showed.** A first base took longer than the retention, or one listing failed with status 200. `--as-of latest` then had a gap.

**Cause.** `DeleteExpired` ignored the keys for which it saw no base, and minio-go decodes any document as an empty listing.

**Fix.** The retention deletes nothing unless every key has a base at or before the horizon. Keys without any base are an error in the status, once the archive is older than its retention. The transport fails a response with status 200 that holds an error, or a listing that holds no result, and the library repeats it. That also covers the check that a backup's location is empty, and `latest`.

**Tests.** `TestRetentionDeletesNothingWhileKeysLackBase`, `TestListingWithErrorInSuccessfulResponseIsRepeated`. Both scripts pass.

**Cost.** While a range has no base, the whole archive grows.
