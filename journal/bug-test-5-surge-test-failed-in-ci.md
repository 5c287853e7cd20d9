# TEST-5: the surge test failed in CI

**Found by** a model's run of `.ci/run` on 569d19e5, on an idle machine, and again by CI on dfe8f7e1. Every other check passed.

**How it showed.** `TestSurgeOnBusyClusterFailsNoRequest` offers 0.9 times the capacity that it measures. That read 156,142 writes/s, where other runs gave 56,000 to 131,000. Of the 140,000/s, 70,273 were served, and 450,904 requests were refused.

**Cause.** The test was right. The same cluster can serve 130,000/s, but a backlog made it slower: see [gathering-under-saturation.md](gathering-under-saturation.md). So a slow first second, as while the machine first touches its memory, could end in a collapse. Why that one capacity read so high is not known.

**Fix.** That change, and the new rules for [credits](credits.md). The test keeps its load and floor. It now also runs its first form, from before 473b8850: 1.4 times what 3,000 clients get, with a floor of 0.8.

Three alternating runs on a machine that ran nothing else:

| Form | Build | Capacity, thousands/s | Failed | Worst second, ms |
|---|---|---|---|---|
| 16 clients | dfe8f7e1 | 98; 116; 123 | 0; 0; 0 | 2,408; 1,499; 1,028 |
| | 7ca15987 | 118; 131; 125 | 0; 0; 0 | 412; 893; 1,090 |
| 3,000 clients | dfe8f7e1 | 99; 100; 96 | 1,446; 0; 0 | 5,407; 4,145; 2,884 |
| | 7ca15987 | 96; 82; 93 | 0; 0; 0 | 1,188; 1,212; 1,311 |

The expected failure of SURGE-1 now offers 2.5 times the capacity.
