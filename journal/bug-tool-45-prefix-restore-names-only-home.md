# TOOL-45: a prefix restore named only the home of a torn transaction

Found by a model tester of the operator's tools. Fixed by a model.

**How it showed.** For a checkout of cart, order and seat, the restore of the seats named the cart, but not the paid order.

**Cause.** A participant's intent and its link both name only the home.

**Fix.** With an archive, the command reads the homes' logs for the decisions of those attempts, which list all participants. Without one, or where it lags, it also reads the links of the linked keys. Which restores are refused is unchanged.

**Tests.** `TestLaterTxnsIncludeOtherParticipantsOfOutsideHome` and `TestPrefixRestoreNamesOtherParticipantsOfOutsideHome` failed without it. The tester's script passes.

**Cost.** Links may also name keys of those homes' other transactions. A home that is down delays each check by up to 10 s, which with `--force` includes the one under the fences. That, or a certificate that does not cover the home, gives a warning.
