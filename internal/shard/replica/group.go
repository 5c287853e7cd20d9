package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 512
	maxApplyingBytes    = 16 << 20
	// maxUnsyncedBytes bounds the node's memory while its log waits for the disk.
	maxUnsyncedBytes = 256 << 20
)

// group connects a raft.RawNode to the node's log, the network and the apply queue.
type group struct {
	replica *Replica
	raft    *raft.RawNode
	log     *raftlog.Group
	// nodes locates senders that the applied descriptor may not list yet.
	nodes map[ids.ReplicaID]ids.NodeID

	// initialLastIndex is where the log ended when the replica started. It is constant.
	initialLastIndex ids.Index

	// As of the last Ready.
	term     ids.Term
	commit   ids.Index
	leaderID ids.ReplicaID
	// lastIndex also counts proposals made since.
	lastIndex ids.Index

	// unsynced holds, oldest first, the responses that wait for each log write.
	unsynced [][]*raftpb.Message
	// incoming is the snapshot that Raft is being offered.
	incoming *Installation
}

func newGroup(r *Replica, isAppointed bool) *group {
	g := &group{replica: r, log: r.shared.Log.Group(r.shardID), nodes: make(map[ids.ReplicaID]ids.NodeID)}
	g.term, g.lastIndex = g.log.HardState().Term, g.log.LastEntry().Index
	g.initialLastIndex = g.lastIndex
	// A commit index is not synced by itself, so the store may be ahead of it.
	g.commit = max(g.log.HardState().Commit, r.applied.Entry.Index)
	storage := raftStorage{Group: g.log, group: g, initialTerm: g.term}
	if isAppointed {
		storage.initialTerm-- // acceptAppointment raises it again
	}
	// NewRawNode never returns an error; it panics on an invalid Config.
	g.raft, _ = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.id),
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage,
		Applied:                   uint64(r.applied.Entry.Index),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.logger},
	})
	return g
}

type raftStorage struct {
	*raftlog.Group
	group       *group
	initialTerm ids.Term
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{
		Term:   new(uint64(s.initialTerm)),
		Vote:   new(uint64(s.HardState().Vote)),
		Commit: new(uint64(s.group.commit)),
	}
	return hardState, describeConfiguration(s.group.replica.applied.Shard), nil
}

// Snapshot returns metadata only. The MsgSnap that carries it starts a file
// transfer, and the receiver takes the real index from the files.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.group.replica.applied.describeSnapshot(), nil
}

func (g *group) isLeader() bool { return g.leaderID == g.replica.id }

func (g *group) findNode(id ids.ReplicaID) ids.NodeID {
	if member := g.replica.applied.Shard.FindReplica(id); member != nil {
		return member.NodeID()
	}
	return g.nodes[id]
}

// step ignores Raft's errors: each means that a message was dropped, which the protocol tolerates.
func (g *group) step(message *raftpb.Message) { _ = g.raft.Step(message) }

// stepLocal steps a message that comes from no member.
func (g *group) stepLocal(messageType raftpb.MessageType, term ids.Term) {
	g.step(&raftpb.Message{Type: &messageType, From: new(raft.LocalApplyThread), Term: new(uint64(term))})
}

// raiseTerm makes the replica a follower in term, if that is later than its own.
func (g *group) raiseTerm(term ids.Term) { g.stepLocal(raftpb.MsgHeartbeatResp, term) }

// campaignAtOnce starts an election without a pre-vote, as after a leader transfer.
func (g *group) campaignAtOnce() { g.stepLocal(raftpb.MsgTimeoutNow, 0) }

// hasRoomFor reports whether the node can store the entries of message. The
// threshold is below the leaders' own, so that entries which end a split or
// move a replica still pass after client writes have stopped.
func (g *group) hasRoomFor(message *raftpb.Message) bool {
	shared := g.replica.shared
	return len(message.Entries) == 0 ||
		shared.Log.PendingBytes() < maxUnsyncedBytes && shared.Host.GetResourceSignals().DiskFreeBytes >= shared.Config.DiskReserveBytes/4
}

func (g *group) processReady() {
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.leaderID = ids.ReplicaID(ready.Lead)
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			g.term, g.commit = ids.Term(ready.GetTerm()), ids.Index(ready.GetCommit())
		}
		// Raft orders the append before the apply. A cutover relies on that: the
		// commit index that covers it precedes the children's records in the log.
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				g.append(message, ready.MustSync)
			case raftpb.MsgStorageApply:
				g.replica.applier.enqueue(message)
			case raftpb.MsgSnap:
				g.requestSnapshot(ids.ReplicaID(message.GetTo()))
			default:
				if !g.isSuperseded(message) {
					g.sendRaft(message)
				}
			}
		}
		if l := g.replica.leader; l != nil && l.term == g.term {
			for _, state := range ready.ReadStates {
				l.reads.confirm(state)
			}
		}
	}
}

