# CRASH-6: concurrent unary batch reads deadlocked

Found by the model testers `guards` and `clients`.

## How it showed

None of 8 concurrent `BatchGet` calls of 14 MiB completed, and the node closed the channel (`guards/grpc-batchget-deadlock.sh`, `clients/unary-batchgets-deadlock.sh`).

## Cause

A call charged its partial result to the account on which its next read waited.

## Fix

Partial results of batches and scans have their own account, which is never blamed on the client. Only a first read waits. A later one runs or is refused, and one call of each connection may pass the fair part. The first script now has 227 calls served and 97 refused in 6.2 s.

## Tests

`TestConcurrentLargeBatchGetsAreServedOrRefused` fails on 729ebc2.

## Cost

A refused call has wasted its earlier reads.
