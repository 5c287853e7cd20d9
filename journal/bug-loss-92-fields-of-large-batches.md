# LOSS-92: a large batch ran before its hybrid time was seen

**Found by** a model tester of the clients, without a fault. Up to 12 of 20 archived states held seats without the order that their caller had written first. A model wrote this fix.

**Cause.** A node decodes a batch in parts of 64 KiB, and took its other fields from the current part. An encoder writes them last. Only `cluster_time_micros` had a look-ahead; the recovery epoch had the same mistake.

**Fix.** All known fields beside the requests are decoded before the first part.

**Test.** `TestFieldsOfBatchApplyToItsFirstPart`.

**Cost.** One pass over the lengths of a batch's requests, which most callers already had. Not timed.
