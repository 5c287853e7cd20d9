# What the correctness fixes cost on the write path

729ebc2 against 62add76, alternately, on an otherwise idle machine with 32 vCPUs: `splitkv bench onsale --local-nodes 3 --cores-per-node 8 --duration 15s --seed 1`, through a link split. No request failed. Cells list every run.

| Writes/s | Commit | p99, ms | CPU for a write, us | Pause at the split, ms |
|---|---|---|---|---|
| 60,000 | 729ebc2 | 5.6, 6.5, 5.5 | 139, 136, 132 | 6, 5, 6 |
| 60,000 | 62add76 | 5.8, 6.3, 5.5 | 136, 131, 131 | 6, 5, 6 |
| 400,000 | 729ebc2 | 16.5, 15.5, 13.6 | 17.5, 16.7, 15.4 | 30, 8, 10 |
| 400,000 | 62add76 | 15.2, 13.8, 14.4 | 16.1, 15.2, 15.2 | 9, 9, 8 |

A healthy cluster shows no cost beyond the spread. Each bug's file has what its fix costs under faults.

The same comparison at f384797, where writes also wait for the voters' clocks (LIMIT-4) and messages carry log positions (LIMIT-3):

| Writes/s | Commit | p50, ms | p99, ms | CPU for a write, us | Pause at the split, ms |
|---|---|---|---|---|---|
| 60,000 | 729ebc2 | 2.6, 2.8, 2.6 | 5.7, 6.1, 5.0 | 131, 132, 130 | 5, 5, 4 |
| 60,000 | f384797 | 3.6, 3.6, 3.5 | 7.0, 6.7, 6.6 | 122, 121, 115 | 6, 7, 7 |
| 400,000 | 729ebc2 | 8.0, 8.1, 7.9 | 13.5, 14.2, 13.3 | 15.0, 15.4, 14.6 | 11, 12, 8 |
| 400,000 | f384797 | 9.2, 9.2, 9.0 | 16.6, 17.3, 15.4 | 17.5, 17.7, 17.0 | 17, 9, 7 |

That is about 1 ms for each write, and 16% more CPU at 400,000 writes/s. The fixes were not measured separately.

At 4d4ddd0, flushes are also cut into key ranges (HANG-1). These runs have 60,000 writes/s and `--duration 20s --shard-size 2GiB --share-preload --disk-throttle 125MiB`. No request failed, and every answer was right.

| Cut | Commit | p99, ms | Split, s | Pause at the split, ms |
|---|---|---|---|---|
| link, 5,000 clients | 729ebc2 | 18.7, 4.3, 4.4 | 0.20, 0.15, 0.13 | 12, 7, 6 |
| link, 5,000 clients | 4d4ddd0 | 8.4, 8.4, 4.9 | 0.14, 0.11, 0.09 | 9, 8, 6 |
| copy, 64 clients | 729ebc2 | 8.3, 5.5, 5.2 | 20.9, 21.1, 21.1 | 12, 10, 8 |
| copy, 64 clients | 4d4ddd0 | 6.9, 7.4, 7.7 | 20.9, 20.9, 20.8 | 9, 10, 10 |

The host was contended during the first run of each.

At dfccc09, with the first command and `--duration 10s`. No request failed, and every answer was right.

| Writes/s, cut | Commit | p50, ms | p99, ms | CPU for a write, us | Pause at the split, ms |
|---|---|---|---|---|---|
| 60,000, link | 729ebc2 | 2.8, 2.6, 2.5 | 5.9, 6.4, 6.8 | 139, 131, 129 | 5, 8, 6 |
| 60,000, link | dfccc09 | 3.6, 3.6, 3.6 | 8.1, 7.6, 8.6 | 122, 119, 121 | 8, 6, 6 |
| 60,000, copy | 729ebc2 | 3.0, 3.0, 2.9 | 6.2, 5.9, 5.8 | 125, 119, 118 | 8, 6, 7 |
| 60,000, copy | dfccc09 | 4.0, 3.8, 3.9 | 7.7, 7.8, 7.2 | 108, 105, 105 | 8, 8, 8 |
| 400,000, link | 729ebc2 | 8.3, 8.1, 8.2 | 16.8, 15.2, 15.6 | 18.4, 14.6, 15.0 | 13, 10, 7 |
| 400,000, link | dfccc09 | 9.1, 9.2, 9.2 | 15.8, 17.3, 16.5 | 17.1, 16.7, 16.6 | 11, 9, 8 |

The same at eb8f83c, where messages also carry rounds (LIMIT-3). No request failed, and every answer was right.

| Writes/s, cut | Commit | p50, ms | p99, ms | CPU for a write, us | Pause at the split, ms |
|---|---|---|---|---|---|
| 60,000, link | 729ebc2 | 2.6, 2.4, 3.2 | 5.2, 6.6, 6.8 | 134, 126, 129 | 5, 6, 8 |
| 60,000, link | eb8f83c | 3.4, 3.5, 3.6 | 7.4, 8.0, 8.4 | 111, 118, 120 | 7, 6, 7 |
| 60,000, copy | 729ebc2 | 3.2, 2.8, 3.6 | 6.5, 5.7, 8.9 | 123, 114, 117 | 8, 8, 9 |
| 60,000, copy | eb8f83c | 3.8, 3.9, 4.0 | 7.3, 7.4, 7.7 | 104, 108, 113 | 7, 9, 7 |
| 400,000, link | 729ebc2 | 8.1, 8.0, 8.3 | 16.1, 14.8, 15.2 | 17.3, 14.0, 15.0 | 34, 8, 7 |
| 400,000, link | eb8f83c | 9.1, 9.5, 9.3 | 16.5, 19.6, 16.8 | 16.8, 18.2, 17.4 | 7, 11, 7 |

## A record with wrong clocks and faults together

A model tester's checker, which has no exception for a wrong clock beside an unreachable voter, reported 228 violations in one run of 100 s; their details were not kept. A repeat at 2668d46 reported 83, and printed 10. Each of those was a late expiry or a TTL that counted from the fast clock, while one clock was wrong and another node was killed or having its connections reset. docs/guarantees.md allows that. The other 73 were not traced.

The model tester `record` ran that seed twice more at 5ab7676. Of 248 violations, 241 fell under the exception, and 7 were the documented `conflict_value_lost`. With the exception in the checker, two remained: a slow reconnection, which it covers too, and LOSS-41.
