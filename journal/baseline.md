# The baseline commit

**`cb8382457183d9ff658313a87586a459b39ee1dd`** is the earliest commit at which both of these were seen to pass:

```sh
splitkv demo
splitkv bench onsale --local-nodes 3 --rate 60000 --connections 64 --shard-size 2GiB --cut copy
```

The second passes if it holds the rate through a completed split, with no violation, no failed request and a pause under 2 s.

## Conditions

One virtual machine (32 vCPUs, one disk), no pinning. It was shared with unrelated builds and tests throughout: 2 to 31% of its CPU was idle during these runs. Latency and CPU time are therefore inflated. To compare a later commit with this one, run both again, alternately, on a quiet machine.

## Figures

| | Run 1 | Run 2 |
|---|---|---|
| Applied writes/s (60,000 offered) | 58,470 | 58,438 |
| Conflicts/s | 1,519 | 1,524 |
| Failed, unknown, violations | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 9.2 | 10.8 |
| p99, ms | 48 | 68 |
| Worst second's p99, ms | 73 | 96 |
| Longest write pause, ms | 71 | 53 |
| Split, s | 22.2 | 26.4 |
| Preload, s | 12.5 | 12.9 |
| Peak buffer in memory / on disk, MB | 80 / 1,504 | 84 / 1,245 |
| Peak RSS of a node, GB | 1.7 | 1.9 |
| Server CPU per write, us | 106 | 107 |

The demo passed on two cores, with a split of 2.9 s.

## Earlier commits

The first commit that can run a cluster is `a57fab9185da8209450a74837f19666d903178a2`. It passes the demo. In the benchmark it completed every split with no violation, but refused writes as overloaded in every run. It may pass on a quiet machine, which was not available; the commits between those listed were not tried.

| Commit | Applied writes/s | Refused | p99, ms | Split, s | Notes |
|---|---|---|---|---|---|
| `a57fab9` | 56,914 | 49,444 | 336 | 27 | An automatic split came first |
| `a57fab9` | 46,921 | 936,521 | 610 | 72 | |
| `a57fab9` | 55,290 | 99,587 | 324 | 23 | An automatic split came first |
| `a57fab9` | 58,250 | 6,568 | 106 | 36 | |
| `a57fab9` | 56,048 | 70,766 | 295 | 20 | An automatic split came first |
| `9d2274a` | | many | | over 115 | Interrupted at a load average of 108 |
| `fe7612f` | 57,037 | 44,567 | 510 | 26 | |
| `fe7612f` | 55,763 | 130,755 | 319 | 40 | |

So the baseline is not an untuned version. It already has Bloom filters in memory (`929e438`), direct reads from table files (`0c5df30`), a reused entry buffer (`0a6b1a2`) and spaced entries (`bab3061`). `fe7612f` has none of these, and measures the same way as the baseline, so use it to see what they gained.
