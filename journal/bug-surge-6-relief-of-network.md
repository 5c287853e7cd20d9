# SURGE-6: relief of an overloaded network

    go test ./test/simulation -run TestReliefOfMildOverloadFailsNoWrite/network -scenario-seeds 64

## Problem

The load needs 1.1 times a leader's link. At 7b3dfdd4, 19 of 64 seeds failed writes or had no relief within 30 s, and 12 with `FeatureFragments` closed.

## Causes

1. **The leader called itself slow.** A suspect tests whether its own entries fill its link by limiting them to 128 KiB. At 60 Mbit/s, two copies of that still take 35 ms, above the
   margin of 20 ms. A queue of 0.4 s had also not drained when the verdict came. Each successor then started with the backlog, and its peers found it congested. With two of three voters
   slow for 10 s, the split gave all children to the third.
2. **The writes queued in the link.** The replication window shrinks only above 0.4 s, and each test emptied the shard's queue again. So no signal showed saturation for 7 to 14 s.

## Options

| Change | Failed seeds | The split began at | Effect on a leader that is really slow |
|---|---|---|---|
| None | 6 of 16 | 18 s in the one seed read | |
| The limit halves every 80 ms | 5 of 24 | 10 to 28 s | not measured |
| And round trips count only after the queue has drained, for up to 1.6 s. Two successful drains within 3 s are the signal of a saturated network | 0 of 24 | 5.4 to 10 s | its verdict came later, and 23 of 36 seeds of the test below failed |
| The limit is 64 KiB. Only a node whose last drain succeeded drains longer | 0 of 64 | | any break in the suspicion counted as a success; 23 of 36 failed |
| And a success must halve the round trip (kept) | 0 of 48 | | none seen in 24 seeds |

Two of those 48 seeds still changed their leader once. At 501d8cf, all 64 seeds pass, and so do 24 of each variant of the test below.

## The cutover on a slow network

`TestBusyShardCutsOverDespiteSlowReplication` bounds a write's whole latency by 2 s, at round trips of 300 ms. It failed in 6 of 36 seeds. A write for a child on another node needs
six round trips, or 1.8 s, so any further one fails. Traces of the slowest writes showed two:

| Cause | Change | Failed seeds of "300 ms between all" |
|---|---|---|
| | None | 6 of 30 |
| The child confirmed the time again | A write keeps its parent's confirmation on the same node | 4 of those 6 |
| The parent handed back its calls just before the child started. Those older than 200 ms went back to their gateway, or to another member, and then returned | They wait for a child that the route names for this node | with both, 0 of 40; the slowest took 1.91 s |
