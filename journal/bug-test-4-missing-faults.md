# TEST-4: the random tests missed seven bugs

**Found by** the model testers, whose scripts showed LOSS-1 to LOSS-5, LOSS-8 and HANG-5 on a commit that passed the simulation and the fault tests.

**Cause.** The bugs need the same disk fault on all replicas, or a crash within one sync of a certain message. Random faults seldom or never did that, and no check compared a message with its sender's disk.

**Fix.** The simulation has new faults and invariants. The results are from each bug's journal, which also names a scripted test that fails on 729ebc2.

| Bug | Added to the random tests | Random seeds on 729ebc2 |
|---|---|---|
| [LOSS-1](bug-loss-1-empty-checkpoint-manifest.md), [LOSS-3](bug-loss-3-irreversible-damage.md), [LOSS-4](bug-loss-4-transient-read-error.md) | `TestRandomCorrelatedFaults` kills all nodes at random files of their start, and gives them I/O errors at once | 3 of 8 fail; not attributed to single bugs |
| [LOSS-2](bug-loss-2-term-led-twice.md) | Crashes just after votes. Each vote and request must be on its sender's disk; a term has one leader process, and one entry at each index | 12 of 12 fail |
| [LOSS-5](bug-loss-5-commit-index-lowered.md) | No replica may campaign with two unapplied changes of members | Not recorded |
| [LOSS-8](bug-loss-8-snapshot-acknowledged-early.md) | Crashes just after snapshots. An acknowledged snapshot must be on the disk | Not recorded |
| [HANG-5](bug-hang-5-removed-replica-deleted-early.md) | A shard's members crash as a move ends | 1 of 200 fails |

**Limit.** These additions are to the simulation only, not to the fault tests on real processes.
