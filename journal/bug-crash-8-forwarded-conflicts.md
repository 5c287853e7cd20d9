# CRASH-8: forwarded conflicts had no limit

Found by the model tester `guards`.

## How it showed

Conflicts on records of 1 MiB through a follower took a 512 MiB leader to 566 MiB (`guards/forwarded-conflicts-memory.sh`).

## Cause

The leader kept each reply that a peer's lane refused for 4 s. Only reads waited for that backlog.

## Fix

While a peer has a backlog, a conflict with a record above 1 KiB becomes a transient refusal. The conflict changed no record, so *rejected* is true of that attempt, and a stored result is still replayed to a retry. The script peaks at 317 MiB.

## Tests

`TestLargeConflictDoesNotJoinABacklog` fails on 729ebc2.

## Cost

Such a write must be retried: 15,308 of 20,000 in the script.
