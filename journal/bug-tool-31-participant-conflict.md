# TOOL-31: the retry of a conflict outside the home ended as unknown

**Found by** the model tester `transactions`. Half of 1,500 repeats of conflicting transactions returned `conflict_value_lost`, although no record had changed.

**Cause.** The home completed a result without its value only from its own operands and its cache.

**Fix.** It also takes the value from the conflict that the repeated commit carries, if the key and the version match.

**Test.** `TestRetryOfConflictOutsideHomeReturnsItsValue`. There is no cost.
