# Audit of permissions, the TypeScript client and readiness

A model that wrote none of the code ran real processes at c4737f96, on shared cores, with data in tmpfs except for the reproduction scripts. It found no loss, wrong answer or access outside a prefix. No run could detect an omitted sync, and the probes were not kept.

## Reproduction scripts of LOSS and OPS-1

22 of 28 pass. Six fail in set-up:

| Scripts | Why | Checked instead |
|---|---|---|
| Three with nodes of 7744f2b | The command refuses them, and names the upgrade step | They pass with 7502f6a |
| `import-during-upgrade-skips-epoch` | The upgraded node refuses its peers, **but says so only in its log**. `cluster status` says that they "have not answered", and offers `confirm-disk` | It passes with 7502f6a |
| `import-loses-concurrent-increment`, `import-overload-undoes-delete` | They need records to appear before the input ends, and import now sorts first | A client's write before or during the load stays. A deleted key stays deleted through a stall of 66 s |

`demo` passed. So did `bench onsale --local-nodes 3 --rate 60000` on six reserved cores, once with each cut: no request failed, and the longest pause was 54 ms with `link` and 22 ms with `copy`.

## The TypeScript client, from `npm pack`

Counters checked each returned value, reads, scans, a watch and the final sums.

| Run | Increments | Splits, merges | Result |
|---|---|---|---|
| Leaders killed or paused in turn, for 100 s | 703,952 | 68, 66 | No call with the default timeout failed |
| 37 restarts, each as soon as `/readyz` passed on the previous node | 721,202 | 75, 75 | The same. The longest write took 1.07 s |
| 11 kills and pauses, with bulk writes on disks of 8 MB/s | 253,045 | 3, 3 | The longest write took 4.2 s |
| Six bursts of 160,000, each with a kill or a pause | 586,262 | | None of the 373,738 rejected ones applied |

**One pause of 3.0 s**, in six restarts after outages of 14 s, at 4 MB/s of writes on disks of 30 MB/s with continual merges. No request failed. A node got SIGTERM as soon as the previous one was ready, and a merge cut over 31 ms later with two ready replicas. The node that had just become ready created the child only after 3 s, in which it still replayed three earlier merges of that range. [The merge's journal](merge.md#a-stop-beside-a-slow-disk) has the analysis (MERGE-2).

`node slow-requests` answered in 2 s beside a paused leader, and named the missing node. It charged the failover to the gateway, and the resumed leader's write to replication.

## Prefixes

The probes used the commands, the TypeScript client and plain gRPC, with prefixes inside a partition, ending in 0xff, and with commas and percent signs. They covered ranges across the edge, conditions, loads, range deletes, another caller's cursors, requests with two bodies, and failures under another caller's locks. A watch gets a range delete clipped to its range.

Idempotency keys are scoped to the partition, not to the certificate. So two certificates that divide one partition can make each other's writes invalid by using the same key, though neither gets the other's result.

## Changed tests since [7b3dfdd4](review-of-tests-through-7b3dfdd4.md), by reading

| Test | Verdict |
|---|---|
| The tests of retired nodes (454948e7) | **Looser, with the promise.** Retired nodes that were only killed or paused must now stay silent for 1.5 s, not without limit. [The guarantees and the journal say so](bug-recover-1-retired-majority.md#the-wait-after-a-restart). The test of 24 nodes now reboots them, and keeps all three voters |
| `test/replay`'s check for a split | It stands, as it concerns coverage only |
| `TestOverloadIsRecognizedAtTheTimeout`, `TestInFlightLimitFollowsTheRateOfAnswers`, `waitUntilResolved` | Stricter |
| `TestLongQueueOfLeaderRefusesForwardsRetryably` | It went with its rule |
| The sender's wait of 5 s, urgent snapshots, the silent voter, the message of a merged shard | Forced by changes of behavior |
| `TestStallIsChargedToEveryDelayedRequest` | As strict, and now bounded on both sides |
| The dashboard's two tests, the watchers' tests, the monotonic clock of the simulation | As strict |
