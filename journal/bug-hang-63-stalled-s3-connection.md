# HANG-63: a stalled or closed connection, and a hung mount

The model tester `contracts` found it. A model wrote the fixes and this entry.

| How it showed | Cause | Fix |
|---|---|---|
| One stalled connection stopped a backup or a restore for good | The library times only the wait for a response's header | A request is canceled once a body moves no byte for 30 s, and repeated. A download is timed only during its reads |
| One closed connection ended a restore | The library repeats a request only until that header | A read continues at its offset, with `If-Match` |
| 10 s of throttling ended a backup | Ten attempts in about 5 s | Attempts continue for 5 minutes. A server that has never answered keeps 5 s, so that a wrong endpoint fails promptly, and so do the archive's steps, which report the error and repeat |
| After a hung mount, a node ignored SIGTERM | `GracefulStop` waits for every handler, even after `Stop` | The shutdown stops waiting for it at its timeout |
| A mount that hangs after the probe stopped a backup for good (by reading) | Nothing timed a node's piece | After 10 minutes without a block, the command copies that node's shards |

**What failed.** Raising the library's `MaxRetries` was not enough. Its backoff, 200 ms shifted by the attempt, overflows after 35 attempts, and it then repeats without any delay. A test in simulated time never ended. The transport now adds its own delay, of up to 4 s.

**Tests.** Those of internal/platform/objectstore/bucket_test.go, `TestCommandCopiesShardsOfNodeWhoseMountHangs` and `TestShutdownDoesNotWaitForHungHandler`. The three scripts pass.
