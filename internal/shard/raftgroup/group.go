// Package raftgroup is one member's consensus state: a raft.RawNode, every Raft
// message that the member constructs itself, and the counting of quorums.
//
// A Group writes to no disk, sends nothing and reads no clock. Its owner gives
// it messages and proposals, and carries out the Output that follows from them.
package raftgroup

import (
	"encoding/binary"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	// MaxMessageBytes bounds the entries of one append, unless it has only one.
	MaxMessageBytes = 1 << 20
	// maxInflightBytes covers 200 MB/s at a round trip of 60 ms.
	maxInflightBytes    = 12 << 20
	maxInflightMessages = 512
	// MaxApplyingBytes bounds the committed entries that await NotifyApplied.
	MaxApplyingBytes = 16 << 20

	// transferTicks is the number of calls of TickTransfer after which a transfer fails.
	transferTicks = 20
)

// Log reads the member's log, which includes every Append of an earlier Output, durable or not.
type Log interface {
	HardState() raftlog.HardState
	LastEntry() ids.EntryID
	// The other methods are those of raft.Storage.
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
}

// Applied identifies a state of the member's state machine.
type Applied struct {
	Entry ids.EntryID
	Shard *pb.Shard
}

// Options configures a Group.
type Options struct {
	ID      ids.ReplicaID
	Log     Log
	Applied Applied
	Logger  *slog.Logger
	// IsAppointed makes the member lead the term of its log without an election; see appointment.go.
	IsAppointed bool
}

// Status is the member's view of consensus.
type Status struct {
	Term   ids.Term
	Commit ids.Index
	// LeaderID is zero if no leader is known.
	LeaderID ids.ReplicaID
}

// Output is the work that a Group asks for. Its owner does it in the order of the
// fields. A cutover relies on that: the commit index that covers it precedes the
// children's records in the log. The slices are valid until the next TakeOutput.
type Output struct {
	Status
	// Messages go to other members, and may be lost.
	Messages []*raftpb.Message
	// SnapshotTargets need a snapshot. ReportSnapshot must follow for each.
	SnapshotTargets []ids.ReplicaID
	Append          Append
	Committed       Committed
	Reads           []ConfirmedRead
}

// Append is one write to the log. It is empty if it has no HardState and needs no sync.
type Append struct {
	Entries   []*raftpb.Entry
	HardState *raftlog.HardState
	// HasSnapshot means that the log restarts at the snapshot given to OfferSnapshot.
	HasSnapshot bool
	// NeedsSync asks for a call of NotifySynced once the write is durable.
	NeedsSync bool
}

// ConfirmedRead says that the state at Index is recent enough for the read with the given ID.
type ConfirmedRead struct {
	ID    uint64
	Index ids.Index
}

// Group is not safe for concurrent use.
type Group struct {
	id      ids.ReplicaID
	raft    *raft.RawNode
	storage storage
	votes   jointVotes
	retry   candidateRetry

	// output is the last one returned.
	output Output
	// outbox holds the messages of the next Output that do not come from Raft's Ready.
	outbox []*raftpb.Message
	// unsynced holds, oldest first, the responses that wait for each log write.
	unsynced [][]*raftpb.Message
}

// New returns a follower, or an appointed leader.
func New(options Options) *Group {
	initial := options.Log.HardState()
	// A commit index is not synced by itself, so the store may be ahead of it.
	initial.Commit = max(initial.Commit, options.Applied.Entry.Index)
	g := &Group{id: options.ID, storage: storage{options.Log, initial, options.Applied}}
	g.storage.initial.Commit = g.storage.inferCommit(initial.Commit)
	g.output.Status = Status{Term: initial.Term, Commit: g.storage.initial.Commit}
	if options.IsAppointed {
		g.storage.initial.Term-- // acceptAppointment raises it again
	}
	// NewRawNode never returns an error; it panics on an invalid Config.
	g.raft, _ = raft.NewRawNode(&raft.Config{
		ID:                        uint64(options.ID),
		ElectionTick:              transferTicks,
		HeartbeatTick:             transferTicks - 1,
		Storage:                   &g.storage,
		Applied:                   uint64(options.Applied.Entry.Index),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             MaxMessageBytes,
		MaxCommittedSizePerReady:  MaxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{options.Logger},
	})
	if options.IsAppointed {
		g.acceptAppointment()
	}
	return g
}

// GetStatus returns the Status of the last Output.
func (g *Group) GetStatus() Status { return g.output.Status }

// GetLatestTerm is the term of GetStatus, or a later one that the next Output will report.
func (g *Group) GetLatestTerm() ids.Term { return ids.Term(g.raft.BasicStatus().GetTerm()) }

// Step handles a message from another member.
func (g *Group) Step(message *raftpb.Message) {
	if g.permitVote(message) {
		g.step(message)
	}
	g.countRetryGrant(message)
}

