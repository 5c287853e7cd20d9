# HANG-61: a TypeScript client stayed on nodes that were cut off, and restarted large messages

**Found by** the model tester `typescript`.

| Showed with | Cause | Fix |
|---|---|---|
| A zone that is cut off, and a watch | Only an idle spare was replaced | A shard that is out of reach for 2 s, or a silent watch, makes the pool dial a third node and use it first. The delay between those doubles up to 16 s, since a shard that is down looks the same |
| `AbortSignal.timeout(1500)` | The answer to a finished call was dropped | Every answer counts for its node's health |
| A link of 3 Mbit/s | Only a whole message ended a silence, and silence closed the connection | Received bytes end a silence. A silent connection stays open while a call waits, and the first success wins. A large request gets 100 ms more for each 32 KiB |

**Decision.** grpc-js reports no partial message. Repeating the request and taking the first answer alone halves a shared link, so by calculation a page of 2 MB would miss the default timeout at 3 Mbit/s. The client therefore reads `bytesRead` of the socket, which it gets through `_createSecureConnector`, the hook of grpc-js for its extensions' credentials. A release that removes the hook fails the build and every test. Node.js shows no acknowledged bytes, hence the allowance for uploads.

**Tests.** In test/connections.test.ts: "leaves two nodes that reach no leader", "an answer to an aborted call", "the answer of a silent node", "a large response on a slow link".

**Cost.** A write of 1 MiB leaves a frozen node after 3.7 s, and not 0.5 s. While a shard that it uses is down, a client dials about once in 16 s.
