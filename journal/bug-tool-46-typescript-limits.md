# TOOL-46: three differences of the TypeScript client from the Go client

**Found by** a model tester of the clients. A model wrote the fixes. The tests are the last three of `clients/typescript/test/retries.test.ts`.

| How it showed | Cause | Fix |
|---|---|---|
| A `load` with a version of 2^63 wrote its earlier records, and ended as *unknown* | Only the node checked the limit, part by part | The client checks it first |
| Of 20 concurrent `batchGet`s of 10,000 keys without `#`, 7 were rejected | Each partition was a request, and a client allows 131,072 | A batch of over 128 keys puts adjacent partitions in one request, of at most 79 keys |
| A transaction of only gets could end as *unknown* (by reading) | It followed the rules of writes | It ends as *rejected* |

A node repeats a snapshot's ID in the response that ends its partition. The first draft passed that ID on to the next partition, which would have been a stale read. The test now checks that it does not.

**Cost.** In a batch of over 128 keys, the partitions of one request are read in turn if they lie in several shards, or exceed one response.
