# TOOL-16: a revocation during the replacement of the CA readmitted revoked certificates

**Found by** the model tester `upgrades`, with `revoke-during-ca-replacement.sh`, which follows docs/security.md.

**Symptom.** A client that the old CA had revoked wrote again once a certificate of the new CA was revoked.

**Cause.** `cert revoke` used only the first CA of `ca.crt`. So the second revocation had to run in the new CA's directory, whose `ca.crl` lacked the first, and that file replaced the nodes' own.

**Fix.** The `cert` commands use the CA whose key they are given. The procedure copies `ca.crl` to the new directory, and keeps all revocations in one file.

**Test.** `TestRevocationByAppendedCAKeepsEarlierRevocations` fails without the fix. The script passes.

**Cost.** None.
