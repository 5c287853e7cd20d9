package replica

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const recoveryQueryTicks = 4

// recovery guards a replica whose disk may have forgotten votes and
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
type recovery struct {
	replica *Replica
	// reason is empty once recovery has ended.
	reason string

	nonce   uint64
	replies map[ids.ReplicaID]*peerpb.RecoveryReply
	// confirmedLeader has committed an entry since the first query.
	confirmedLeader ids.ReplicaID
	// descriptors holds the replies of nodes to a sole voter.
	descriptors map[ids.NodeID]*pb.Shard
	// shard is the newest descriptor seen; the replica's own may be old too.
	shard *pb.Shard
	ticks int

	floor         *ids.EntryID // nil until enough voters have replied
	voteFloorTerm ids.Term
}

func (c *recovery) isActive() bool { return c.reason != "" }

// describeWait returns why the replica cannot vote, or "". A parent that other nodes have retired needs no vote.
func (c *recovery) describeWait() string {
	if c.replica.reporter.isRetired && c.replica.applied.isFrozen() {
		return ""
	}
	return c.reason
}

func (c *recovery) start(record *statepb.Catalog) {
	c.voteFloorTerm = ids.Term(record.VoteFloorTerm)
	if record.Recovering {
		c.nonce, c.shard, c.floor = c.replica.shared.Runtime.Uint64(), c.replica.applied.Shard, nil
		c.replies, c.confirmedLeader = make(map[ids.ReplicaID]*peerpb.RecoveryReply), 0
		c.descriptors = make(map[ids.NodeID]*pb.Shard)
		c.evaluate()
		c.query()
	}
}

// restart begins a recovery of a running replica.
func (c *recovery) restart() {
	r := c.replica
	r.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.Edit(r.shardID, func(record *statepb.Catalog) { record.Recovering = true })
	})
	c.start(r.shared.Catalog.Get(r.shardID))
}

// RestartRecovery ends the replica's leadership or candidacy, and makes it
// recover. done follows every message that its Raft queue had been given to send.
func (r *Replica) RestartRecovery(done func()) {
	r.post(func() {
		r.advance()
		if raft := r.group.raft; raft.IsCandidate() || raft.IsPreCandidate() || r.group.isLeader() {
			raft.RaiseTerm(raft.GetLatestTerm() + 1)
		}
		r.wake()
		r.recovery.restart()
		r.advance()
	})
	r.queue.Post(done)
}

func (c *recovery) tick() {
	if c.ticks++; c.isActive() && c.ticks%recoveryQueryTicks == 0 {
		c.evaluate()
		c.query()
	}
}

// query also asks every replica that has sent a message, because all members
// of an old descriptor may have left. It continues after the floor is known:
// it makes a leader probe a match index that may be stale, and without a leader
// it finds out if the floor's only holder has lost it.
func (c *recovery) query() {
	g, hasFloor := c.replica.group, c.floor != nil || c.hasConfirmedLeader()
	for _, member := range c.shard.Replicas {
		g.nodes[member.ReplicaID()] = member.NodeID()
	}
	for _, id := range slices.Sorted(maps.Keys(g.nodes)) {
		if id != c.replica.id && (c.floor == nil || g.leaderID == 0 || id == g.leaderID) {
			g.send(id, &peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: c.nonce, HasFloor: hasFloor}})
		}
	}
	if c.floor == nil && IsSoleVoter(c.shard, c.replica.id) {
		c.queryDescriptors()
	}
}

func (c *recovery) hasConfirmedLeader() bool { return c.shard.FindReplica(c.confirmedLeader).IsVoter() }

// answer replies to another replica's query.
func (c *recovery) answer(sender ids.ReplicaID, query *peerpb.RecoveryQuery) {
	r := c.replica
	reply := func(confirmed bool) {
		last := r.group.log.LastEntry()
		r.group.send(sender, &peerpb.ReplicaMessage{RecoveryReply: &peerpb.RecoveryReply{
			Nonce: query.Nonce, Term: uint64(r.group.term), LastTerm: uint64(last.Term), LastIndex: uint64(last.Index),
			Shard: r.applied.Shard, ConfirmedLeader: confirmed,
		}})
	}
	r.wake()
	r.group.processReady()
	// The descriptor must include every membership change known to be committed.
	r.runAfterApplied(r.group.commit, func() { reply(false) })
	if l := r.leader; l != nil {
		// Raft sends nothing to a follower that it believes to be current. Any other
		// rejects its next append, and a probe would only repeat those in flight.
		if l.followers.getProgress(sender).Match == r.group.lastIndex {
			r.group.raft.ProbeLog(sender)
		}
		if !query.HasFloor && !r.applied.isFrozen() {
			l.submitControl(&statepb.Control{}, nil, func(applied bool) {
				if applied {
					reply(true)
				}
			})
		}
	}
}

func (c *recovery) receive(sender ids.ReplicaID, reply *peerpb.RecoveryReply) {
	if !c.isActive() || reply.Nonce != c.nonce {
		return
	}
	c.replies[sender] = reply
	if reply.ConfirmedLeader {
		c.confirmedLeader = sender
	}
	c.adoptDescriptor(reply.Shard)
	c.evaluate()
}

