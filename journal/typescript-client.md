# The TypeScript client

A Node.js ticketing service needed 135 lines for a client. Unary calls did 3,300 to 5,100 holds/s, and a frozen leader cost the whole deadline. With `@grpc/proto-loader`, a string key was decoded as base64, and `ttl_ms` in place of `ttlMs` made a permanent hold (OPS-12).

## Decisions

| Question | Options | Choice |
|---|---|---|
| Routing | Dial leaders, as the Go client does in about 6,000 lines; or let a node forward | A node forwards. One process is limited by its own core, not by the extra hop |
| Messages | protobufjs: 1.7 to 2.1 us to encode a hold, 0.2 to decode its response. ts-proto: 1.3 to 1.7, and 0.7 | ts-proto, for `bigint` and strict types. It runs in the build, so no generated file can go stale |
| Conflicts | A result to inspect, or an exception | An exception: in JavaScript, an ignored result is a seat sold twice |
| Options | Types only, or checks at run time | Checks. `ifVersion: undefined` is refused too, because it would make the write unconditional |
| Write IDs | The Go client has one ID for each shard, which needs routes | One ID, replaced once 32,768 writes have passed an unfinished one |
| `batchGet` | Follow the prefix that each shard answers, in turn | One request for each partition, all in one batch |
| A frozen node | A timeout for each attempt; gRPC keepalives | An empty batch as a ping, which waits in no shard's queue. Silence is counted in timer ticks, so a blocked event loop causes no failover |

## Speed

`npm run bench`: 2,000 concurrent conditional puts of 64 bytes with a TTL, on 2 reserved cores, against three nodes that share 4 cores and a disk. The versions alternated, in runs of 4 s.

| Version | Thousand holds/s | us of CPU each |
|---|---|---|
| A request object for each attempt, encoded with its batch | 55, 55, 57 | 23, 23, 22 |
| Encoded once, when the call is made | 52, 56, 67 | 22, 20, 18 |
| And no `async` function suspended while the write is pending | 63, 66, 73 | 19, 18, 16 |

The first guess was that encoding would dominate. It is under a tenth; the garbage collector was a third, because every object of a pending call survives a scavenge. The second version gained little, since the suspended function still held the transaction's objects.

Three later runs of the third version did 61, 52 and 70 thousand, too near the target of 60. `--trace-gc-nvp` showed 1,500 bytes promoted for each write, more than a pending call holds. The `Map` of attempts was the cause, probably because its discarded tables, once promoted, keep every call that they held. With an array of slots, 380 bytes are promoted. Alternating again, in runs of 8 s on a quieter machine:

| Attempts in | Thousand holds/s | us of CPU each |
|---|---|---|
| A `Map` | 85, 90, 86 | 14, 13, 14 |
| Slots | 100, 97, 114 | 10, 11, 9 |

Copying each encoded request into Node.js's buffer pool, and clearing a finished call's timer, gained nothing.

With half of the holds in conflict, the second version did 44 thousand/s, and a profile showed the stack traces. The third, whose `ConflictError` has none, did 62 thousand.

A caller that starts 100,000 writes in one turn of the event loop, with a timeout of 1 s, gets none through: the turn itself outlasts the timeout. With the default timeout, none failed.

## Failover

The limit of 0.4 s of silence must grow, or a request that takes longer than that to upload would move for ever. At first it doubled with each failover, and the third freeze in a row paused writes for 1.1 to 1.3 s. Now it doubles only if a request has moved before, and the longest of 18 pauses was 704 ms. A slow link has not been tried.

## What the recorder found

`test/faults` drives the public methods through `test/recorder-bridge.ts`. Its first run failed: a replayed result differed from the Go client's, because a `Date` drops the expiry's microseconds. Truncating would also have let a scan and a load expire a record early. `expiresAt` is now rounded up, and `expiresAtMicros` is exact.

## Plain gRPC from Python

With grpcio 1.78 and stubs from the unchanged `.proto` files, the manual's recipe worked as written: the cluster's header, a hold, its replay and its conflict, a watch, and a batched stream. So did both with gzip and deflate, and with a keepalive every second.
