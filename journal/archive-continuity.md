# What lets an archive's position advance

A model made these decisions, for LOSS-61 and LOSS-63. Only the chosen options were built, so the others have no numbers.

| Problem | Chosen | Rejected |
|---|---|---|
| The store loses its latest files | Check the previous segment *after* each upload. A loss at any moment then fails this check or the next | A check before the upload misses a loss between the two. A listing in each step reads a directory of up to a million entries' segments every 2 s |
| The location is emptied | `archive start` stops the archive first, which gives it a new ID | A random ID in the header and the settings needs a gate, and an old command rewrites the header without it. The check above already finds any other header's location |
| The nodes return to older disks | Stop, and ask for an empty location | A new directory of segments would let a clone write into the original's archive. Silence of the original proves nothing |
| How to compare | Read the segment, and compare checksums | The time in its name needs no read, but an entry without data has none, and a segment that is ahead ends beyond the local log |
| `//` in a prefix | Find out whether the server cleans keys | A refusal leaves running archives without listings. Always cleaning moves the location on Amazon S3 |

**What failed.** `TestArchiveKeepsOnlyItsRetention` began to fail, with 12 segments against its limit of 9. On the unchanged code it failed 3 of seeds 1 to 10. The replacement of small segments stopped whenever the log had dropped their entries, about every 28 s. A leader now keeps its last small segment in memory, so an idle shard's file grows to the intended 16 KiB. Its uploads are larger in return.
