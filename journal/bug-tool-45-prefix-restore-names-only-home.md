# TOOL-45: a prefix restore named only the home of a torn transaction

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** For a checkout of cart, order and seat, the restore of the seats named the cart, but not the paid order.

**Cause.** A participant's intent and its link both name only the home.

**Fix.** With an archive, the command reads the homes' logs for the decisions of those attempts, which list all participants. Without one, or where it lags, it also reads the links of the linked keys. Which restores are refused is unchanged.

**Tests.** `TestLaterTxnsIncludeOtherParticipantsOfOutsideHome` and `TestPrefixRestoreNamesOtherParticipantsOfOutsideHome` failed without it. The tester's script passes.

**A regression**, which a model reviewer found on real processes. Each read of the homes' logs began at the restored time, also the one under the fences. With 300 MB of log, and S3 at 4 MB/s a response, the seats rejected requests for 21.7 s, not 2.1 s. The read now begins at the hybrid time of the earliest intent that lacks its decision, since no commit has a lower one. The reviewer's script then gave 2.0 s. `TestLaterTxnsSkipLogOfHomeBeforeIntent` failed without it. What the homes have logged since that intent is still read under the fences.

**Cost.** Links may also name keys of those homes' other transactions. A home that is down delays each check by up to 10 s, which with `--force` includes the one under the fences. That, or a certificate that does not cover the home, gives a warning.
