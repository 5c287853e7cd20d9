# CRASH-8: each shard kept its last large write

Found by the model tester `guards`.

## How it showed

One 4 MB transaction for each of 128 shards took a 512 MiB node to 1,258 MiB (`guards/leader-keeps-entry-buffer.sh`), or 709 MiB when idle (`guards/idle-replica-keeps-last-entry.sh`).

## Cause

The evaluator kept its entry buffer, its overlay ring and references into the request. A Raft group kept its last output.

## Fix

A buffer above 128 KiB is kept only through a weak pointer. The overlay shrinks once it is nearly empty. Staged records and the last output are cleared. The scripts peak at 303 and 297 MiB.

## Tests

`TestEvaluatorDoesNotRetainALargeWrite`, `TestOverlayShrinksAfterALargeLoad` and `TestIdleGroupRetainsNoEntry` fail on 729ebc2.

## Cost

A leader of large entries allocates again after a garbage collection or a pause; not measured.
