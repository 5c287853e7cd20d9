# Old and empty disks

## Problem

A disk restored from a copy has forgotten votes and acknowledgements, and looks
healthy. If its replica votes, a leader without an acknowledged write can win.

## Knowing

A witness in `/dev/shm` holds the log's synced position. A position alone is not
enough: restore an old copy, run for a while, then restore a newer copy from the
first history, and the position is high enough. So each start that the witness does
not vouch for begins a random epoch, stored in both places. The record that marks
every replica as recovering is the first of that epoch, so it precedes every vote.

Every reboot thus looks like an old disk. The cost is one round trip when the other
voters are up, and a wait when one of them is down.

### The witness vouched for the wrong disk

The file was named after the directory's path, so it said "this is the last disk that ran
*here*", which we read as "the last that ran". Run a copy at another path or on another machine,
return to the original, and the file confirms it: a seat was held twice. Two more starts were
never checked at all. A founder's replicas began with nothing to recover, even from a copy made
during `cluster init`, and a replica whose own disk listed no other voter asked nobody.

| Option | Verdict |
|---|---|
| Recover after every start | Safe and small, but one process restart while another node is down would stop the shard |
| Compare the inode, birth time or mount ID | Misses a block-level copy, and an original that was never touched |
| Name the file after the log's random ID | Built. Covers every path on one machine, and its lock stops a second process on a copy |
| Peers keep each node's highest epoch | Built. It is the only record that spans machines |

Epochs had to become ordered for that: each is the last plus a random step. The record is useless
unless the right peers hold it, so a node answers a recovery query only once the epoch is durable,
and a confirmed leader alone no longer suffices; a majority of the other voters must have answered.
That costs a replica that reaches the leader but not the third voter its vote. The epochs are kept
in the identity, which can be 3 MiB, so only a recovery query forces a write.

For the sole voter, "wait for the operator whenever other nodes exist" was simpler, but a power loss
while a cluster grows would then need a command. It asks the other nodes for a newer descriptor
instead. A single node that is plainly restored from a copy still serves: nobody holds anything newer.

An audit then held a seat twice in two more ways. A node that is rolled back to 7744f2b makes progress
that neither record sees, so a disk of version 1 now recovers at every start. And deleting the files of
absent directories also deleted the one of a directory that was being restored; a file that names a peer now stays.

## Recovering

The replica asks for a term and a last entry, from every other voter or from a
leader that commits an entry after the question arrived. A majority of answers is
not enough in a group of five: the candidate that holds the forgotten vote may be
among the silent.

At first the leader only confirmed itself, as for a read. That has the same hole: the
candidate gets its last vote from a member of the confirming quorum, after the recovered
replica has helped the old leader to commit a write. Allowing the shortcut only where the
quorum must contain every other voter would have taken a case analysis of joint
configurations, and made a group of five wait for all. An entry needs none: the candidate's
log was fixed before the entry existed, so the quorum that holds the entry refuses it. The
replica may still vote a second time in that term, but its first vote can no longer win.

Working through those cases showed a second hole, with only three voters. "Every other
voter" means those of the newest descriptor that the replica hears of. A voter that a move
has just removed is not among them, yet it can campaign, because it never learned that its
removal committed. By the same reasoning, so can one that has just been promoted.

| Option | Verdict |
|---|---|
| An outgoing voter never campaigns, or gets no votes | If it has the longest log and one other voter is down, nobody can win |
| Ask the voters of every descriptor | The removed one may be gone, so a power loss of all could need an operator |
| An incoming or outgoing candidate collects its votes twice | Built (`raftgroup/joint_votes.go`). After the first round, a voter that the replica does ask is in the candidate's term. It costs such a candidate one round trip |

Both holes elected a leader without an acknowledged write on 5 of 5 scripted schedules
(`TestForgottenVote...`). The promoted voter's case has no script. Random seeds had found neither.

Three consequences were not obvious:

- **Children.** Inheriting the parent's flag is not enough. A parent can finish
  recovering and only then apply a cutover that happened in the forgotten past. It
  stores the index that it recovered through, and children born at or before it
  start as recovering.
- **Snapshots.** A replica that a snapshot creates may have existed before, so it
  always starts as recovering. The rule about a confirmed leader lets a new learner
  finish while a voter is dead, which is exactly when learners are needed.
