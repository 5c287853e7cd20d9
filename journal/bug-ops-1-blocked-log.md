# OPS-1: the log's reader could stop splits, or end a node

**How it showed.** With the collector of the system leader's standard error stopped and the pipe full, no shard of any node could split,
while `/livez` and `/readyz` passed. When the collector exited, the next line ended the node with SIGPIPE. systemd counts that
and SIGHUP as clean exits, so `Restart=on-failure` did not restart it.

**Cause.** `slog`'s handlers write synchronously under a mutex. Whichever task logged first blocked, and so did each later one. The
directory logs its actions and Raft's steady state logs nothing, so the node kept its leadership.

**Fix.** `logsink.Sink` stands between every logger of a node and standard error: a queue of 1 MiB with one writer. The loggers of
the standard library and gRPC go through it too, and so does the command's final error, which would otherwise keep a failed node from exiting.
The node ignores SIGPIPE, SIGHUP and SIGTTOU. Dropped lines have a metric, an alert, and a line of their own once the output recovers.

An audit record must precede its action, and a fatal error the exit. Those lines wait until they are written, or the oldest queued line
is 1 s old. So one stall costs 1 s in all, not 1 s for each call. They have another 1 MiB of the same queue, which keeps the order.

| Option | Why not |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with the parent and the terminal, has no effect on a file on a hung disk, and tears lines |
| Refuse audited calls while the log is blocked | `shard split` is one, so the collector could again stop the relief of an on-sale. The cluster's events also record who changed what |
| Hand over leaderships, or fail `/livez` | A collector usually stalls for all nodes at once |

**Tests.** `TestNodeSurvivesBlockedAndClosedStandardError`, and those of `logsink`.

**What remains.** A crash loses the queued lines, which with a healthy output are those of the last moment. The Go runtime writes a panic
directly, so with a blocked output that process hangs like a paused node, and stops answering `/livez`. Errors and warnings about the command line
precede the sink, and block a node that has not started yet.
