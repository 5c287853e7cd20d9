# TOOL-8: `/readyz` and the cutover alert were wrong

**Found by** the model tester of status commands, with `status/readyz-ignores-isolation-after-split.sh` and `status/false-cutover-pause-alert.sh`.

**Symptom.** An isolated node stayed ready. A paused follower recorded its own pause as a cutover's.

**Cause.** Frozen parents counted as replicas, but never as leaderless. A leader appointed for a term that was over recorded a pause.

**Fix.** Readiness leaves frozen parents out. The pause is measured as before, but recorded only once an entry of the leader's term is applied. Measuring it at that moment was tried first, and the script still failed.

**Test.** `TestToolsReportMissingNodes`, `TestCutoverPauseIsRecordedOnlyByALeaderThatCommits`.

**Cost.** None.
