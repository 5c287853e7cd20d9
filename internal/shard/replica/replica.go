// Package replica runs one node's member of one shard's Raft group.
//
// A replica has two task queues. The Raft queue owns consensus, timers and,
// during a term of its own, the leader's pipelines; it never waits for a
// write to disk. The apply queue owns the state machine. They share nothing
// mutable: committed entries go one way, and an Applied value comes back.
//
//	Submit -> admission -> fetch (parallel) -> evaluate -> propose -> commit -> respond
//	                                                                     \-> apply
package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// Replica is safe for concurrent use. Its exported methods only post tasks or
// read atomic values.
type Replica struct {
	shared  *Shared
	logger  *slog.Logger
	shardID ids.ShardID
	id      ids.ReplicaID
	// cutoverEntry is set if a cutover, not a restart or a snapshot, started the replica.
	cutoverEntry ids.EntryID
	queue        *env.Queue
	applier      *applier

	view      atomic.Pointer[View]
	status    atomic.Pointer[pb.ShardStatus] // nil unless leading
	store     atomic.Pointer[storage.Store]
	quiescent atomic.Bool
	isLogHeld atomic.Bool
	// followerBackoffEnd is the monotonic time until which a follower leaves all reads to the leader.
	followerBackoffEnd atomic.Int64
	latencyMeter       latency.ShardMeter
	// unservedTicks counts the calls of Tick since the Raft queue last ran one.
	unservedTicks atomic.Int32
	// watchTicks is how much longer a quiescent follower watches its leader's node.
	watchTicks  atomic.Int32
	flowSignals flowSignals

	// The Raft queue owns the rest.
	applied        appliedReport
	waiters        []appliedWaiter
	group          *group
	deposal        leadership.Deposal
	election       electionDriver
	expiredRows    expiredRows
	sweepSchedule  sweepSchedule
	recovery       recoveryDriver
	reporter       splitReporter
	seeder         seeder
	logHolds       logHolds
	learnerAppends learnerAppends
	watches        watchQueries
	followerReads  *followerReads // nil until the first
	leader         *leader        // nil unless leading
	closed         bool
}

// appliedWaiter runs once the replica has applied index.
type appliedWaiter struct {
	index ids.Index
	run   func()
}

// Options describes the replica to start.
type Options struct {
	Store *storage.Store
	// State is the state of Store.
	State *statemachine.State
	// FirstLeader, for a new group, is the member that leads or campaigns at once.
	FirstLeader ids.ReplicaID
	// IsAppointed lets FirstLeader lead without an election; see appointment.go.
	IsAppointed bool
	// Parent, for a child with a FirstLeader, is the replica whose cutover starts it.
	Parent *Replica
}

// Start runs a replica whose catalog record and log exist.
func Start(shared *Shared, options Options) *Replica {
	shardID := options.State.Shard.ShardID()
	record := shared.Catalog.Get(shardID)
	r := &Replica{
		shared:  shared,
		logger:  shared.Logger.With("shard", shardID),
		shardID: shardID,
		id:      ids.ReplicaID(record.ReplicaId),
		applied: appliedReport{Applied: options.State.Applied, store: options.Store},
	}
	if options.FirstLeader != 0 && r.applied.Split != nil {
		r.cutoverEntry = r.applied.Entry
	}
	r.queue, r.watches.replica = env.NewBatchQueue(shared.Cork.GetRuntime(), r.processBatch), r
	view := &View{Shard: r.applied.Shard, Split: r.applied.Split}
	if record.Recovering {
		view.RecoveryReason = fmt.Sprintf("the disk of node %d may be out of date", shared.NodeID)
	}
	r.view.Store(view)
	r.store.Store(options.Store)
	shared.Peers.Replace(nil, r.applied.Shard)
	r.election.replica, r.recovery.replica, r.reporter.replica, r.seeder.replica = r, r, r, r
	isAppointed := options.IsAppointed && options.FirstLeader == r.id && !record.Recovering
	r.group = newGroup(r, isAppointed)
	r.applier, r.logHolds = newApplier(r), newLogHolds(r)
	r.queue.Post(func() {
		r.applier.install(options.Store, options.State, func() {})
		r.recovery.start(record)
		r.election.start(options.FirstLeader, isAppointed, options.Parent)
	})
	return r
}

// ShardID returns the ID of the replica's shard.
func (r *Replica) ShardID() ids.ShardID { return r.shardID }

// ID returns the replica's ID within its shard.
func (r *Replica) ID() ids.ReplicaID { return r.id }

// View returns the replica's current View.
func (r *Replica) View() *View { return r.view.Load() }

// LeaderStatus returns the shard's recent status, or nil unless the replica leads.
func (r *Replica) LeaderStatus() *pb.ShardStatus { return r.status.Load() }