// step ignores Raft's errors: each means that a message was dropped, which the protocol tolerates.
func (g *Group) step(message *raftpb.Message) { _ = g.raft.Step(message) }

// stepLocal steps a message that comes from no member.
func (g *Group) stepLocal(messageType raftpb.MessageType, term ids.Term) {
	g.step(&raftpb.Message{Type: &messageType, From: new(raft.LocalApplyThread), Term: new(uint64(term))})
}

// stepResponse steps a response, in the term of the last Output, that the member from did not send.
func (g *Group) stepResponse(messageType raftpb.MessageType, from ids.ReplicaID, index ids.Index) {
	g.step(&raftpb.Message{Type: &messageType, From: new(uint64(from)), Term: new(uint64(g.output.Term)), Index: new(uint64(index))})
}

// HasOutput reports whether TakeOutput would return any work. It invalidates
// the last Output, whose entries an idle group would otherwise keep in memory.
func (g *Group) HasOutput() bool {
	clear(g.output.Messages)
	g.output.Messages, g.output.Append, g.output.Committed = g.output.Messages[:0], Append{}, Committed{}
	return len(g.outbox) > 0 || g.raft.HasReady()
}

// TakeOutput returns the work that has gathered since the last call.
func (g *Group) TakeOutput() *Output {
	output := &g.output
	clear(output.Messages)
	*output, g.outbox = Output{Status: output.Status, Messages: g.outbox, Reads: output.Reads[:0]}, output.Messages[:0]
	if !g.raft.HasReady() {
		return output
	}
	ready := g.raft.Ready()
	if ready.SoftState != nil {
		output.LeaderID = ids.ReplicaID(ready.Lead)
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		output.Term, output.Commit = ids.Term(ready.GetTerm()), ids.Index(ready.GetCommit())
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgVote:
			// Raft delays only the candidate's own vote, and the others can be a quorum without it. After a
			// crash it could then lead the term again, or count votes that were granted to a longer log.
			voteRequests = append(voteRequests, message)
		case raftpb.MsgStorageAppend: // It follows the Ready's other messages, and holds their term.
			message.Responses = append(message.Responses, voteRequests...)
			output.Append = g.describeAppend(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			output.Committed = newCommitted(message)
		case raftpb.MsgSnap:
			output.SnapshotTargets = append(output.SnapshotTargets, ids.ReplicaID(message.GetTo()))
		default:
			output.Messages = append(output.Messages, message)
		}
	}
	for _, state := range ready.ReadStates {
		output.Reads = append(output.Reads, ConfirmedRead{binary.LittleEndian.Uint64(state.RequestCtx), ids.Index(state.Index)})
	}
	return output
}

// describeAppend holds the responses of a MsgStorageAppend back until it and
// every earlier write are durable. A new commit index alone needs no sync.
func (g *Group) describeAppend(message *raftpb.Message, mustSync bool) Append {
	write := Append{Entries: message.Entries, HasSnapshot: message.Snapshot != nil, NeedsSync: mustSync || message.Snapshot != nil}
	if message.Term != nil {
		write.HardState = &raftlog.HardState{
			Term: ids.Term(message.GetTerm()), Vote: ids.ReplicaID(message.GetVote()), Commit: ids.Index(message.GetCommit()),
		}
	}
	switch last := len(g.unsynced) - 1; {
	case write.NeedsSync:
		g.unsynced = append(g.unsynced, message.Responses)
	case last >= 0:
		g.unsynced[last] = append(g.unsynced[last], message.Responses...)
	default:
		g.deliver(message.Responses)
	}
	return write
}

// NotifySynced reports that the oldest unreported Append with NeedsSync is durable.
func (g *Group) NotifySynced() {
	responses := g.unsynced[0]
	g.unsynced = g.unsynced[1:]
	g.deliver(responses)
}

func (g *Group) deliver(responses []*raftpb.Message) {
	for _, response := range responses {
		if ids.ReplicaID(response.GetTo()) == g.id {
			g.step(response)
		} else {
			g.outbox = append(g.outbox, response)
		}
	}
}

// SetApplied reports the state machine's state, and the configuration changes that took effect since the last call.
func (g *Group) SetApplied(applied Applied, changes []*raftpb.ConfChangeV2) {
	for _, change := range changes {
		g.raft.ApplyConfChange(change)
	}
	g.storage.applied = applied
}

// NotifyApplied reports that the entries of committed were applied, or that a snapshot overtook them.
func (g *Group) NotifyApplied(committed Committed) { g.deliver(committed.restoreResponses()) }

// OfferSnapshot steps offer, a MsgSnap, for a snapshot that has been received.
// If Raft takes it, the next Output's Append has HasSnapshot.
func (g *Group) OfferSnapshot(offer *raftpb.Message, snapshot Applied) {
	offer.Snapshot = snapshot.describeSnapshot()
	g.step(offer)
}
