# LOAD-10: the backlog of a stall fails requests (open)

**Found by** a benchmark run, in [admission.md](admission.md#open-the-backlog-of-a-stall).

**Reproduced** with three nodes and the driver on three cores, which other jobs shared (a load average of 100 to 160 on the machine):

    splitkv bench onsale --seed 1 --local-nodes 3 --shard-size 16MiB --no-split --freeze-automation --connections 1000 FLAGS

| Flags | Failed or unknown |
|---|---|
| `--rate 25000 --duration 25s` | 0 |
| `--rate 25000 --duration 25s --faults pause-followers --split-at 6s` | 144,985 |
| `--rate 25000 --duration 20s --faults pause-followers` | 145,608 |
| `--rate 12000 --duration 25s --faults pause-followers --split-at 6s` | 0 |

In the second run, goodput had not recovered 16 s after the stall. No write was lost or repeated. The driver was short of
CPU too, so these runs do not separate its share from the nodes'.

**Cause.** Not traced beyond admission.md. No fix was attempted.

**Test.** `taskset -c 0-2 go test ./test/benchmark -v -run TestKnownBugBacklogOfStallFailsRequests -saturate`. It depends on the
machine. The simulation does not show the bug: with `SetCapacity` at twice the load, and no retries, it recovered as the stall ended.
