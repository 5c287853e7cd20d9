# HANG-62: the archive on a slow or full store

The model tester `contracts` found it. A model wrote the fixes and this entry. The figures are from single runs of its scripts, on a shared machine; "before" is the tester's.

| How it showed | Cause | Fix | Result |
|---|---|---|---|
| A link of 1.5 MB/s never stored a backlog of 64 MiB | A step had 30 s in all | Only the transport times out, on a lack of progress. A step that passes 30 s is an error in the status, which also shows a hung mount | 139 s, with 193 MiB sent |
| The same backlog was sent three times | Followers took over after 6 s | After an outage, the leader goes first. A follower whose own steps are slow waits for 5 minutes | 47 s, with 64 MiB sent |
| Failed bases filled the volume | Their pieces stayed for the retention and a day | The writer deletes them before its next base, and backs off to a minute. If it has sent the base's file, it repeats that instead | a base finishes |
| The retention deleted 58 to 78 segments a second, of 144 | Single deletes, one shard at a time | Batches of 1,000, for eight shards at once | 1,472 a second |

A base's progress is now counted in bytes on the connection, because a part of 16 MiB can take longer than its stall timeout.

**What failed.** A longer takeover timeout alone changed nothing, and gave the first row's result: no step runs during an outage, so none was slow when the store returned. A field by which a leader announces its upload would have needed a gate.

**Tests.** `TestSlowUploadIsReportedAndFinishes`, `TestFollowerLetsLeaderUploadFirst`, `TestFailedBasesLeaveNoPiecesAndBackOff`, `TestCreateIsConditionalAndDeletesAreBatched`.

**What remains.** The pieces of a node that is killed during a base stay until the retention deletes them.
