package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/health"
)

const (
	recoveryQueryTicks = 4
	// maxCutoverScanBytes bounds the entries that one call of finishIfCaughtUp reads.
	maxCutoverScanBytes = 1 << 20
)

// recoveryDriver sends the queries of a recovery.Guard, stores its results, and answers those of other replicas.
type recoveryDriver struct {
	replica *Replica
	guard   recovery.Guard
	ticks   int
	// scannedIndex is the index through which this recovery has found no unapplied commit entry of a split.
	scannedIndex ids.Index
}

func (c *recoveryDriver) isActive() bool { return c.guard.IsActive() }

// describeWait returns why the replica cannot vote, or "". A parent that other nodes have retired needs no vote.
func (c *recoveryDriver) describeWait() string {
	if c.replica.reporter.isRetired && c.replica.applied.IsFrozen() {
		return ""
	}
	return c.guard.GetReason()
}

func (c *recoveryDriver) start(record *statepb.Catalog) {
	r := c.replica
	c.guard.Self, c.guard.Node, c.guard.VoteFloorTerm = r.id, r.shared.NodeID, ids.Term(record.VoteFloorTerm)
	if record.Recovering {
		c.scannedIndex = 0
		c.guard.Begin(r.shared.Runtime.Uint64(), r.applied.Shard)
		c.evaluate()
		c.query()
	}
}

// restart begins a recovery of a running replica.
func (c *recoveryDriver) restart() {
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
		r.returnToFollower()
		r.recovery.restart()
		r.processBatch()
		r.discardUncheckedProposals()
	})
	r.queue.Post(done)
}

func (r *Replica) returnToFollower() {
	r.processBatch()
	if raft := r.group.raft; raft.IsCandidate() || raft.IsPreCandidate() || r.group.isLeader() {
		raft.RaiseTerm(raft.GetLatestTerm() + 1)
	}
	r.wake()
}

func (c *recoveryDriver) tick() {
	if c.ticks++; c.isActive() && c.ticks%recoveryQueryTicks == 0 {
		c.evaluate()
		c.query()
	}
}

// query also asks every replica that has sent a message, because all members
// of an old descriptor may have left. It continues after the floor is known:
// it makes a leader probe a match index that may be stale, and without a leader
// it finds out if the floor's only holder has lost it.
func (c *recoveryDriver) query() {
	g := c.replica.group
	for _, member := range c.guard.GetShard().Replicas {
		g.nodes[member.ReplicaID()] = member.NodeID()
	}
	for _, id := range slices.Sorted(maps.Keys(g.nodes)) {
		if id != c.replica.id && (!c.guard.HasFloor() || g.leaderID == 0 || id == g.leaderID) {
			g.send(id, &peerpb.ReplicaMessage{RecoveryQuery: c.guard.NewQuery()})
		}
	}
	for _, node := range c.guard.ListUnansweredNodes(c.getView()) {
		c.replica.shared.Host.SendDescriptorQuery(node, c.guard.NewDescriptorQuery())
	}
}

// answerQuery replies to another replica's query.
func (c *recoveryDriver) answerQuery(sender ids.ReplicaID, query *peerpb.RecoveryQuery) {
	r := c.replica
	reply := func(shard *pb.Shard, confirmed bool) {
		last, failure := r.group.log.LastEntry(), r.GetStoreFailure()
		r.group.send(sender, &peerpb.ReplicaMessage{RecoveryReply: &peerpb.RecoveryReply{
			Nonce: query.Nonce, Term: uint64(r.group.term), LastTerm: uint64(last.Term), LastIndex: uint64(last.Index),
			Shard: shard, ConfirmedLeader: confirmed, Impaired: c.isActive() || failure != nil,
			HasOnlyLatentDamage: !c.isActive() && health.IsLatentDamage(failure),
		}})
	}
	r.wake()
	r.group.processReady()
	// The reply must name the voters that are known to be committed, and the store may never apply their change.
	if shard, err := FindCommittedVoters(r.group.log, r.applied.Shard, r.applied.Entry.Index, r.group.commit); err == nil {
		reply(shard, false)
	}
	if l := r.leader; l != nil {
		// Raft sends nothing to a follower that it believes to be current. Any other
		// rejects its next append, and a probe would only repeat those in flight.
		if l.followers.getProgress(sender).Match == r.group.lastIndex {
			r.group.raft.ProbeLog(sender)
		}
		if !query.HasFloor {
			l.commitNewEntry(func() { reply(r.applied.Shard, true) })
		}
	}
}

