# CRASH-3: one `SetCopyRate` with an unknown field stopped all replicas' nodes

**Found by** the model tester `guards` (`guards/copy-rate-unknown-field.sh`).

**How it showed.** The nodes exited when they applied the entry, and again at every restart.

**Cause.** The caller's message went into the log as it came. A replica stops at an unknown field, which it must take for a command of a newer release.

**Fix.** The leader passes every control command through the replicas' own decoder before it proposes, and logs the decoded form or nothing. The decoder drops the unknown fields of this one message, so a directory with such an entry starts again. That costs one decoding for each control entry.

**Tests.** `TestCommandWithUnknownContentStopsNoNode` (simulation), and `TestLoggedCopyRateWithCallersUnknownFieldApplies` in `internal/protocol/statepb`.
