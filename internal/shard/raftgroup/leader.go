package raftgroup

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Progress is what a leader knows of a member's log.
type Progress struct {
	// The member holds the log through Match, and Next is the next entry to send.
	Match, Next ids.Index
	// IsProbing means that the leader is looking for the end of the member's log.
	IsProbing bool
}

// GetProgress returns the zero value for an unknown member.
func (g *Group) GetProgress(id ids.ReplicaID) (progress Progress) {
	g.raft.WithProgress(func(other uint64, _ raft.ProgressType, p tracker.Progress) {
		if ids.ReplicaID(other) == id {
			progress = Progress{ids.Index(p.Match), ids.Index(p.Next), p.State == tracker.StateProbe}
		}
	})
	return progress
}

// Propose appends an entry, which is a configuration change unless change is nil. Raft copies data.
func (g *Group) Propose(data []byte, change *raftpb.ConfChangeV2) error {
	if change == nil {
		return g.raft.Propose(data)
	}
	change.Context = data
	return g.raft.ProposeConfChange(change)
}

// RequestRead asks a majority to confirm the leader. A ConfirmedRead with the same id may follow.
func (g *Group) RequestRead(id uint64) { g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, id)) }

// TickTransfer advances the timeout of a transfer. Raft is not ticked otherwise:
// the owner decides on heartbeats, elections and stepping down.
func (g *Group) TickTransfer() {
	if g.IsTransferring() {
		g.raft.Tick()
	}
}

// SendHeartbeats sends a heartbeat to every member.
func (g *Group) SendHeartbeats() { g.stepLocal(raftpb.MsgBeat, 0) }

// StepDown makes a leader that is not the only voter a follower in its own term.
func (g *Group) StepDown() {
	g.stepLocal(raftpb.MsgCheckQuorum, 0) // forgets who answered before
	g.stepLocal(raftpb.MsgCheckQuorum, 0)
}

// TransferLeader makes target campaign once it holds the whole log. Proposals fail meanwhile.
func (g *Group) TransferLeader(target ids.ReplicaID) { g.raft.TransferLeader(uint64(target)) }

// IsTransferring reports whether a call of TransferLeader has neither succeeded nor timed out.
func (g *Group) IsTransferring() bool { return g.raft.BasicStatus().LeadTransferee != 0 }

// ProbeLog makes the leader check where the member's log ends.
func (g *Group) ProbeLog(id ids.ReplicaID) { g.raft.ReportUnreachable(uint64(id)) }

// ResumeAppends repeats the member's last heartbeat response, to which Raft answers with an append.
func (g *Group) ResumeAppends(id ids.ReplicaID) { g.stepResponse(raftpb.MsgHeartbeatResp, id, 0) }

// ReportSnapshot ends a transfer to the member. index is that of the snapshot
// which the member installed, or zero after a failure.
func (g *Group) ReportSnapshot(id ids.ReplicaID, index ids.Index) {
	if index == 0 {
		g.raft.ReportSnapshot(uint64(id), raft.SnapshotFailure)
		return
	}
	g.raft.ReportSnapshot(uint64(id), raft.SnapshotFinish)
	// Raft did not ask for the snapshot of a missing replica, and would otherwise send another.
	g.stepResponse(raftpb.MsgAppResp, id, index)
}
