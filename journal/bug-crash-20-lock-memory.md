# CRASH-20: locks were outside the memory budget

**Found by** the model tester `permissions`. Eighty transactions that each set the TTLs of 15 records of 1 MiB took all three nodes to 583 to 726 MiB, with a limit of 512.

**Cause.** A lock holds a copy of its value, and the only bound was 32 MiB for each shard.

**Fix.** Every replica charges its table to the pool `locks`, 7% of the memory, and a leader its second copy too. Past the pool, a leader refuses prepares of 16 KiB or more, and past one and a half times it, small ones in shards whose own table exceeds 256 KiB. Followers cannot refuse, so the bound on them is only approximate: it holds as far as their leaders' nodes have the same memory and hold similar shards.

**Test.** `TestLocksOfAllShardsShareOnePool`. The tester's script peaked at 377 to 417 MiB in two runs on a shared machine.

**Cost.** With 512 MiB, about two transactions of 15 MiB fit at once. In the script, which retries at once, 0 and 1 transactions applied, against 5 of 2,215 in the tester's run before: the attempts each take part of the pool, and are then refused.

A model's review ran such transactions on distinct keys through the Go client, for 6 s, once each on a shared machine. With 1, 3 and 8 callers, 11, 5 and 12 applied, and 3 failed. On v0.5.0, 47, 34 and 25 did, but its nodes peaked at 514 to 660 MiB, against 381 to 402.

**That cost did not repeat on quiet cores.** A later model ran the review's program on eight reserved cores, three times alternately, on disk. These are the transactions that applied with 1, 3 and 8 callers; none failed.

| Build | 1 caller | 3 callers | 8 callers |
|---|---|---|---|
| v0.5.0 | 69, 59, 51 | 51, 45, 46 | 26, 35, 31 |
| With the pool | 71, 69, 59 | 49, 50, 48 | 36, 62, 43 |
| v0.5.0 on tmpfs, once | 108 | 63 | 39 |
| With the pool | 105 | 76 | 86 |
| With the pool, and a prepare that waits for a large intent of its shard in place of the refusal | 102 | 56 | 30 |

Waiting was worse than the refusal, so it was not kept. Side by side on crowded cores, once, v0.5.0 applied 20, 18 and 10, and the pool 23, 17 and 14. The review's single runs were made at different times on a shared machine, which may explain them.