// commitNewEntry calls done once an entry that this leader proposes from now on has been applied. It may never call it.
func (l *leader) commitNewEntry(done func()) {
	if !l.replica.applied.IsFrozen() {
		l.submitControl(&statepb.Control{}, nil, func(applied bool) {
			if applied {
				done()
			}
		})
	} else if index, err := l.group.propose(nil, nil); err == nil { // Only empty entries follow a cutover, like that of an election.
		l.replica.runAfterApplied(index, func() {
			if !l.closed {
				done()
			}
		})
	}
}

func (c *recoveryDriver) receive(sender ids.ReplicaID, reply *peerpb.RecoveryReply) {
	if c.guard.AddReply(sender, reply) {
		c.evaluate()
	}
}

// ReceiveDescriptor handles another node's reply to Host.SendDescriptorQuery.
func (r *Replica) ReceiveDescriptor(from ids.NodeID, reply *peerpb.DescriptorExchange) {
	r.post(func() {
		if r.recovery.guard.AddDescriptor(from, reply) {
			r.recovery.evaluate()
		}
	})
}

func (c *recoveryDriver) getView() recovery.View {
	r := c.replica
	return recovery.View{
		Shard: r.applied.Shard, Term: r.group.term, ListOtherNodes: r.shared.Host.ListOtherNodes,
		IsAwaitingContact: r.shared.Host.IsAwaitingContact(),
	}
}

func (c *recoveryDriver) evaluate() {
	c.raiseTerm(c.guard.Evaluate(c.getView()))
}

func (c *recoveryDriver) raiseTerm(minTerm ids.Term) {
	if minTerm != 0 {
		c.replica.group.raft.RaiseTerm(minTerm)
	}
}

// finishIfCaughtUp ends recovery once the log has reached the floor. The record that
// says so follows those entries in the node's log, and precedes any vote.
func (c *recoveryDriver) finishIfCaughtUp() {
	r := c.replica
	if !c.isActive() {
		return
	}
	last := r.group.log.LastEntry()
	floorIndex, isReached := c.guard.GetReachedFloor(last)
	if !isReached {
		return
	}
	// The log now holds any cutover that preceded the recovery. Without one, the disk has forgotten no descendant.
	recoveredIndex := max(floorIndex, ids.Index(r.shared.Catalog.Get(r.shardID).RecoveredThroughIndex))
	through, mayHoldCutover := min(recoveredIndex, last.Index), false
	if c.scannedIndex = max(c.scannedIndex, r.applied.Entry.Index); c.scannedIndex < through {
		entries, err := r.group.log.Entries(uint64(c.scannedIndex)+1, uint64(through)+1, maxCutoverScanBytes)
		mayHoldCutover = err != nil || slices.ContainsFunc(entries, mayBeCommitEntry)
		if c.scannedIndex += ids.Index(len(entries)); c.scannedIndex < through && !mayHoldCutover {
			r.post(func() {}) // The next batch continues.
			return
		}
	}
	c.guard.Finish(last)
	r.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.Edit(r.shardID, func(record *statepb.Catalog) {
			record.Recovering = false
			record.VoteFloorTerm = uint64(c.guard.VoteFloorTerm)
			record.RecoveredThroughIndex = uint64(through) // Later entries of the floor never committed.
			if !mayHoldCutover {
				record.MissedCutoverEpoch = batch.GetIdentity().DiskEpoch
			}
		})
	})
}

// permitMessage reports whether Raft may see message, which it may change.
func (c *recoveryDriver) permitMessage(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgHeartbeat && !c.isActive() && c.isAheadOfLog(message) {
		c.replica.logger.Warn("leader has an acknowledgement that the local log lacks; recovering", "commit", message.GetCommit())
		c.restart()
	}
	// Raft takes a heartbeat's commit index unchecked, and another copy of the disk may have
	// acknowledged it. Only a log that ends in the leader's term is known to match the leader's.
	if message.GetType() == raftpb.MsgHeartbeat && c.replica.group.log.LastEntry().Term != ids.Term(message.GetTerm()) {
		message.Commit = nil
	}
	return c.guard.PermitMessage(message)
}

func (c *recoveryDriver) isAheadOfLog(heartbeat *raftpb.Message) bool {
	g := c.replica.group
	return ids.Term(heartbeat.GetTerm()) >= g.term && ids.Index(heartbeat.GetCommit()) > g.lastIndex
}

// ConfirmDisk ends the replica's wait for voters that have not answered.
func (r *Replica) ConfirmDisk() {
	r.post(func() {
		if c := &r.recovery; c.isActive() {
			r.logger.Warn("operator confirmed the disk")
			c.raiseTerm(c.guard.ConfirmDisk(r.group.term, func(id ids.ReplicaID) bool { return r.shared.Peers.IsLive(r.group.findNode(id)) }))
		}
	})
}
