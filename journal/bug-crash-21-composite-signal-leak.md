# CRASH-21: each TypeScript call with `AbortSignal.any` leaked 1.4 KB

**Found by** the model tester `typescript`, as an exhausted heap.

**Cause.** `onAbort` never removed its one listener, and Node.js keeps a composite signal alive while it has one.

**Fix.** The last callback of a signal removes the listener.

**Test.** "calls that share a signal add one listener, and all end with it" now also expects none afterwards.
