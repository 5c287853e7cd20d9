package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/election"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// TickInterval is the period of Replica.Tick.
const TickInterval = 50 * time.Millisecond

const (
	// candidateStagger separates candidates that would all campaign at once.
	candidateStagger = 30 * time.Millisecond
	// lastMessageDelay bounds how long after the notice of its failure a node's last message is read.
	lastMessageDelay = 10 * time.Millisecond
	// appointmentTimeout lets a child's named leader start late. An election
	// would leave its first writes in doubt.
	appointmentTimeout = 200 * time.Millisecond
	// splitVoteDelay lets a third voter decide between two candidates. It grows
	// with each failed campaign, so that slow disks still finish an election.
	splitVoteDelay = 75 * time.Millisecond
)

// electionDriver campaigns when its election.Timer says so, or an event makes the wait needless.
type electionDriver struct {
	replica *Replica
	timer   election.Timer
	// yieldedTerm is the last term in which the replica met a candidate of a lower rank.
	yieldedTerm ids.Term
	// electionTerm is the last term whose election the timer has counted.
	electionTerm ids.Term
	// leaderNode is that of the last leader heard, until a campaign.
	leaderNode ids.NodeID
	// lastLeaderNode also outlasts campaigns.
	lastLeaderNode ids.NodeID
}

func (e *electionDriver) start(firstLeader ids.ReplicaID, isAppointed bool, parent *Replica) {
	r := e.replica
	e.timer.Random = r.shared.Runtime
	e.timer.Reset()
	switch {
	case isAppointed:
	case firstLeader == r.id && !r.recovery.isActive():
		r.group.raft.CampaignAtOnce()
	case firstLeader == 0:
		if len(r.applied.Shard.Replicas) == 1 {
			e.campaign()
		}
	case r.applied.Split == nil:
		e.timer.ExtendForFounding()
	default:
		e.awaitFirstLeader(firstLeader, parent)
	}
}

// awaitFirstLeader takes over from a child's named leader if it stays silent.
func (e *electionDriver) awaitFirstLeader(firstLeader ids.ReplicaID, parent *Replica) {
	r := e.replica
	stagger := candidateStagger + r.shared.Peers.GetQueueingDelay()
	term, delay := r.group.term, candidateStagger+stagger*time.Duration(e.getRank(firstLeader))
	node := r.group.findNode(firstLeader)
	// The parent's election may have waited for the same node already.
	hasTimedOut := min(r.shared.Health.GetLeaderSilence(node), r.shared.Peers.GetSilence(node)) >= responsiveTimeout
	if r.shared.Peers.IsLive(node) && !r.shared.Health.IsImpaired(node) && !hasTimedOut {
		delay += appointmentTimeout + r.shared.Peers.GetTimeoutExtension(node)/2
	}
	isFirstTerm := func() bool { return r.group.term == term }
	e.campaignAfter(delay, isFirstTerm)
	// A node that receives nothing is not silent, but it does not respond to a leader that the parent has
	// elected since the commit entry. Only that leader's child goes ahead, so the vote is not split.
	parent.post(func() {
		l, member := parent.leader, parent.applied.Shard.FindReplicaOnNode(node)
		if l != nil && l.term > r.cutoverEntry.Term && member != nil && !l.followers.isResponsive(member.ReplicaID()) {
			e.campaignAfter(0, isFirstTerm)
		}
	})
}

func (e *electionDriver) getRank(excluded ids.ReplicaID) int {
	return election.GetRank(e.replica.applied.Shard, e.replica.id, excluded)
}

func (e *electionDriver) campaignAfter(delay time.Duration, isNeeded func() bool) {
	r := e.replica
	r.shared.Runtime.After(delay, func() {
		r.post(func() {
			if r.group.processReady(); r.group.leaderID == 0 && isNeeded() {
				e.campaign()
			}
		})
	})
}

func (e *electionDriver) campaign() {
	r := e.replica
	e.scheduleRetry()
	if !r.recovery.isActive() && r.applied.Shard.FindReplica(r.id).IsVoter() && !r.group.raft.HasUnsyncedVote() {
		r.shared.Counters.Campaigns.Add(1)
		r.group.raft.Campaign()
	}
}

func (e *electionDriver) scheduleRetry() {
	e.timer.ScheduleRetry()
	e.leaderNode = 0
}

func (e *electionDriver) tick() {
	r := e.replica
	r.checkLossyLeader()
	if r.group.leaderID == 0 && r.group.raft.HasUnsyncedVote() { // The timeout is for the other members.
		return
	}
	decision := e.timer.Tick(func() int { return countTicks(r.shared.Peers.GetTimeoutExtension(e.leaderNode)) })
	if e.lastLeaderNode != 0 && (decision.IsLeaderOverdue || e.leaderNode == 0) {
		r.shared.Health.ObserveSilence(e.lastLeaderNode, r.shared.Runtime.Elapsed())
	}
	if decision.MustWakeMembers {
		r.sendWakes(&peerpb.Wake{})
	}
	if decision.MustForgetLeader && r.group.leaderID != 0 {
		r.group.raft.ForgetLeader()
	}
	switch {
	case !decision.HasTimedOut:
	case !r.group.raft.IsPreCandidate() || r.shared.Peers.AllowRepeatedCampaign():
		e.campaign()
	default:
		e.scheduleRetry()
	}
}

