# CRASH-12: a lack of file descriptors ended the node

Found by a model tester.

## How it showed

Three running nodes were lowered to 512 open files with `prlimit`. With 600 idle connections to each, an import of 150 MB ended a node: `prepare raft log segment: too many open files`.

## Cause

The limit was read only at the start, so connections took all descriptors. The log treats every error but a full disk as fatal.

## Fix

The limits on connections follow the current limit. Below the log and the stores, an open that fails with `EMFILE` or `ENFILE` is retried for 30 s. The same steps now pass.

## Tests

`TestNodeSurvivesALoweredOpenFileLimit` fails on 729ebc2. Its first version passed there, because its client connected only after the idle connections had timed out. `TestOpenWaitsOnlyForDescriptors` covers the retry.

## Cost

The limit on open table files is still set at the start. A node whose own files exceed a lowered limit stalls for 30 s, and then fails as before.