// isSuperseded reports that message is an empty append, which only carries the
// commit index, and that an entry is about to carry it too. Empty appends also
// detect lost entries, so those to a lagging follower or from a stalled leader are sent.
func (g *group) isSuperseded(message *raftpb.Message) bool {
	l := g.replica.leader
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
		ids.Index(message.GetIndex())+1 >= g.lastIndex && l != nil && l.writes.isEntryImminent()
}

func (g *group) requestSnapshot(to ids.ReplicaID) {
	if l := g.replica.leader; l == nil || !l.followers.startSnapshot(to) {
		g.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
	}
}

// append logs a MsgStorageAppend. Its responses leave only once it and every
// earlier write are durable; a new commit index alone needs no sync.
func (g *group) append(message *raftpb.Message, mustSync bool) {
	r := g.replica
	write := raftlog.Write{Shard: r.shardID, Entries: message.Entries}
	if message.Term != nil {
		write.HardState = &raftlog.HardState{
			Term:   ids.Term(message.GetTerm()),
			Vote:   ids.ReplicaID(message.GetVote()),
			Commit: ids.Index(message.GetCommit()),
		}
	}
	switch {
	case message.Snapshot != nil:
		g.unsynced = append(g.unsynced, message.Responses)
		r.installSnapshot(g.incoming, write, g.notifySynced)
		g.incoming = nil
	case mustSync:
		g.unsynced = append(g.unsynced, message.Responses)
		r.shared.Log.Append(g.notifySynced, write)
	default:
		if write.HardState != nil {
			r.shared.Log.Append(nil, write)
		}
		if last := len(g.unsynced) - 1; last >= 0 {
			g.unsynced[last] = append(g.unsynced[last], message.Responses...)
		} else {
			g.deliver(message.Responses)
		}
		return
	}
	g.lastIndex = g.log.LastEntry().Index
}

func (g *group) notifySynced() {
	g.replica.post(func() {
		responses := g.unsynced[0]
		g.unsynced = g.unsynced[1:]
		g.deliver(responses)
	})
}

func (g *group) deliver(responses []*raftpb.Message) {
	for _, response := range responses {
		if ids.ReplicaID(response.GetTo()) == g.replica.id {
			g.step(response)
		} else {
			g.sendRaft(response)
		}
	}
}

func (g *group) sendRaft(message *raftpb.Message) {
	r := g.replica
	envelope := encodeRaftMessage(message)
	envelope.Applied = uint64(r.applied.Entry.Index)
	if message.GetType() == raftpb.MsgHeartbeatResp {
		envelope.WallMicros = int64(r.shared.Runtime.Now())
		envelope.StoragePressure = r.GetStoragePressure()
		envelope.CpuUtilization = r.shared.Host.GetResourceSignals().CPUUtilization
	}
	envelope.Recovering = r.recovery.isActive()
	envelope.Quiesce = message.GetType() == raftpb.MsgHeartbeat && r.quiescent.Load()
	// A full queue is not reported to Raft, which would reopen the follower's window
	// and keep the queue full of copies. The follower rejects the gap instead.
	g.send(ids.ReplicaID(message.GetTo()), &peerpb.ReplicaMessage{Raft: envelope})
}

// send addresses message, which may be lost.
func (g *group) send(to ids.ReplicaID, message *peerpb.ReplicaMessage) {
	message.ShardId, message.FromReplicaId, message.ToReplicaId = uint64(g.replica.shardID), uint64(g.replica.id), uint64(to)
	if node := g.findNode(to); node != 0 {
		g.replica.shared.Host.Send(node, message)
	}
}

// propose appends an entry as leader, and returns its index. Raft copies data.
func (g *group) propose(data []byte, change *raftpb.ConfChangeV2) (ids.Index, error) {
	var err error
	if change == nil {
		err = g.raft.Propose(data)
	} else {
		change.Context = data
		err = g.raft.ProposeConfChange(change)
	}
	if err != nil {
		return 0, fmt.Errorf("propose entry %d: %w", g.lastIndex+1, err)
	}
	g.lastIndex++
	g.replica.shared.Counters.Proposals.Add(1)
	return g.lastIndex, nil
}
