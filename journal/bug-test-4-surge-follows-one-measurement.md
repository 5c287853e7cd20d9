# TEST-4: the surge test failed once in CI (open)

**Found by** a model's run of `.ci/run` on 569d19e5, on an idle machine. Every other check passed.

| Build | Beside | Capacity, writes/s | Result |
|---|---|---|---|
| 569d19e5, in CI | nothing | 156,142 | 450,904 requests refused as overloaded; goodput 70,273/s |
| 91fd628b | nothing | 99,826 | passed; worst second 2,540 ms |
| v0.5.0 | nothing | 93,371 | passed; 1,540 ms |
| 91fd628b | the next row | 88,542 | passed; 2,163 ms |
| v0.5.0 | the previous row | 93,044 | passed; 1,647 ms |
| 554b0e04 and d91ef8da | other work | 61,748, and not noted | passed |

The test offers 0.9 times the capacity that it measures, so the failed run offered 140,000 writes/s. The restored first form fails at about 100,000. Why the capacity read so high is not known, nor whether v0.5.0 ever reads it so. The worst seconds were higher than v0.5.0's in both pairs, so a regression is not excluded.

The test is unchanged: a lower surge would be a weaker test.
