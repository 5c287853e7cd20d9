# HANG-44: a node adopted a revoked certificate

**Found by** a model tester, on real processes.

**Symptom.** Three nodes had renewed their certificates, and the old ones were revoked. A stale deployment then restored the old files.
Each node logged that the previous certificates stayed in use, but presented the revoked one, and the cluster stopped.

**Cause.** A reload checked the node's own certificate against the revocation list only after it had adopted it.

**Fix.** That check now precedes the adoption, under the rule for the advertised host: a replacement must pass each check that the current
certificate passes. A node whose current certificate is revoked thus still adopts the removal of a CA.

**Test.** `TestReloadRefusesRevokedNodeCertificate`, which fails without the fix. The tester's script passes.

**Cost.** None.
