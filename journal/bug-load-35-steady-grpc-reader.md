# LOAD-35: a node closed a gRPC connection that read at its link's full rate

**Found by** a model tester, on real processes.

**Symptom.** With 24 concurrent reads of 1 MB at 100 Mbit/s, the node closed the connection every 1.2 s. All 240 reads failed.

**Cause.** Only a complete response counted as progress, and HTTP/2 interleaves responses, so all complete late.

**Fix.** Each 64 KiB written count as progress, as each 64 KiB read already did. The same load completed all 152 reads.
No call failed as unavailable at 5, 20, 50 or 200 Mbit/s either, in one run each.

**Test.** `TestGRPCConnectionIsClosedOnlyAfterItStopsReading`, which fails without the fix.

**Cost.** A slow reader keeps its share of the `responses` pool for as long as it reads.

**Not changed.** The Go client's protocol records progress for each batch of about 1 MiB.
