# Watches passed the memory budget, or held the wrong pool (SEC-4, SEC-5)

Found by the model tester `permissions`. Fixed by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 150 forged cursors of 60,000 positions took a node of 512 MiB to 1.7 GiB; now 231 MiB | A watch was charged for its encoded request, and a call's first for nothing | Each position costs 768 bytes of the pool for streams, counted before the cursor is decoded | `TestPositionsOfCursorAreChargedBeforeTheyAreDecoded` |
| Idle calls of `Watch` stopped everyone's large requests | The request stayed charged to the pool for requests | It is copied and released at once | `TestOpenWatchHoldsNothingOfPoolForRequests` |
| 20 cursors from the future silenced every new watch | A replica held each query for 1.2 s, and no search ever ended | A catch-up beyond the log takes a read barrier, which proves the index invalid | `TestUnservableCursorsAreRefusedAndDelayNoOtherWatch` |

Such a cursor ends as `OUT_OF_RANGE`, not as invalid. A real one looks the same after a recovery or a return to older disks, and its program must start anew.

A limit by the number of shards would be wrong: after merges, a valid cursor has more positions.

Two more of the kind: a cursor could name any node ID, for each of which the transport kept a peer, and a reply took time quadratic in a watcher's subscriptions.
