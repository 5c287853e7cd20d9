# Figures at 4eb16e6

An otherwise idle virtual machine with 32 vCPUs of an AMD EPYC and one disk. Every run is listed, and none had a violation.

## Cost against 7502f6a

Earlier runs had a p99 of 7 to 9 ms, against 4.6 to 6.6 ms on 7502f6a. To check for a regression, the builds ran alternately, three times each:

```sh
splitkv bench onsale --local-nodes 3 --cores-per-node 8 --rate 60000 --shard-size 256MiB --duration 12s --split-at 6s
```

| | 7502f6a | 4eb16e6 |
|---|---|---|
| Failed or unknown | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 4.0, 3.8, 3.7 | 4.0, 3.9, 3.9 |
| p99, ms | 7.6, 8.6, 8.0 | 8.2, 8.3, 7.3 |
| Worst second's p99, ms | 13.6, 11.5, 10.6 | 10.4, 10.2, 8.3 |
| CPU for a write, us | 131.0, 120.3, 115.4 | 124.5, 121.1, 120.7 |

No regression shows: the medians of p50, p99 and CPU lie inside the old build's range. But 7502f6a did not reach its earlier 4.6 to 6.6 ms here, so a difference that only a faster host shows is not excluded.

## The surge on a busy cluster

**One run**, with [the manual's set-up](../docs/performance.md#a-surge-on-a-busy-cluster). 7502f6a was not run beside it, so this is no comparison.

17,974 of the sale's requests failed or ended as unknown, and none of the other shards'. The worst second's p99 was 10,027 ms, and 618 ms on the other shards. There was one automatic split. A write took 129 us of CPU before the surge. The sale's drivers kept up, with a p99 send delay of 2 ms.

| Seconds of the surge | Applied, thousands | The worst driver's p99, s |
|---|---|---|
| 1 to 8 | 39, 31, 66, 55, 46, 48, 76, 59 | 1.8, 1.9, 2.1, 2.4, 2.4, 2.5, 2.7, 3.4 |
| 9 to 16 | 58, 47, 38, 66, 87, 59, 77, 63 | 5.5, 3.1, 2.8, 2.9, 2.6, 2.4, 2.1, 1.7 |
| 17 to 24 | 54, 57, 67, 64, 58, 64, 58, 64 | 1.5, 1.5, 1.2, 0.9, 1.0; the rest was not kept |

The worst second is not among these, so it came after the 21st, when the backlog had nearly drained. Its cause is unknown, and so is the time of the failures. The cores waited 9 s for the host over 162 s, less than in [the earlier failing run](busy-cluster-relief.md#results), so a disturbed host may not be the explanation.

## What remains

- Three alternating runs of the surge on each build, with whole timelines and the cluster's events.
- The late worst second. The only passing run with this set-up had a surge of 17 s, which ends before it.
