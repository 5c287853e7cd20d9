# Accepted input must come back

## Problem

Scripted checks of release 7744f2b found input that was accepted and then meant something else:

| Input | Result |
|---|---|
| `SPLITKV_TTL=1s splitkv put k sold` | the sale expired |
| `incr k --by 010` | added 8 |
| a `KIND_PRESENT` condition with a `value` | the value was not tested |
| an import with the highest allowed version | later backups verified, but could not be restored |
| an expiry of `9999-12-31T23:59:59-05:00` | `export` failed |
| a purchase that reused its idempotency key after a new hold | the old conflict, with nothing to mark it |

Reading every entry point for the same kind found more: `--copy-rate 1,5MB` was 15 MB, and `0.5` was the default; a list
flag dropped all but its first line; a repeated `--if-version` or `WithTTL` dropped the first; `shard list --owner-of`
ignored `--prefix`; an `expires_at` of Go's zero time made a record permanent; and a `time.Time` beyond the range of
microseconds could overflow into the past.

## Choices

**A field without an effect is invalid**, and so is an unknown field in a read or a write, which a newer client may have
meant as a condition. A test takes every kind and field from the protobuf descriptors, and requires that setting the field
is refused or changes some outcome. So a new field cannot be forgotten.

**Variables set only settings.** Another variable that names a flag of the command draws a warning. An error would protect a
script that relied on `SPLITKV_IF_ABSENT`, but one stray variable would then stop every `put` on a machine.

**The limit on loaded versions grows with time.** A loaded record gets a version above the given one, so under any fixed
limit L a record at L + 1 cannot be loaded again. We considered three ways out:

| Option | Why not |
|---|---|
| A second, higher limit for restores | the same edge, one step later; and exports of a restored cluster fail to import |
| Accept every version, and clamp | the record gets a lower version than the file gave, silently |
| 2^62 plus 1,024 for each microsecond since 1970 | chosen: no shard assigns versions that fast, and 64 bits last for centuries |

A wrong clock can only refuse a version that is within its error of the limit.

**Only an idempotency key marks a result as replayed.** A retry under one write ID belongs to the same call, and marking it
would tell a caller that somebody had done the work before.

**Examples run in tests**: the examples of the data and certificate commands, the README's tour, the manual's console
session and its Go snippets. Every other documented command line is parsed. Besides the two known wrong examples, that of
`ttl --remove` had no condition, and so could make another cart's hold permanent.
