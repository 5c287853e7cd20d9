package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// group connects a raftgroup.Group to the node's log, the network and the apply queue.
type group struct {
	replica *Replica
	raft    *raftgroup.Group
	log     *raftlog.Group
	// nodes locates senders that the applied descriptor may not list yet.
	nodes map[ids.ReplicaID]ids.NodeID

	// initialLastIndex is where the log ended when the replica started. It is constant.
	initialLastIndex ids.Index

	// As of the last raftgroup.Output.
	term     ids.Term
	commit   ids.Index
	leaderID ids.ReplicaID
	// lastIndex also counts proposals made since.
	lastIndex ids.Index
	// enqueuedIndex is that of the last entry that the applier was given.
	enqueuedIndex ids.Index

	matcher recovery.LogMatcher
	// discardedTerm, if not zero, means that the replica is closing to delete its uncommitted entries from that term on.
	discardedTerm ids.Term
	// damage, if set, is the failed read of an entry that the replica has yet to apply. It stops the replica.
	damage error

	pendingSyncCount int
	refusal          appendRefusal
	// incoming is the snapshot that Raft is being offered.
	incoming *Installation
}

func newGroup(r *Replica, isAppointed bool) *group {
	g := &group{replica: r, log: r.shared.Log.Group(r.shardID), nodes: make(map[ids.ReplicaID]ids.NodeID)}
	g.lastIndex = g.log.LastEntry().Index
	g.initialLastIndex = g.lastIndex
	g.log.SetTruncatedChecksum(r.applied.Entry, r.applied.EntryChecksum)
	g.matcher = recovery.LogMatcher{Log: g.log, LedTerm: ids.Term(r.shared.Catalog.Get(r.shardID).LedTerm)}
	g.raft = raftgroup.New(raftgroup.Options{
		ID: r.id, Log: raftLog{g.log, r, &g.damage}, Applied: r.applied.DescribeForRaft(), Logger: r.logger, IsAppointed: isAppointed,
	})
	g.setStatus(g.raft.GetStatus())
	return g
}

func (g *group) setStatus(status raftgroup.Status) {
	g.term, g.commit, g.leaderID = status.Term, status.Commit, status.LeaderID
}

func (g *group) isLeader() bool { return g.leaderID == g.replica.id }

func (g *group) findNode(id ids.ReplicaID) ids.NodeID {
	if member := g.replica.applied.Shard.FindReplica(id); member != nil {
		return member.NodeID()
	}
	return g.nodes[id]
}

// unflushedReserveShare of Config.DiskReserveBytes is four times the log after which a low disk starts a flush.
const unflushedReserveShare = 1.0 / 2

// hasRoomFor reports whether the node can store the entries of message.
func (g *group) hasRoomFor(message *raftpb.Message) bool {
	shared := g.replica.shared
	return len(message.Entries) == 0 ||
		shared.Log.PendingBytes() < shared.Budget.UnsyncedLogBytes && g.mayExtendBacklog(message) && g.hasDiskSpaceFor(message)
}

// mayExtendBacklog lets a backlog grow only while the disk has space to flush the whole log.
// Shards apply at different rates, and a segment is freed only once all of them have flushed its entries.
func (g *group) mayExtendBacklog(message *raftpb.Message) bool {
	r, account := g.replica, g.replica.applier.pendingAccount
	spareBytes := r.shared.estimateFreeBytes() - r.shared.Config.DiskReserveBytes
	if spareBytes >= r.shared.Log.UsedBytes() {
		return true
	}
	// Raft hands over at most MaxApplyingBytes, so the pool does not show a larger backlog.
	unappliedBytes := g.log.BytesAfter(r.applied.Entry.Index) - g.log.BytesAfter(g.commit)
	if unappliedBytes > raftgroup.MaxApplyingBytes || !account.HasRoom(max(int(unappliedBytes)-account.GetUsedBytes(), 0)) {
		return false
	}
	// On a node with much memory, the memory tables hold more of the log than a low disk can.
	return spareBytes >= r.shared.Config.DiskReserveBytes || !g.requestOverdueFlush() || g.lacksQuorumWithoutFollower(message)
}

// requestOverdueFlush reports whether the store has unflushed entries before the newest unflushedReserveShare of the log, and flushes those.
func (g *group) requestOverdueFlush() (isOverdue bool) {
	r := g.replica
	through := min(g.log.FindLastBlockingIndex(r.shared.GetReserveBytes(unflushedReserveShare)), r.applied.Entry.Index)
	if isOverdue = through > r.getDurableIndex() && !r.applied.IsFrozen(); isOverdue {
		r.FlushThrough(through)
	}
	return isOverdue
}

