# An import keeps newer records

## Problem

An import loaded its records without a condition. A repeated or resumed import therefore replaced what clients had written since, and reported success.

## Decision

A load can carry an expected version for each record, which the leader checks in log order. An import expects each key to be absent. On a conflict it reads the record:

- An equal one is an earlier attempt's, and is skipped.
- One that an earlier line of the same input wrote is replaced, on its version.
- Any other is kept and counted, and the command exits with 5.

`--overwrite` restores the old behaviour. The price is one read on the leader for each record; its effect on the import's speed was not measured.

## Versions

An import first raised only the versions that its lines gave. A shard that got no line still counted from 1, so a
version from the source could match another client's hold there. It now raises every shard's counter first, as a restore
does, and so needs every shard. A random first version for each new cluster would need no such step, but would change the
output of every documented example, and lengthen each row by about three bytes.

## Rejected

- **Refuse a cluster that is not empty.** A resumed import never finds it empty, and a client may write after the check.
- **Compare versions.** Those of two clusters are unrelated.
