# CRASH-11: the log level silenced the audit log

Found by the model tester `guards`.

## How it showed

With `--log-level warn`, a split and a backup left no record (`guards/audit-log-needs-info-level.sh`).

## Cause

Audit records have level INFO.

## Fix

Their handler ignores the level.

## Tests

`TestAdminActionsAreLoggedWithCallerAtAnyLevel` fails on 729ebc2.

## Cost

None.
