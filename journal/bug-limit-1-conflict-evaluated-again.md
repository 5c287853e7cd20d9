# LIMIT-1: a write ID that conflicted can apply later

**Found by** a model's comparison of the promises of 7744f2b and 729ebc2. The first promised that each retry returns the first result. The second excused a conflict without `in_doubt`.

**How it showed.** On three processes of 729ebc2, through plain gRPC: a put-if-absent with a write ID conflicts, the key is deleted, and the same request applies. A proxy that repeats a request could so create a hold whose caller had heard *conflict*.

**Cause.** The leader stored a conflict only if the attempt was in doubt.

**Fix.** It stores every conflict that has a write ID, within the bounds of [CRASH-1](bug-crash-1-large-conflicts.md). The formats are unchanged. During a rolling upgrade, a leader of an earlier release still stores none.

**Test.** `TestConflictOfFirstAttemptIsFinal`. The steps above now give the conflict twice.

**Cost.** A conflict now takes room in the log and the retry table, with its value where that fits. Its effect on throughput was not measured. A lost conflict whose large value was not kept, and has been replaced, ends as *unknown*; it used to be evaluated again.
