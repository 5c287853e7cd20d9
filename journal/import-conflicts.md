# An import keeps newer records

## Problem

An import loaded its records without a condition. A repeated or resumed import therefore replaced what clients had written since, and reported success.

## Decision

A load can carry an expected version for each record, which the leader checks in log order. An import expects each key to be absent. On a conflict it reads the record:

- An equal one is an earlier attempt's, and is skipped.
- One that an earlier line of the same input wrote is replaced, on its version.
- Any other is kept and counted, and the command exits with 5.

`--overwrite` restores the old behaviour. The price is one read on the leader for each record; its effect on the import's speed was not measured.

## Rejected

- **Refuse a cluster that is not empty.** A resumed import never finds it empty, and a client may write after the check.
- **Compare versions.** Those of two clusters are unrelated.
