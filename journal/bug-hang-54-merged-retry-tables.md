# HANG-54: a merge stopped its keys for its retry results

**Found by** the model tester `merge`: a pause of 30 s, and 57 s of refusals. A model wrote this fix.

**Cause.** The child copied each result into one sorted list, in quadratic time. Its client IDs, summed, also ended the exemption of clients that acknowledge results, and all expired together.

**Fix.** The child shares both parents' generations. A lookup trusts a client's newest session, so one linear pass adds an empty session on top wherever the other parent has a higher watermark or deadline. Making each lookup take the maximum was the alternative, but a v0.5.0 node that received such a table would apply a write twice. Only a table's own client IDs count against the exemption.

**Tests.** `TestMergeCopiesNoResult`, `TestInheritedClientsDoNotEndExemption`. `TestRepeatedMergesKeepNoExpiredResults` still expects an exact size, now with a session in each generation. In the scripts, the pause is 123 ms, and the longest gap 760 ms with 270,000 client IDs, on shared cores.

**Cost.** Until they expire, a new client ID is looked up in both parents' generations.
