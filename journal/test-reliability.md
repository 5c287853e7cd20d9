# Tests that fail only when the product does

## A crash in the race detector

**Problem.** `go test -race` of `internal/tools/bench` died once in CI, after passing everywhere else. Only the end of the output survived: a register dump.

**Finding it.** The test binary is reproducible, so the same commit was built again and `rip` looked up in it: `__tsan::SlotLock`, reading a thread state's `slot`, which was nil. The first guess was a stray `munmap` of ours. But the thread state was still mapped, and the package's tests run under `testing/synctest`. In Go 1.26's `runtime/time.go`, a fake timer that is already due runs at once on the caller's thread, under `bubble.timers.raceCtx`. That context belongs to the whole bubble, and has no lock.

| Experiment, with `-race` | Crashes |
|---|---|
| 64 goroutines in one bubble receive from `time.NewTimer(0)`, 8 threads | 10 of 10 runs |
| The same on 1 thread | 0 of 10 |
| `TestStallIsChargedToEveryDelayedRequest`, on a busy machine | the first try, at CI's instruction |

That test passed every request that it did not stall through `time.AfterFunc(0, ...)`, from hundreds of goroutines. [Go issue 78156](https://github.com/golang/go/issues/78156) reports the failed checks that the first experiment prints.

**Options.** One thread for all fake-time tests removes the crash, but serializes minutes of parallel subtests. Instead, the test's stores no longer start timers that are due. The other bubbles use positive constants.

## The simulation's memory

**Problem.** A sweep of many seeds took 80 GB. The default seeds ended with 4.9 GB of live heap, although each cluster is closed by `t.Cleanup`.

**Wrong guess.** Pooled buffers that point at stores. But five collections in a row freed nothing, and two empty a `sync.Pool`.

**Cause.** `testing.T` shortens its slice of cleanup functions without clearing it, and a parent keeps its parallel subtests. So the method value `c.closeNodes` kept every finished cluster, with its simulated disks. The cleanup function now drops its reference.

| Default seeds, 8 threads, one run each on a busy machine | Peak RSS | Live heap at the end |
|---|---|---|
| Before | 11.4 GB | 4,916 MB |
| After | 5.0 GB | 33 MB |

## Failures that need many threads

These tests failed now and then. All but the first were reproduced on a few busy cores with `GOMAXPROCS=32`, CI's value, which `taskset` alone lowers. Stopping a test process at random, for 10 to 300 ms, found all but the first two.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestStatusWaitsForDamagedVoterUnderReleasedLeader` | once in CI | [the node omitted a starting replica](bug-tool-2-voter-under-old-leader.md) | the node lists it |
| `TestCaptureDoesNotSlowWritesOnSaturatedDisk` | 5 of 20 | [too many flushes at once, and a real disk](bug-load-5-capture-overtaken.md) | a lower limit, and a simulated disk |
| `TestBothEndsShareOneConnectionAndLoseNothing` | 23 of 846 | after simultaneous dials, the ends closed every connection, with no loss and no failure; the test had nothing more to send, and waited for one | it then repeats the exchange, at most 3 times |
| `TestReportsStoppedPeerAndReconnects` | 2 of 45 | it bound an ephemeral port again, while the old listener may still be open | a reserved port, and a wait until it is free |
| `TestOnlyOneWaitingCallPollsForConnection` | 13 of 5,440 | it expected 100 writes in order, but all but four passed through a second queue, to wait for a route | the client has a route, and the mock delays the handshake instead of closing it |
| `TestNewNamesWhyItCannotConnect` | 7 of 163 | a dial between the deadline and the context's end replaced the refusal with a timeout; once, another process took the closed port | `New` checks the deadline, and the test reserves its port |
| `TestResumedImportKeepsNextWriteOfEqualValueOnEarlierRelease` | 15 of 300 | [a bug that depends on a random offset](bug-loss-53-import-owns-client-write-on-earlier-release.md) | the import avoids that version |
| `TestBacklogOfSlowShardStaysInClientAndIsNeverInDoubt` | 1 of 144 | a pause between two submissions gave the later writes time for attempts of their own | the clock is frozen while they are submitted |

**Rejected on paper.** A lane could wait for its pending dial instead of starting another. But that dial may hang for 15 s in a partition, to save one handshake.

## A frozen clock passed a query in flight

`TestWritesLeaveOnlyANodeThatAnswersNoPing/busy` failed 6 of 36 runs, with twelve processes on two cores. Its fixture awaited pings before each step of the clock, but not leader queries.
A query that was in flight for three steps looked 150 ms late, so the client rightly pinged that node. The fixture now awaits those too, and 360 of 360 such runs pass, with the same assertions.
