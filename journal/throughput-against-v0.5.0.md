# What the fixes since v0.5.0 cost in throughput

A model ran eight closed loops at f81485f6 and at 9d12313f, alternately, four times each, on an otherwise idle machine of 32 cores. Each release used its own driver. [docs/performance.md](../docs/performance.md#one-shards-capacity) has every run. None had a failed request or a wrong answer.

- Five mixes are within 5%, or faster. Reads gained 43% from [their fix](bug-load-52-slow-gets.md).
- Checkouts lost 13%, and 15% with watchers. The ranges do not overlap. The likely cause is [the counter as home](home-of-a-counter.md), which locks the first partition and logs the result twice, but no run separates it from the other fixes of transactions. We keep the cost: v0.5.0 returned inexact counter values.
- The plain hot counter lost 6%, with ranges that do not overlap either. That was not traced.

## v0.5.0 against v0.4.0

These figures are from other machines, and count writes or reads. The newer ones add writes, conflicts and reads, so the two are not comparable.

These closed loops ran on tmpfs for 3 s, alternately, in thousands of writes or reads a second:

| Flags | v0.5.0 | v0.4.0 | Ratio | Target |
|---|---|---|---|---|
| `--mix failed-holds --callers 12000` | 643, 668, 647 | 513, 599, 540 | **1.2** | 2 |
| `--mix hot-counter --callers 24000` | 875, 955, 852 | 723, 748, 672 | **1.2** | 2 |
| `--callers 4000` | 418, 407, 405 | 381, 396, 366 | 1.07 | 1 |
| `--mix seat-maps --callers 4000` | 185, 161, 166 | 168, 170, 164 | 1.0 | 1 |
| `--mix reads-only --callers 4000` | 853, 841, 927 | 1,250, 1,308, 1,249 | **0.7** | 1 |
| `--interface unary --callers 512` | 88, 87, 76 | 94, 92, 77 | **0.95** | 1 |

After v0.5.0, `reads-only` makes 992,000 to 1,211,000 a second in six runs, against 1,198,000 to 1,277,000 for v0.4.0, or **0.9** times.
