# TOOL-32: TypeScript's `close()` failed calls halfway, and `batchGet` exceeded its timeout

**Found by** the model tester `typescript`.

**Cause.** The pending count and the timeout belonged to single requests, not to the call.

**Fix.** `executeParts` counts a load, a range delete, a batch or a scan's partition as pending, and admits its later requests during a close. A batch has one deadline. Go's `DeleteRange` got one too, which caused HANG-79 and was undone. The parts of TypeScript's loads, range deletes and scans keep their own timeouts, as documented.

**Tests.** "close waits for all parts of pending calls", "the responses of a batch share one timeout".