func (c *recovery) adoptDescriptor(shard *pb.Shard) {
	if shard.GetId() == c.shard.Id && shard.Generation > c.shard.Generation {
		c.shard = shard
	}
}

func (c *recovery) evaluate() {
	c.adoptDescriptor(c.replica.applied.Shard)
	if obstacle := c.findObstacle(); obstacle == "" {
		c.setFloor()
	} else if c.floor == nil {
		c.reason = fmt.Sprintf("the disk of node %d may be out of date, and %s", c.replica.shared.NodeID, obstacle)
	}
}

// findObstacle returns why the replies do not suffice for setFloor, or "".
func (c *recovery) findObstacle() string {
	// A voter that has replied knows the disk's epoch, and refuses older copies.
	// A majority must, or such a copy could form one with those that do not.
	hasReplied := func(member *pb.Replica) bool { return c.replies[member.ReplicaID()] != nil }
	if c.floor == nil && c.hasConfirmedLeader() && raftgroup.HasQuorum(c.shard, hasReplied) {
		return ""
	}
	// A sole voter's learners may have been promoted in the forgotten past.
	isSoleVoter := IsSoleVoter(c.shard, c.replica.id)
	var missing []ids.NodeID
	for _, member := range c.shard.Replicas {
		if (member.IsVoter() || isSoleVoter) && member.ReplicaID() != c.replica.id && !hasReplied(member) {
			missing = append(missing, member.NodeID())
		}
	}
	switch {
	case len(missing) > 0:
		return describeSilence(fmt.Sprint("nodes ", missing))
	case isSoleVoter:
		return c.findSoleVoterObstacle()
	}
	return ""
}

func describeSilence(subject string) string {
	return subject + " have not answered; if they are permanently lost, run 'splitkv node confirm-disk'"
}

// setFloor can only lower a known floor. A voter may have reported entries that
// a crash took before it synced them, and so before it acknowledged them.
func (c *recovery) setFloor() {
	if c.floor == nil {
		c.voteFloorTerm = max(c.voteFloorTerm, c.replica.group.term)
		for _, reply := range c.replies {
			c.voteFloorTerm = max(c.voteFloorTerm, ids.Term(reply.Term))
		}
		c.replica.group.raft.RaiseTerm(c.voteFloorTerm)
	}
	var floor, reachable ids.EntryID
	for id, reply := range c.replies {
		if !c.shard.FindReplica(id).IsVoter() {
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
	if c.floor == nil || floor.Less(*c.floor) {
		c.floor = &floor
	}
	c.reason = fmt.Sprintf("node %d is catching up to index %d before it votes", c.replica.shared.NodeID, c.floor.Index)
	if reachable.Less(*c.floor) {
		c.reason += ", which only a corrupt replica has reported; if no other node has it, run 'splitkv node confirm-disk'"
	}
}

// advance ends recovery once the log has reached the floor. The record that
// says so follows those entries in the node's log, and precedes any vote.
func (c *recovery) advance() {
	r := c.replica
	if !c.isActive() || c.floor == nil || r.group.log.LastEntry().Less(*c.floor) {
		return
	}
	c.reason = ""
	r.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.Edit(r.shardID, func(record *statepb.Catalog) {
			record.Recovering = false
			record.VoteFloorTerm = uint64(c.voteFloorTerm)
			record.RecoveredThroughIndex = max(record.RecoveredThroughIndex, uint64(c.floor.Index))
		})
	})
}

// permit reports whether Raft may see message, which it may change.
func (c *recovery) permit(message *raftpb.Message) bool {
	r := c.replica
	messageType := message.GetType()
	if messageType == raftpb.MsgVote && ids.Term(message.GetTerm()) <= c.voteFloorTerm {
		return false
	}
	if messageType == raftpb.MsgHeartbeat && !c.isActive() && c.isAheadOfLog(message) {
		r.logger.Warn("leader has an acknowledgement that the local log lacks; recovering", "commit", message.GetCommit())
		c.restart()
	}
	if !c.isActive() {
		return true
	}
	if c.floor == nil {
		return false
	}
	switch messageType {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !(ids.EntryID{Term: ids.Term(message.GetLogTerm()), Index: ids.Index(message.GetIndex())}).Less(*c.floor)
	case raftpb.MsgTimeoutNow:
		return false
	case raftpb.MsgHeartbeat:
		// The commit index rests on acknowledgements that the disk may have lost.
		message.Commit = nil
	}
	return true
}

func (c *recovery) isAheadOfLog(heartbeat *raftpb.Message) bool {
	g := c.replica.group
	return ids.Term(heartbeat.GetTerm()) >= g.term && ids.Index(heartbeat.GetCommit()) > g.lastIndex
}

// ConfirmDisk ends the replica's wait for voters that have not answered.
func (r *Replica) ConfirmDisk() {
	r.post(func() {
		if c := &r.recovery; c.isActive() {
			r.logger.Warn("operator confirmed the disk")
			// A voter that cannot send its entries must not hold the floor up.
			for id, reply := range c.replies {
				if reply.Damaged || !r.shared.Peers.IsLive(r.group.findNode(id)) {
					c.replies[id] = &peerpb.RecoveryReply{Term: reply.Term}
				}
			}
			c.setFloor()
		}
	})
}
