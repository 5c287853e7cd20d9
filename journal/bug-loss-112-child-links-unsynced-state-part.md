# LOSS-112: a child could ingest a state part that its parent had not synced

A model that reviewed [CRASH-2](bug-crash-2-retry-table-per-child.md) suspected it from the code, and another model reproduced it. No release had it.

**How it showed.** A parent was syncing a part of its state when it froze. Its child flushed, and the node lost power. The child's store was durable by its mark, but failed to open with a checksum mismatch. The replicas of a shard flush together, so one power loss could have damaged several.

**Cause.** Siblings exchange a part through a link in their parent's directory, and trust any file of that name. The parent's own flush wrote its part to the same name, and a freeze does not interrupt that step. It took a flush without a staging's observer, and a state below 1 MiB, which is written without the node's lock.

**Fix.** The exchanged link has a name of its own, which only a synced table gets. It costs nothing.

**Test.** `TestChildDoesNotLinkUnsyncedStatePartOfItsParentsFlush` delays the parent's sync, and fails as above without the fix. It was not reproduced on real processes.
