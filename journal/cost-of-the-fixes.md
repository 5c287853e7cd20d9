# What the correctness fixes cost on the write path

729ebc2 against 62add76, alternately, on an otherwise idle machine with 32 vCPUs: `splitkv bench onsale --local-nodes 3 --cores-per-node 8 --duration 15s --seed 1`, through a link split. No request failed. Cells list every run.

| Writes/s | Commit | p99, ms | CPU for a write, us | Pause at the split, ms |
|---|---|---|---|---|
| 60,000 | 729ebc2 | 5.6, 6.5, 5.5 | 139, 136, 132 | 6, 5, 6 |
| 60,000 | 62add76 | 5.8, 6.3, 5.5 | 136, 131, 131 | 6, 5, 6 |
| 400,000 | 729ebc2 | 16.5, 15.5, 13.6 | 17.5, 16.7, 15.4 | 30, 8, 10 |
| 400,000 | 62add76 | 15.2, 13.8, 14.4 | 16.1, 15.2, 15.2 | 9, 9, 8 |

A healthy cluster shows no cost beyond the spread. Each bug's file has what its fix costs under faults.

## A record with wrong clocks and faults together

A model tester's checker, which has no exception for a wrong clock beside an unreachable voter, reported 228 violations in one run of 100 s; their details were not kept. A repeat at 2668d46 reported 83, and printed 10. Each of those was a late expiry or a TTL that counted from the fast clock, while one clock was wrong and another node was killed or having its connections reset. docs/guarantees.md allows that. The other 73 were not traced.
