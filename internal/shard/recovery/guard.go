// Package recovery guards a replica whose disk may have forgotten votes and
// acknowledgements: after a reboot, or when a snapshot created it.
//
// Another voter has recorded each vote or append that the replica acknowledged. So it first
// takes no part in Raft, and learns the highest term and last entry from every
// other voter, or from a majority whose leader commits a new entry without it. It then
// follows the leader, but votes as if its log ended at that entry, and never in
// that term. Recovery ends when its log has reached the entry.
//
// A silent candidate may hold a forgotten vote. Its log lacks the new entry,
// so the quorum that has the entry keeps it from winning, whatever the
// configuration. A quorum that only confirmed the leader would not.
//
// The package sends and stores nothing. See journal/old-disks.md.
package recovery

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

// Guard holds one replica's recoveries. It is not safe for concurrent use.
type Guard struct {
	Self ids.ReplicaID
	Node ids.NodeID
	// VoteFloorTerm is the last term in which the replica may have forgotten a vote.
	VoteFloorTerm ids.Term

	// reason is empty unless a recovery runs.
	reason  string
	nonce   uint64
	replies map[ids.ReplicaID]*peerpb.RecoveryReply
	// confirmedLeader has committed an entry since the first query.
	confirmedLeader ids.ReplicaID
	// descriptors holds the replies of nodes to a sole voter.
	descriptors map[ids.NodeID]*pb.Shard
	// shard is the newest descriptor seen; the replica's own may be old too.
	shard *pb.Shard
	floor *ids.EntryID // nil until enough voters have replied
}

// View is what the replica knows by itself.
type View struct {
	Shard *pb.Shard
	Term  ids.Term
	// ListOtherNodes returns the nodes of which there is any sign, and the
	// join addresses that have not answered. Only a sole voter needs it.
	ListOtherNodes func() (nodes []ids.NodeID, silentAddresses []string)
	// IsAwaitingContact means that a node of which there is no sign may be about to reach this one.
	IsAwaitingContact bool
}

// Begin starts a recovery, to which only replies with nonce belong. Evaluate must follow.
func (g *Guard) Begin(nonce uint64, shard *pb.Shard) {
	g.nonce, g.shard, g.floor, g.confirmedLeader = nonce, shard, nil, 0
	g.replies, g.descriptors = map[ids.ReplicaID]*peerpb.RecoveryReply{}, map[ids.NodeID]*pb.Shard{}
}

// IsActive reports whether a recovery runs.
func (g *Guard) IsActive() bool { return g.reason != "" }

// GetReason says what the recovery waits for, or returns "".
func (g *Guard) GetReason() string { return g.reason }

// GetShard returns the descriptor whose members must reply.
func (g *Guard) GetShard() *pb.Shard { return g.shard }

// HasFloor reports whether enough voters have replied.
func (g *Guard) HasFloor() bool { return g.floor != nil }

// NewQuery returns the query for another replica.
func (g *Guard) NewQuery() *peerpb.RecoveryQuery {
	return &peerpb.RecoveryQuery{Nonce: g.nonce, HasFloor: g.floor != nil || g.hasConfirmedLeader()}
}

func (g *Guard) hasConfirmedLeader() bool { return g.shard.FindReplica(g.confirmedLeader).IsVoter() }

// AddReply reports whether reply belongs to the running recovery. Evaluate must then follow.
func (g *Guard) AddReply(sender ids.ReplicaID, reply *peerpb.RecoveryReply) bool {
	if !g.IsActive() || reply.Nonce != g.nonce {
		return false
	}
	g.replies[sender] = reply
	if reply.ConfirmedLeader {
		g.confirmedLeader = sender
	}
	g.adoptDescriptor(reply.Shard)
	return true
}

func (g *Guard) adoptDescriptor(shard *pb.Shard) {
	if shard.GetId() == g.shard.Id && shard.Generation > g.shard.Generation {
		g.shard = shard
	}
}

// Evaluate sets the floor if the replies suffice. Unless minTerm is zero, Raft
// must reach it before it sees another message.
func (g *Guard) Evaluate(view View) (minTerm ids.Term) {
	g.adoptDescriptor(view.Shard)
	obstacle := g.findObstacle(view)
	if obstacle == "" {
		return g.setFloor(view.Term)
	}
	if g.floor == nil {
		g.reason = fmt.Sprintf("the disk of node %d may be out of date, and %s", g.Node, obstacle)
	}
	return 0
}

