# HANG-36: a frozen parent kept the space that its children's snapshots needed

**Found by** a model tester, in two forms, on three real nodes with a shard of 382 MiB. No data was lost, but the children stayed on two voters.

- A node with 150 MiB free found a corrupt block in its cut. It kept the damaged parent, and refused every snapshot of the children.
- A follower with 24 MiB free had no space for its children's first flushes. It stayed full after clients had deleted two thirds of the rows.

A parent stays while a child may need its rows, and the children needed its space.

| Cause | Fix |
|---|---|
| A store was deleted only if its own directory made its snapshot fit. A failed cut leaves no directory | A damaged child that keeps its parent is discarded whenever its snapshot does not fit |
| Only an active replica stopped for a snapshot | A pending one does too |
| A sibling that needs no snapshot, or no smaller one, stayed pending. The search for further cases found this one, by deleting rows of one child only | A pending child that fails with ENOSPC stops as a [failing store](bug-hang-24-failing-store.md) does, if a relative was discarded, or if no descendant links an eighth of its ancestors' bytes |
| The query that precedes a deletion went to the members at the cutover. The leader may have joined since | It goes to the members of the newest route |

**Safety** is that of [HANG-1](bug-hang-1-full-disk-frees-no-space.md). Each child releases the parent only after its own leader has committed an entry without it,
so a child that is damaged on all nodes keeps the parent on all. That commit shows that a majority runs. It does not verify their files.

**Rejected, by reasoning.** Adding the ancestors' files to the child's size: a child that has outgrown them would then keep the parent for all of its siblings, and
every running child's snapshot would count as smaller than its store.

**No such wait, by reading.** A parent that missed the split has no child records, so nothing keeps it. Stopping a parent deletes its staging stores.

**Tests.** `scenario_parent_space_test.go` covers children, grandchildren, a new leader, a sibling, and each fault on all nodes.

**Cost.** On a disk without space for its snapshot, a child with a transient fault can no longer return from its parent. A child that only lacked space for its flush
is copied over the network. Neither votes until its snapshot fits.
