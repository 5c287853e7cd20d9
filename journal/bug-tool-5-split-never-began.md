# TOOL-5: a split that never began was running indefinitely

**Found by** the model tester of status commands, with `status/split-that-never-began-is-running.sh`.

**Symptom.** `split status --wait` did not end.

**Cause.** The directory's record had no state until a leader reported the split, and the command printed that as running.

**Fix.** The record holds the term in which it was allocated, the only one in which the begin entry can be proposed. A leader answers a status query only after it has applied all earlier terms. If one of a later term lacks the split, or a later split of the parent began, the split is shown as aborted. Until then it "has not begun", and a wait ends with 4 after a minute. The verdict is derived at each query and is not stored.

**Test.** `TestSplitThatNeverBeganEndsWithTheNextOne`. Only the script covers the verdict by term.

**Cost.** Two fields, in no log entry of the parent.
