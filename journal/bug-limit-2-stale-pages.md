# LIMIT-2: its fix made pages stale, and let readers hold disk space

**Found by** the model tester of snapshots, with `snapshots/repeated-page-stays-stale.sh`,
`snapshots/repeated-page-keeps-disk-full.sh` and `snapshots/first-pages-fill-small-disk.sh`.

**How it showed.** A program refreshed the second page of a partition with the `next_start` that it had kept. It saw a sold seat
as free, and an expired hold as held, for as long as it polled. The node kept that snapshot's rows on disk meanwhile.

**Cause.** `next_start` named a pinned snapshot, so a new read looked like the continuation of an old one. Every request renewed
the pin, and every page that ended inside a partition at a limit of 1,000 or more made one.

**Fix.** `next_start` is a plain key again. Only a scan that sets `pin_snapshot` pins, and only one that sends `cursor` reads
a pin; Go's `Scan` and the commands do both. A pin is renewed only when its reader advances, and has a maximum age: 1 hour, or
10 s on a low disk. One that no request has continued lasts 30 s, and is evicted before any whose read is under way.

**Tests.** `TestPageFromNextStartIsCurrent`, `TestPlainPagePinsNothingAndReportsDivision`, `TestNoRequestsKeepPinIndefinitely`
and `TestUnusedPinsDoNotEvictContinuedPin`.

**Cost.** Programs that page by `next_start` alone can [see half of a transaction](bug-limit-2-divided-partitions.md#what-remains-two-reads),
as in 729ebc2. A read that outlasts its pin fails if its returned records have changed, or exceed what a leader verifies.
A node of 729ebc2 rejects `pin_snapshot`, so each page that it serves to `Scan` takes two requests. `scan --limit` of up to 10,000 reads a
partition's first page twice if that ends below the limit.

**Rejected.** A bound on the staleness: the first use was already stale. A cursor in every response, without `pin_snapshot`:
each first page would still pin a snapshot and, on a shard with TTLs, wait for a log entry.