- **The match index.** Raft never lowers it within a term and ignores rejections
  below it, so the follower could never catch up. Removing and adding the member in
  the leader's tracker would reset it, but not in joint consensus. The leader starts
  a new term instead, which costs one election.

A corrupt store uses the same path: the replica stops, keeps its files and its log,
and a snapshot creates it again. A corrupt log stops the node. Treating it as an old
disk would be automatic, but the catalog is in that log, and start-up deletes what
the catalog does not claim; one bug on three nodes could then delete everything.

That was weighed a second time, with the directory kept aside by hard links. The valid
prefix of a log is not an old disk: its stores are newer, so those that have flushed since
no longer fit it and need a snapshot anyway, and the prefix may lack the checkpoint that
holds the node's identity. The repair would move about as many bytes as a new node does,
and the dead-node timeout already starts that. So it stays manual. The message and the
manual used to say "empty the directory"; they now say to keep it until the repair is done.

A damaged replica's log pins the node's shared log, and a node short of disk used to
truncate it. With one other voter behind, that left acknowledged writes on one disk.
The node now sends the recovery query instead: once the leader has committed an entry
without it, a quorum of others holds the log. That alone traded one failure for another,
because a shard that never regains a majority would fill the disk and stop the node's
other shards. So the node also appends the entries again, which frees their old segments.
An append replaces a suffix, so the copy must be one record; it is made only once the
node's log is four times its size.

## What went wrong

Safety held in the simulation from the first run. Liveness did not: a replica could
wait forever in four different ways, because the voter that it needed had a corrupt
store, had left the shard, had an old tombstone, or lost the entry that it had
reported. They are in `simulation.md`. "Ask every voter" turns each unusual state of
another node into a case that must be answered.

One of those fixes then lost data. With a leaderless member allowed to send snapshots,
two replicas whose stores were both lost took one from a laggard, and creating a
replica reset its log, which held the only copies of acknowledged writes. Random
seeds corrupt one machine only, so it was found by reading the change. A log that
contains the snapshot's entry is now kept, and a snapshot from before the log's start
is taken only from a leader. That was not enough either: a paused leader of an earlier
term did the same. The leader's term must now reach that of the log's last entry.

## What a disk is checked against

A disk cannot tell that it is old, so it is checked against what is not on it:

| Record | Catches |
|---|---|
| A file in the machine's memory, which all copies of the directory share, whatever their paths | any copy but the last that ran on this machine since its boot |
| Each other node's record of the disk's *epoch*, which rises with every start that the file does not confirm. A shard's members relay it to each other, and to those added later | that last copy too, if a newer one has run elsewhere |
| The hypervisor's generation counter, in `/dev/vmclock0` | a virtual machine that resumes from a snapshot. The process restarts itself before it sends a message or takes a request, and recovers as after a reboot |
| Each other node's record of the node's last message, and the checksums of log entries | such a machine without that counter, if the nodes that it reaches have exchanged messages with it since the snapshot, or hold entries that it has forgotten. A replica whose entries have diverged deletes them, and is reported as corrupt until its files have verified |
| For a replica that lists no other voter: the `--join` addresses, the node registry, a peer that the file names, and any node that reaches it. Each must answer | a copy from before the cluster grew |

## What a start waits for

After a process restart, its replicas vote as soon as a running node answers, or else after 2 s, unless an [upgrade](../docs/deployment.md#upgrade) from cluster version 1 is unfinished. After a reboot, the node cannot tell its disk from an older copy that has forgotten votes and writes. Its replicas are then *recovering*: each asks a majority with a leader, or all other voters, what it may have missed, and catches up before it votes. A voter answers from its log, even if its store is full, failing or corrupt. A node whose disk really was restored from a copy recovers the same way.

A shard's only voter has nobody to catch up from, and might be a copy from before the cluster grew. It waits until every other node that it knows of, unless removed, and every `--join` address, has answered. If it knows of none, it waits 3 s after each start for one to reach it. A node whose join was interrupted answers by joining again from the same directory. Give the first node of a cluster `--join` as soon as there are others.

A node refuses to start while a process on the same machine runs on a copy of its directory. On different machines, each of the two logs an error and keeps recovering; stop one.