// GetStoragePressure returns the Pressure of the replica's store.
func (r *Replica) GetStoragePressure() float64 { return r.store.Load().Pressure() }

// post runs task on the Raft queue, unless the replica has closed.
func (r *Replica) post(task func()) {
	r.queue.Post(func() {
		if !r.closed {
			task()
		}
	})
}

// postToLeader runs lead if the replica leads the shard and has not frozen, else decline.
func (r *Replica) postToLeader(lead func(*leader), decline func()) {
	if r.quiescent.Load() && r.View().IsLeader {
		r.quiescent.Store(false) // so that Tick notices if the queue is stuck
	}
	r.queue.Post(func() {
		if r.closed || r.leader == nil || r.applied.IsFrozen() {
			decline()
			return
		}
		r.wake()
		lead(r.leader)
	})
}

// Submit takes ownership of calls.
func (r *Replica) Submit(calls []Call) {
	submitted := newSubmittedCalls(calls, r.shared.Runtime.Elapsed())
	r.postToLeader(func(l *leader) { l.admit(submitted) }, func() { reroute(calls) })
}

// Receive handles a message from another replica of the shard.
func (r *Replica) Receive(from ids.NodeID, message *peerpb.ReplicaMessage) {
	r.post(func() {
		sender := ids.ReplicaID(message.FromReplicaId)
		r.group.nodes[sender] = from
		switch {
		case !r.checkLogsMatch(from, message):
		case message.Raft != nil:
			r.receiveRaft(sender, message.Raft)
			r.sendCommitHint(sender, message.Raft)
		case message.CommitHint != nil:
			r.receiveCommitHint(message.CommitHint)
		case message.ReadIndexQuery != nil && r.leader != nil:
			r.leader.reads.answerReadIndexQuery(sender, message.ReadIndexQuery)
		case message.ReadIndexReply != nil && r.followerReads != nil:
			r.followerReads.receiveReply(message.ReadIndexReply)
		case message.WatchRenewal != nil && r.leader != nil:
			r.leader.followers.get(sender).watchedUntil = r.shared.Runtime.Elapsed() + WatchQueryTimeout
			r.leader.lease.receiveRenewal(message.WatchRenewal)
		case message.SweepReport != nil && sender == r.group.leaderID:
			r.receiveSweepReport(message.SweepReport)
		case message.Wake != nil:
			r.receiveWake(sender, message.Wake)
		case message.SplitReport != nil:
			r.reporter.receive(sender, message.SplitReport)
		case message.SeedReport != nil && r.leader != nil:
			r.leader.followers.receiveSeedReport(sender, message.SeedReport)
		case message.SeedRequest != nil && sender == r.group.leaderID:
			r.seeder.receiveRequest(message.SeedRequest)
		case message.RecoveryQuery != nil:
			r.recovery.answerQuery(sender, message.RecoveryQuery)
		case message.RecoveryReply != nil:
			r.recovery.receive(sender, message.RecoveryReply)
		case message.Absence.GetReason() == peerpb.Absence_REASON_RETIRED:
			r.reporter.isRetired = true
			r.wake()
		case message.Absence.GetReason() == peerpb.Absence_REASON_NO_ANCESTOR:
			r.reporter.stopAwaitingMember(sender)
		case message.Absence != nil && r.leader != nil:
			r.wake()
			r.leader.followers.observeMissing(sender)
		case message.Absence != nil && sender == r.group.leaderID:
			r.election.suspectLeader(false)
		case message.Absence != nil:
			r.seeder.observeMissing(sender)
		}
	})
}

func (r *Replica) receiveRaft(sender ids.ReplicaID, envelope *peerpb.Raft) {
	if r.deferAppend(sender, envelope) {
		return
	}
	message := raftgroup.DecodeMessage(sender, r.id, envelope)
	if !r.recovery.permitMessage(message) || !r.group.hasRoomFor(message) {
		return
	}
	if r.leader != nil {
		r.leader.clockGate.observeClock(sender, ids.Timestamp(envelope.WallMicros))
		r.leader.followers.observeResponse(sender, envelope)
		if !r.leader.followers.permitResponse(sender, message) {
			return
		}
	} else if !r.filterSlowLeader(sender, message) {
		return
	}
	if isFromLeader(message) && ids.Term(message.GetTerm()) >= r.group.term {
		r.logHolds.lagging = envelope.LaggingMembers
	}
	r.group.raft.Step(message)
	r.election.observeMessage(message, envelope.Quiesce)
}

