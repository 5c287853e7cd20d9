# Recovering a shard that has lost its majority

**Problem.** After two disks of one shard were lost, the manual rebuilt the whole cluster from a backup, although an intact replica was running.
No log can decide a recovery, the system shard may be lost too, and the lost nodes may know of later states than any survivor.

## A new shard, not a forced change of members

| Option | Why not |
|---|---|
| Force the survivor's configuration to one voter | Indexes, versions and generations of the lost entries would be assigned again. A watch would skip, and a stale version would match |
| Make the survivor commit its log, and then copy it | It reuses the applier, but an uncommitted cutover would create children that conflict with those the lost nodes made. It also changes the only copy before the new one exists |
| **Link the survivor's files, and replay its whole log into them** | Chosen. An interruption leaves one unclaimed directory. The cost follows the unflushed log, not the shard's size |

The first two were rejected on paper. The replay must pass the commit index: a write that the leader and the survivor synced is acknowledged before the survivor hears so.
A second link cut narrows the store, because a parent that missed its cutover is the survivor of several children, of which some may still serve.

All counters of the new shard follow from one number, the recovery's epoch. A watch then needs no new rule: its cursor precedes the new log.

## Who decides

The directory could have ordered concurrent recoveries, by publishing the new route first. That fails for the system shard, and leaves a route without a
replica after an interruption. Since every live node must answer anyway, each stores the highest epoch, and the coordinator stores nothing.

The fence also covers the lost shard's own survivors. By reasoning alone they cannot commit, but that depends on which changes of members each knows to be committed.
With the fence, a wrong verdict of "lost" costs no acknowledged write.

## Traps

The simulation found the last. The others came from reading the code, and each has a scenario.

- **The collector would delete the last copy.** A parent that had missed its cutover retired five minutes after the directory listed its children, even if their other members were gone. It now stays while they have no live majority.
- **The directory can list a live majority that cannot elect**, if only the lost nodes knew that joint consensus had ended. So the survivors' own descriptors count too.
- **Ignoring a retired node is not enough.** Two that restart without a reboot form the old majority. A peer therefore answers their first message with a notice, and they exit about 3 ms after their start, before an election. After a reboot they wait for the survivor in any case. Nothing can stop two paused nodes that resume together, so the command refuses an address that accepts connections and does not answer.
- **A recovered shard would not restart unaided.** A sole voter waits for every `--join` address, and those name the lost nodes.
- **A write ID does not protect a transaction whose home is lost.** Any other write loses its effects with its result. A transaction keeps those in other shards, so a retry would increment twice. Such a retry now ends as unknown.
- **Watches took 30 s to fail**, because a cursor names the lost nodes, which counted as "may answer later".

A first version asked the system shard once. In 6 of 240 simulated runs with power losses, its rebooted sole voter needed longer than that call's 4 s, so the call is repeated.

## Cost

For a shard of 1.1 GiB that had just taken 30,000 writes/s for 12 s, the command and a first write took 0.7, 1.0 and 1.0 s on tmpfs. For small shards it takes about 0.1 s.
The rest of the outage is the required silence. Shards of 25 GB were not measured.

## Transactions

Keeping the locks of an uncertain transaction until an operator decides would block hot keys during the worst hour, and needs a log command and a second tool.
Instead the report has its prepared writes, and two-phase commit aborts it. A transaction that had finished leaves no trace, so only the time in the report covers it.
Attempts that began after the lost nodes' last message are left out: they cannot have committed, and retrying clients keep adding them.

## The system shard

Its nodes, routes and settings come from the nodes' feeds, even if a replica survives. A feed can be ahead of that replica, whose uncommitted entries may reuse the feed's revisions.
The survivor gives only the events and splits.

## OPS-10

A stale parent stayed for five minutes if any child listed its replica. It now stays only while it could spare some member a snapshot.

## OPS-4

`backup --lost-shards` needed an earlier backup, and `import` raised the versions of every shard before it wrote. A partial backup keeps a piece for each
missing range, so the pieces still tile the key space. The mark is inside the manifest's digest, which makes a release that does not know it refuse the backup.
An import cannot raise the versions of a shard that is down. If that shard is later recovered, it starts a far higher epoch anyway.
