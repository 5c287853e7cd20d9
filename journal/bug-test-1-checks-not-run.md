# TEST-1: CI did not run the pause tests, the relays' faults or the replay

**Found by** the model that listed the known bugs. CI passed while `TestCutoverPause -relays` failed (LOAD-2).

**Cause.** Those tests run only with a flag, and `.ci/run` gave none.

**Fix.** It runs both pause tests with 3 trials of each fault, with and without `-relays`, `TestEachFault` through relays, and 20 s of `test/replay`.

**Not done.** CI still only compiles the seeded bugs. Of 200 trials of `TestCutoverPause -relays`, one took 1.70 s against the test's 1.5 s, with ten clusters on four cores; it was not traced.