func (r *Replica) tick(postTime time.Duration) {
	r.unservedTicks.Store(0)
	r.recovery.tick()
	r.reporter.tick()
	r.seeder.tick()
	if reshard.IsRunning(r.applied.Split) { // It may be appointed to lead a child.
		r.prepareTime()
	}
	if r.leader != nil {
		r.leader.load.recordStepWait(r.shared.Runtime.Elapsed() - postTime)
		r.leader.tick()
	} else {
		r.election.tick()
	}
}

// NotifyPeerChange reports that a node of the shard fell silent, returned or restarted.
func (r *Replica) NotifyPeerChange(node ids.NodeID) {
	r.post(func() {
		if r.leader != nil {
			r.wake()
			r.leader.followers.get(r.applied.Shard.FindReplicaOnNode(node).ReplicaID()).settledIndex = 0
		} else if node == r.View().Leader {
			r.election.suspectLeader(r.shared.Peers.IsLive(node))
		} else if r.shared.Peers.IsLive(node) {
			r.election.retryPreVote()
		}
	})
}

// processBatch runs after each batch of tasks, so that they share one Ready and one proposal.
func (r *Replica) processBatch() {
	for !r.closed {
		if r.group.processReady(); r.group.damage != nil {
			r.shared.LifeCycle.MarkCorrupt(r, r.group.damage)
			return
		}
		r.releaseAppends()
		r.recovery.finishIfCaughtUp()
		r.updateLeader()
		if r.leader != nil {
			r.leader.advancePipelines()
		}
		if r.followerReads != nil {
			r.followerReads.advanceRounds()
		}
		r.watches.advance()
		if !r.group.raft.HasOutput() {
			return
		}
	}
}

// updateLeader makes r.leader and the View agree with Raft.
func (r *Replica) updateLeader() {
	previous := r.leader
	if previous != nil && (!r.group.isLeader() || previous.term != r.group.term || previous.holds.contains(holdInvalid)) {
		r.leader = nil
	}
	if r.leader == nil && r.group.isLeader() {
		r.leader = newLeader(r)
	}
	// Rerouted calls must find the new View.
	r.publishView()
	if previous != nil && previous != r.leader {
		previous.close()
	}
}

// recordDescriptor keeps the members in the catalog, which outlives a corrupt store.
func (r *Replica) recordDescriptor() {
	r.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		if batch.Get(r.shardID).Shard.Generation < r.applied.Shard.Generation {
			batch.Edit(r.shardID, func(record *statepb.Catalog) { record.Shard = r.applied.Shard })
		}
	})
}

// receiveApplied takes the apply queue's report on a batch of entries.
func (r *Replica) receiveApplied(report appliedReport, changes []*raftpb.ConfChangeV2, committed raftgroup.Committed) {
	// A snapshot may have overtaken the batch, and brought a later configuration.
	if report.store == r.applied.store {
		r.group.raft.SetApplied(report.DescribeForRaft(), changes)
		// A follower applies the last entries after its last response, and the leader must learn of a backlog.
		if report.Split != r.applied.Split || r.quiescent.Load() && r.GetStoragePressure() > 0 {
			r.wake()
		}
		hasNewDescriptor := report.Shard != r.applied.Shard
		if r.applied = report; hasNewDescriptor {
			r.seeder.startNamedSeeds()
		}
	}
	r.group.raft.NotifyApplied(committed)
	for len(r.waiters) > 0 && r.waiters[0].index <= r.applied.Entry.Index {
		waiter := r.waiters[0]
		r.waiters = r.waiters[1:]
		waiter.run()
	}
}

// runAfterApplied runs task once index has been applied. It may never run.
func (r *Replica) runAfterApplied(index ids.Index, task func()) {
	if index <= r.applied.Entry.Index {
		task()
		return
	}
	position := len(r.waiters)
	for position > 0 && r.waiters[position-1].index > index {
		position--
	}
	r.waiters = slices.Insert(r.waiters, position, appliedWaiter{index, task})
}

// handleStoreError acts on a failed read of the replica's store.
func (r *Replica) handleStoreError(err error) {
	if isCorruption(err) {
		r.shared.LifeCycle.MarkCorrupt(r, err)
	}
}

// Close stops the replica and closes its store. If discard is set, the files
// of a running split are deleted too. The store's directory stays.
func (r *Replica) Close(discard bool, done func()) {
	r.queue.Post(func() {
		r.closed = true
		r.quiescent.Store(true)
		r.status.Store(nil)
		shard := r.View().Shard
		r.view.Store(&View{Shard: shard})
		r.shared.Peers.Replace(shard, nil)
		if r.leader != nil {
			r.leader.close()
			r.leader = nil
		}
		if r.followerReads != nil {
			r.followerReads.rerouteAll()
		}
		r.group.discardEntries()
		r.seeder.cancelTransfers()
		r.watches.close()
		r.applier.close(discard, done)
	})
}
