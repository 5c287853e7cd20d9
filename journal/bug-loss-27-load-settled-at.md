# LOSS-27: a load's SettledAt covered only its first failed part

**Found by** the model tester of outcomes, with `outcomes/load-applies-after-settled-at.sh`.

**Symptom.** A record appeared after the `SettledAt` of its `Load`.

**Cause.** The call returned the first error of its parallel parts, and each part had a new timeout. That also made `BatchGet` take twice its timeout (LOAD-8, `clients/batchget-exceeds-timeout.sh`).

**Fix.** All parts share one deadline, and the unknown outcome that settles last takes precedence over any other error.

**Test.** `TestLoadReportsEveryPartAfterOneFails` and `TestPartsOfBatchGetShareOneTimeout`, which fail without the fix.

**Cost.** A large `Load` or `BatchGet` without a deadline must finish within one `Config.Timeout`.