func (g *group) processReady() {
	for g.damage == nil && g.raft.HasOutput() {
		output := g.raft.TakeOutput()
		if g.damage != nil {
			return
		}
		g.setStatus(output.Status)
		if g.isLeader() && g.matcher.LedTerm != g.term {
			g.recordLedTerm()
		}
		for _, message := range output.Messages {
			if g.isNeeded(message) {
				g.sendRaft(message, output.Append.Entries...)
			}
		}
		for _, target := range output.SnapshotTargets {
			g.requestSnapshot(target)
		}
		g.append(output.Append)
		if entries := output.Committed.Entries; len(entries) > 0 {
			g.enqueuedIndex = ids.Index(entries[len(entries)-1].GetIndex())
			g.replica.applier.enqueue(output.Committed)
		}
		if l := g.replica.leader; l != nil && l.term == g.term {
			for _, read := range output.Reads {
				l.reads.Confirm(read.ID, read.Index)
			}
		}
	}
}

func (g *group) isNeeded(message *raftpb.Message) bool {
	if l := g.replica.leader; l != nil && l.term == g.term {
		return l.heartbeats.permitMessage(message)
	}
	// A leader expects no response to the heartbeat that suspends the others.
	return message.GetType() != raftpb.MsgHeartbeatResp || len(message.Context) > 0 || !g.replica.quiescent.Load()
}

func (g *group) requestSnapshot(to ids.ReplicaID) {
	if l := g.replica.leader; l == nil || !l.followers.startSnapshot(to) {
		g.raft.ReportSnapshot(to, 0)
	}
}

func (g *group) append(request raftgroup.Append) {
	r := g.replica
	write := raftlog.Write{Shard: r.shardID, Entries: request.Entries, HardState: request.HardState}
	switch {
	case request.HasSnapshot:
		r.installSnapshot(g.incoming, write, g.notifySynced)
		g.incoming = nil
	case request.NeedsSync:
		r.shared.Log.Append(g.notifySynced, write)
	case write.HardState != nil:
		r.shared.Log.Append(nil, write)
	}
	if request.NeedsSync {
		g.lastIndex = g.log.LastEntry().Index
		g.pendingSyncCount++
	}
}

func (g *group) notifySynced() {
	g.replica.post(func() {
		g.pendingSyncCount--
		g.raft.NotifySynced()
	})
}

func (g *group) sendRaft(message *raftpb.Message, unlogged ...*raftpb.Entry) {
	r := g.replica
	envelope := raftgroup.EncodeMessage(message)
	envelope.Applied = uint64(r.applied.Entry.Index)
	// A new leader checks its time by the responses to its first entry.
	if kind := message.GetType(); kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgAppResp && r.applied.Entry.Term < g.term {
		envelope.WallMicros = int64(r.shared.Runtime.Now())
	}
	if r.leader == nil {
		envelope.StoragePressure = r.GetStoragePressure()
		envelope.CpuUtilization = r.shared.Host.GetResourceSignals().CPUUtilization
	}
	if isFromLeader(message) {
		envelope.LaggingMembers = r.logHolds.lagging
	}
	envelope.Recovering = r.recovery.isActive()
	envelope.Quiesce = message.GetType() == raftpb.MsgHeartbeat && r.leader != nil && r.leader.heartbeats.isSuspended
	// A full queue is not reported to Raft, which would reopen the follower's window
	// and keep the queue full of copies. The follower rejects the gap instead.
	g.send(ids.ReplicaID(message.GetTo()), &peerpb.ReplicaMessage{Raft: envelope}, unlogged...)
}

// send addresses message, which may be lost. unlogged are the entries that the log is about to get.
func (g *group) send(to ids.ReplicaID, message *peerpb.ReplicaMessage, unlogged ...*raftpb.Entry) {
	if !message.IsConflict {
		message.EntryChecksum = g.matcher.DescribeEntry(message, unlogged)
	}
	message.ShardId, message.FromReplicaId, message.ToReplicaId = uint64(g.replica.shardID), uint64(g.replica.id), uint64(to)
	if node := g.findNode(to); node != 0 {
		g.replica.shared.Host.Send(node, message, listRelayedMembers(g.replica.applied.Shard, message)...)
	}
}

// propose appends an entry as leader, and returns its index. Raft copies data.
func (g *group) propose(data []byte, change *raftpb.ConfChangeV2) (ids.Index, error) {
	if err := g.raft.Propose(data, change); err != nil {
		return 0, fmt.Errorf("propose entry %d: %w", g.lastIndex+1, err)
	}
	g.lastIndex++
	g.replica.shared.Counters.Proposals.Add(1)
	return g.lastIndex, nil
}
