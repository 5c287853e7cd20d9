# CRASH-4: a unary request was decoded before its role was checked

Found by the model testers `guards` and `clients`.

## How it showed

One `Txn` of 16 million empty mutations from a read-only certificate took a 512 MiB node to 1.4 GiB (`guards/unary-decode-memory.sh`, `clients/unary-decode-exceeds-memory-limit.sh`).

## Cause

gRPC reads and decodes a unary message before it runs any interceptor. Only streams counted fields first, and that count stopped at a field that the generated decoder accepts but `protowire` does not.

## Fix

`RegisterService` wraps each handler: authorize, charge the headers, charge the announced size, read, count the elements, charge those, decode. A unary KV message is limited to 5 MiB, and headers to 64 KiB. A malformed field fails the count. The scripts peak at 134 and 117 MiB.

## Tests

`TestCallIsDeniedBeforeItsMessageIsSent` and `TestOversizedRequestsAreRefusedUndecoded` fail on 729ebc2. `TestMalformedFieldHidesNoElements` covers the count.

## Cost

One more pass over the top-level fields and the headers of each unary call; not measured.

## Alternatives

Not built: `grpc.InTapHandle` runs on the connection's reader under its lock, and does not know the message's size.
