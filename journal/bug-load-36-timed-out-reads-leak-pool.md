# LOAD-36: gRPC reads that timed out stayed charged to the `responses` pool

**Found by** a model tester, on real processes.

**Symptom.** After scans of 1 MB records with a deadline of 30 ms, up to 28.6 of the pool's 35.8 MiB stayed charged. Every read of that channel then failed.

**Cause.** The charge ended when gRPC freed the encoding. `loopyWriter.preprocessData` of grpc-go 1.85.0 drops the data of a stream that was just reset, and does not free it.

**Fix.** A reset cancels the call's context first. So the charge also ends if that context has ended by the time the encoding is queued.

**Rejected.** A cleanup of the collector: an idle node can go two minutes without a collection.

**Cost.** A few small allocations for each gRPC response of 2 KiB or more; not measured.

**Test.** `TestMessageOfResetStreamIsReleasedOnce`, which fails without the fix.