// findObstacle returns why the replies do not suffice for setFloor, or "".
func (g *Guard) findObstacle(view View) string {
	// A voter that has replied knows the disk's epoch, and refuses older copies.
	// A majority must, or such a copy could form one with those that do not.
	hasReplied := func(member *pb.Replica) bool { return g.replies[member.ReplicaID()] != nil }
	if g.floor == nil && g.hasConfirmedLeader() && raftgroup.HasQuorum(g.shard, hasReplied) {
		return ""
	}
	// A sole voter's learners may have been promoted in the forgotten past.
	isSoleVoter := IsSoleVoter(g.shard, g.Self)
	var missing []ids.NodeID
	for _, member := range g.shard.Replicas {
		if (member.IsVoter() || isSoleVoter) && member.ReplicaID() != g.Self && !hasReplied(member) {
			missing = append(missing, member.NodeID())
		}
	}
	switch {
	case len(missing) > 0:
		return describeSilence(fmt.Sprint("nodes ", missing))
	case isSoleVoter:
		return g.findSoleVoterObstacle(view)
	}
	return ""
}

func describeSilence(subject string) string {
	return subject + " have not answered; if they are permanently lost, run 'splitkv node confirm-disk'"
}

// ConfirmDisk is Evaluate without the wait for voters that have not answered.
func (g *Guard) ConfirmDisk(term ids.Term, isLive func(ids.ReplicaID) bool) (minTerm ids.Term) {
	// A voter that cannot send its entries must not hold the floor up.
	for id, reply := range g.replies {
		if reply.Damaged || !isLive(id) {
			g.replies[id] = &peerpb.RecoveryReply{Term: reply.Term}
		}
	}
	return g.setFloor(term)
}

// setFloor can only lower a known floor. A voter may have reported entries that
// a crash took before it synced them, and so before it acknowledged them.
func (g *Guard) setFloor(term ids.Term) (minTerm ids.Term) {
	if g.floor == nil {
		g.VoteFloorTerm = max(g.VoteFloorTerm, term)
		for _, reply := range g.replies {
			g.VoteFloorTerm = max(g.VoteFloorTerm, ids.Term(reply.Term))
		}
		minTerm = g.VoteFloorTerm
	}
	var floor, reachable ids.EntryID
	for id, reply := range g.replies {
		if !g.shard.FindReplica(id).IsVoter() {
			continue // it can never lead, so no one might deliver its entries
		}
		last := ids.EntryID{Term: ids.Term(reply.LastTerm), Index: ids.Index(reply.LastIndex)}
		if floor.Less(last) {
			floor = last
		}
		if !reply.Damaged && reachable.Less(last) {
			reachable = last
		}
	}
	if g.floor == nil || floor.Less(*g.floor) {
		g.floor = &floor
	}
	g.reason = fmt.Sprintf("node %d is catching up to index %d before it votes", g.Node, g.floor.Index)
	if reachable.Less(*g.floor) {
		g.reason += ", which only a corrupt replica has reported; if no other node has it, run 'splitkv node confirm-disk'"
	}
	return minTerm
}

// GetReachedFloor returns the floor's index, if a recovery runs and a log that ends at last has reached the floor.
func (g *Guard) GetReachedFloor(last ids.EntryID) (floorIndex ids.Index, isReached bool) {
	if !g.IsActive() || g.floor == nil || last.Less(*g.floor) {
		return 0, false
	}
	return g.floor.Index, true
}

// Finish ends the recovery if a log that ends at last has reached the floor.
// The replica must then store VoteFloorTerm before it votes.
func (g *Guard) Finish(last ids.EntryID) (floorIndex ids.Index, hasEnded bool) {
	if floorIndex, hasEnded = g.GetReachedFloor(last); hasEnded {
		g.reason = ""
	}
	return floorIndex, hasEnded
}

// PermitMessage reports whether Raft may see message, which it may change.
func (g *Guard) PermitMessage(message *raftpb.Message) bool {
	messageType := message.GetType()
	if messageType == raftpb.MsgVote && ids.Term(message.GetTerm()) <= g.VoteFloorTerm {
		return false
	}
	if !g.IsActive() {
		return true
	}
	if g.floor == nil {
		return false
	}
	switch messageType {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !(ids.EntryID{Term: ids.Term(message.GetLogTerm()), Index: ids.Index(message.GetIndex())}).Less(*g.floor)
	case raftpb.MsgTimeoutNow:
		return false
	case raftpb.MsgHeartbeat:
		// The commit index rests on acknowledgements that the disk may have lost.
		message.Commit = nil
	}
	return true
}
