package replica

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reads"
)

const (
	// A follower that has not finished a round within followerRoundTimeout lags, or is cut off.
	// It then leaves all reads to the leader for followerReadBackoff.
	followerRoundTimeout = 200 * time.Millisecond
	followerReadBackoff  = 2 * time.Second
	// Reads beyond a backlog of maxFollowerQueueDelay go to the leader, and so wait for its credit.
	maxFollowerQueueDelay = 50 * time.Millisecond
)

// followerReads serves linearizable reads from a follower's store. The Raft queue owns it.
//
// For each round, the leader does all that it would for a read of its own, and returns the index and
// the time with which it would serve that. Raft's forwarded ReadIndex would bypass the settled index
// and the check of clocks. Whatever a follower cannot serve at once is rerouted to the leader.
type followerReads struct {
	reads.Rounds[Call]
	readExecutor
	// readTime is that of the latest reply, and so no earlier than that of any confirmed round.
	readTime   ids.Timestamp
	isTimerSet bool
}

// AcceptsFollowerReads reports whether SubmitToFollower is likely to serve its calls.
func (r *Replica) AcceptsFollowerReads() bool {
	view := r.View()
	return view.Leader != 0 && !view.IsLeader && !view.IsFrozen && view.RecoveryReason == "" && view.Shard.FindReplica(r.id).IsVoter() &&
		!r.shared.Health.HasSlowReads() && r.shared.Host.GetClusterVersion().Allows(ids.FeatureFollowerReads) && int64(r.shared.Runtime.Elapsed()) >= r.followerBackoffEnd.Load()
}

// SubmitToFollower takes ownership of calls, for each of which readspread.IsFollowerRead holds.
func (r *Replica) SubmitToFollower(calls []Call) {
	submitted := newSubmittedCalls(calls, r.shared.Runtime.Elapsed())
	r.queue.Post(func() {
		f := r.getFollowerReads()
		if f == nil {
			reroute(calls)
			return
		}
		f.Waiting.Update()
		for index := range submitted {
			if call := &submitted[index]; f.Waiting.Push(call) != nil {
				call.Reroute()
			}
		}
	})
}

// getFollowerReads returns nil unless AcceptsFollowerReads.
func (r *Replica) getFollowerReads() *followerReads {
	if !r.AcceptsFollowerReads() {
		return nil
	}
	if r.followerReads == nil {
		r.followerReads = &followerReads{Rounds: reads.NewRounds[Call](r.shared.Budget.Queues), readExecutor: newReadExecutor(r, false, finishFollowerJob)}
	}
	return r.followerReads
}

func finishFollowerJob(job *readJob) {
	job.replica.shared.Counters.FollowerReads.Add(int64(job.servedCount))
	reroute(job.due)
	reroute(job.expired)
	reroute(job.failed)
}

func (f *followerReads) advanceRounds() {
	r := f.replica
	if f.IsEmpty() && f.isIdle() {
		f.readTime = 0
		return
	}
	now := r.shared.Runtime.Elapsed()
	if f.HasRoundBefore(now - followerRoundTimeout) {
		r.followerBackoffEnd.Store(int64(now + followerReadBackoff))
	}
	// After a snapshot, the locks are unknown until the apply queue has reported.
	if !r.AcceptsFollowerReads() || r.applied.txns == nil {
		f.rerouteAll()
		return
	}
	f.updateQueues()
	for round := f.PopApplied(r.applied.Entry.Index); round != nil; round = f.PopApplied(r.applied.Entry.Index) {
		recordRoundWait(round, now)
		for _, call := range round.Calls {
			if f.classes[getReadClass(call)].queue.GetDelay(now)-(now-round.Start) > maxFollowerQueueDelay || f.pushConfirmed(call) != nil {
				call.Reroute()
			}
		}
	}
	reroute(f.startJobs(now, func() ids.Timestamp { return f.readTime }))
	if f.IsRoundDue(false) {
		id := r.shared.Runtime.Uint64()
		reroute(f.StartRound(id, 0, now))
		r.group.send(r.group.leaderID, &peerpb.ReplicaMessage{ReadIndexQuery: &peerpb.ReadIndexQuery{Id: id}})
	}
	if f.Waiting.Update(); !f.IsEmpty() && !f.isTimerSet {
		f.isTimerSet = true
		r.shared.Runtime.After(TickInterval, func() { r.post(func() { f.isTimerSet = false }) })
	}
}

func (f *followerReads) rerouteAll() {
	reroute(f.removeConfirmed())
	reroute(f.Clear())
}

func (f *followerReads) receiveReply(reply *peerpb.ReadIndexReply) {
	if group := f.replica.group; f.Confirm(reply.Id, ids.Index(reply.Index)) {
		// Replies can overtake each other, and an earlier time would let an expired record be served.
		f.readTime = max(f.readTime, ids.Timestamp(reply.ReadTimeMicros))
		// The leader sends its commit index only with its next entry or round.
		group.processReady()
		group.raft.AdvanceCommit(ids.EntryID{Term: ids.Term(reply.Term), Index: ids.Index(reply.Index)})
	}
}

// answerReadIndexQuery leaves a query that it cannot confirm to the follower's timeout.
func (p *readPipeline) answerReadIndexQuery(sender ids.ReplicaID, query *peerpb.ReadIndexQuery) {
	p.leader.replica.wake()
	p.AddBarrier(func(index ids.Index) {
		if index != 0 {
			kept := p.replies[max(len(p.replies)+1-maxPendingReplies, 0):]
			p.replies = append(kept, pendingReply{sender, &peerpb.ReadIndexReply{Id: query.Id, Index: uint64(index)}})
		}
	})
}

// maxPendingReplies bounds what accumulates while a follower lags, or the voters' clocks disagree.
const maxPendingReplies = 64

// pendingReply waits, like a confirmed read, for the clock gate. It also waits until the
// follower has acknowledged the index, because it raises the follower's commit index as a heartbeat does.
type pendingReply struct {
	to    ids.ReplicaID
	reply *peerpb.ReadIndexReply
}

func (p *readPipeline) sendReplies() {
	l := p.leader
	p.replies = slices.DeleteFunc(p.replies, func(pending pendingReply) bool {
		if l.followers.getProgress(pending.to).Match < ids.Index(pending.reply.Index) {
			return false
		}
		term, _ := l.group.log.Term(pending.reply.Index) // Zero matches no entry.
		pending.reply.Term, pending.reply.ReadTimeMicros = term, int64(p.getReadTime())
		l.group.send(pending.to, &peerpb.ReplicaMessage{ReadIndexReply: pending.reply})
		return true
	})
}