// observeMessage follows Raft's handling of message.
func (e *electionDriver) observeMessage(message *raftpb.Message, quiesce bool) {
	r := e.replica
	// r.group.term is as of the last Ready, so a leader's new term counts too.
	if ids.Term(message.GetTerm()) < r.group.term {
		r.wake()
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		e.leaderNode = r.group.findNode(ids.ReplicaID(message.GetFrom()))
		e.lastLeaderNode = e.leaderNode
		if len(message.Entries)+len(message.Context) > 0 {
			r.watchTicks.Store(leaderWatchTicks)
		}
		e.timer.RecordLeader(e.getRank(ids.ReplicaID(message.GetFrom())), quiesce)
		isCurrent := ids.Index(message.GetCommit()) == r.group.lastIndex
		if quiesce && isCurrent && !r.recovery.isActive() && !reshard.IsRunning(r.applied.Split) && !r.applied.IsFrozen() {
			r.quiescent.Store(true)
			return
		}
	case raftpb.MsgPreVote:
		// Both have lost the leader, and the sender cannot win. Under load, the logs nearly always differ.
		hasLostLeader := r.group.leaderID == 0 && e.leaderNode != 0 || r.group.raft.IsPreCandidate()
		if last := r.group.log.LastEntry(); hasLostLeader && last.Term == r.group.raft.GetLatestTerm() &&
			ids.Term(message.GetLogTerm()) == last.Term && ids.Index(message.GetIndex()) < last.Index {
			e.campaign()
		}
	case raftpb.MsgVote, raftpb.MsgPreVoteResp:
		// A candidate's term may have risen without a message, if its own pre-vote completed the quorum.
		if term := r.group.raft.GetLatestTerm(); r.leader == nil && term > e.electionTerm && (term > r.group.term || r.group.raft.IsCandidate()) {
			e.electionTerm = term
			e.timer.RecordElection()
		}
		if message.GetType() == raftpb.MsgVote && r.group.raft.IsCandidate() {
			e.retrySplitVote(ids.ReplicaID(message.GetFrom()))
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		term := ids.Term(message.GetTerm())
		if term == r.group.term {
			return
		}
		// A candidate whose pre-vote passed just before the leader's next append has
		// deposed the leader, and cannot win: the others' logs have grown.
		if r.leader != nil {
			e.campaignAfter(candidateStagger, func() bool { return r.group.term == term })
		}
	}
	r.wake()
}

// retrySplitVote follows another candidate's request in the candidate's own term. With a
// voter down neither can win, and a second full timeout would pass two seconds.
func (e *electionDriver) retrySplitVote(rival ids.ReplicaID) {
	g := e.replica.group
	term, delay := g.raft.GetLatestTerm(), splitVoteDelay*time.Duration(1+e.timer.FailedCount)
	if rank := e.getRank(0); e.getRank(rival) < rank { // The rival goes first.
		e.yieldedTerm = term
		e.campaignAfter(delay*time.Duration(1+rank), func() bool { return g.term == term })
	} else {
		e.campaignAfter(delay, func() bool { return g.term == term && e.yieldedTerm != term })
	}
}

// retryPreVote shortens the delay after a failed pre-vote, because a node has returned.
func (e *electionDriver) retryPreVote() {
	isPreCandidate := e.replica.group.raft.IsPreCandidate
	if isPreCandidate() {
		e.timer.ResetRetries()
		e.campaignAfter(candidateStagger*time.Duration(1+e.getRank(0)), isPreCandidate)
	}
}

// suspectLeader acts on a change in the liveness of the leader's node. A pre-vote does no harm if
// the leader is in fact alive: the other voters ignore it.
func (e *electionDriver) suspectLeader(isLive bool) {
	r := e.replica
	r.wake()
	if isLive {
		return
	}
	term, rank, node := r.group.term, e.getRank(r.group.leaderID), r.group.findNode(r.group.leaderID)
	r.group.raft.ForgetLeader()
	// The second round covers a voter that learned of the failure later.
	for _, delay := range []time.Duration{lastMessageDelay, 5 * candidateStagger} {
		delay += candidateStagger * time.Duration(rank)
		r.shared.Runtime.After(delay, func() {
			r.post(func() {
				if r.group.processReady(); r.group.term != term {
					return
				}
				// The leader's last messages use another connection than the one that broke, and may have renewed its lease.
				if r.group.leaderID == 0 || r.shared.Peers.IsDown(node) && r.shared.Peers.GetSilence(node) >= delay-lastMessageDelay {
					r.group.raft.ForgetLeader()
					e.campaign()
				}
			})
		})
	}
}
