# LOAD-10: the backlog of a stall fails requests

**Found by** a benchmark run, in [admission.md](admission.md#open-the-backlog-of-a-stall).

**Reproduced** with three nodes and the driver on three cores, on a machine with a load average of about 60:

    splitkv bench onsale --seed 1 --local-nodes 3 --shard-size 16MiB --no-split --freeze-automation --connections 1000 \
        --rate 25000 --duration 25s --faults pause-followers --split-at 6s

Goodput was about a fifth of the offered rate for the 16 s after the stall. No write was lost or repeated.

**Cause.** `ss` showed the nodes' sockets nearly empty, and up to 31 MB of unread responses in 2,000 of the clients'. Beyond 128
connections, a process reads responses on shared event loops. A loop is one goroutine, and got that share of the cores beside the
timers and senders of the backlog. The timers alone took 41% of the driver's CPU, and receiving 5%. The loop also yielded, which was
meant for a node's new requests. So requests timed out with their answers in the socket, and new ones kept the backlog as large.

**Fix.** A client's timer that finds unread bytes on a silent connection reads them itself (`Socket.TryTurn`). Receiving so gets
more CPU as the backlog grows. Only a node's loops yield.

| Build | Failed or unknown |
|---|---|
| Before, alternating with the last row | 234,738, 247,787, 239,747 |
| Only the end of yielding | 218,840, 191,371 |
| Fixed | 0, 0, 0 |

**Cost.** An uncontended mutex in each turn of a socket; not measured.

**Left.** With so little spare CPU, the worst second's p99 is still 6 to 8 s. The runs of admission.md, at 70,000 to 125,000/s, need
more cores and were not repeated. A backlog that the nodes cannot serve within its timeout fails as any overload does.

**Tests.** `TestTimerReceivesResponseIfEventLoopIsLate` and `TestOnlyLowPriorityLoopYields` each fail without their half of the fix.
`taskset -c 0-2 go test ./test/benchmark -run TestBacklogOfStallFailsNoRequest -saturate` runs the command above, and depends on the machine.
