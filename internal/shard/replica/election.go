package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// TickInterval is the period of Replica.Tick. Timeouts count ticks, so a
// paused process does not find them all expired when it resumes.
const TickInterval = 50 * time.Millisecond

const (
	// After leaderLeaseTicks of silence, a follower grants votes to others.
	leaderLeaseTicks = 10
	// The first follower campaigns after electionTicks of silence, and each
	// other one rankTicks later. A replica that has heard no leader has no rank,
	// and adds up to electionJitterTicks.
	electionTicks       = 12
	rankTicks           = 2
	electionJitterTicks = 7
	// A pre-vote disturbs nobody, so one that fails is repeated after
	// preVoteRetryTicks. The delay doubles up to electionTicks.
	preVoteRetryTicks = 3
	// A campaign that outlasts its timeout widens the next one's jitter, up to
	// maxElectionBackoff times, so that slow disks still finish an election.
	maxElectionBackoff = 8
	// candidateStagger separates candidates that would all campaign at once.
	candidateStagger = 30 * time.Millisecond
	// appointmentTimeout lets a child's named leader start late. An election
	// would leave its first writes in doubt.
	appointmentTimeout = 200 * time.Millisecond
	// splitVoteDelay lets a third voter decide between two candidates. It grows
	// with each failed campaign, so that slow disks still finish an election.
	splitVoteDelay = 75 * time.Millisecond
	// foundingTicks lets the planned leaders of a new cluster win.
	foundingTicks = 40
)

// election decides when a replica that does not lead campaigns.
//
// Raft would draw the timeout from a global random source, so its followers
// are never ticked. That keeps a simulation repeatable, and lets a broken
// connection or a cutover start an election without a timeout.
type election struct {
	replica      *Replica
	elapsedTicks int
	timeoutTicks int
	failedCount  uint64
	// yieldedTerm is the last term in which the replica met a candidate of a lower rank.
	yieldedTerm ids.Term
	// retryTicks is the timeout of the next pre-vote.
	retryTicks int
	// leaderNode is that of the last leader heard, until a campaign.
	leaderNode ids.NodeID
	// isLeaderSuspended means that the leader sends nothing unless it is woken.
	isLeaderSuspended bool
	// awakeTicks is the part of elapsedTicks in which the replica was not quiescent.
	awakeTicks int
}

func (e *election) start(firstLeader ids.ReplicaID, isAppointed bool) {
	r := e.replica
	e.reset()
	switch {
	case isAppointed:
	case firstLeader == r.id && !r.recovery.isActive():
		r.group.raft.CampaignAtOnce()
	case firstLeader == 0:
		if len(r.applied.Shard.Replicas) == 1 {
			e.campaign()
		}
	case r.applied.Split == nil:
		e.timeoutTicks += foundingTicks
	default:
		e.awaitFirstLeader(firstLeader)
	}
}

// awaitFirstLeader takes over from a child's named leader if it stays silent.
func (e *election) awaitFirstLeader(firstLeader ids.ReplicaID) {
	r := e.replica
	term, delay := r.group.term, candidateStagger*time.Duration(1+e.getRank(firstLeader))
	if node := r.group.findNode(firstLeader); r.shared.Peers.IsLive(node) {
		delay += appointmentTimeout + r.shared.Peers.GetTimeoutExtension(node)/2
	}
	e.campaignAfter(delay, func() bool { return r.group.term == term })
}

func (e *election) reset() {
	jitter := electionJitterTicks * min(1+e.failedCount, maxElectionBackoff)
	e.setTimeout(electionTicks + int(e.replica.shared.Runtime.Uint64()%jitter))
}

func (e *election) setTimeout(ticks int) {
	e.elapsedTicks, e.awakeTicks, e.timeoutTicks, e.retryTicks = 0, 0, ticks, preVoteRetryTicks
}

// getRank orders the voters other than excluded. The order differs between
// shards, so that a dead node's leaderships spread.
func (e *election) getRank(excluded ids.ReplicaID) int {
	r := e.replica
	members, rank := r.applied.Shard.Replicas, 0
	for offset := range members {
		member := members[(offset+int(r.shardID))%len(members)]
		if member.ReplicaID() == r.id {
			break
		}
		if member.IsVoter() && member.ReplicaID() != excluded {
			rank++
		}
	}
	return rank
}

func (e *election) campaignAfter(delay time.Duration, isNeeded func() bool) {
	r := e.replica
	r.shared.Runtime.After(delay, func() {
		r.post(func() {
			if r.group.processReady(); r.group.leaderID == 0 && isNeeded() {
				e.campaign()
			}
		})
	})
}

func (e *election) campaign() {
	r := e.replica
	e.scheduleRetry()
	if !r.recovery.isActive() && r.applied.Shard.FindReplica(r.id).IsVoter() {
		r.shared.Counters.Campaigns.Add(1)
		r.group.raft.Campaign()
	}
}

func (e *election) scheduleRetry() {
	e.elapsedTicks, e.timeoutTicks = 0, e.retryTicks+int(e.replica.shared.Runtime.Uint64()%uint64(e.retryTicks))
	e.retryTicks, e.leaderNode = min(2*e.retryTicks, electionTicks), 0
}

func (e *election) tick() {
	r := e.replica
	e.awakeTicks++
	if e.elapsedTicks++; e.elapsedTicks < wakeDelayTicks {
		return
	}
	extension := countTicks(r.shared.Peers.GetTimeoutExtension(e.leaderNode))
	if e.isLeaderSuspended && (e.awakeTicks >= wakeDelayTicks+extension/2 || e.elapsedTicks >= suspicionTicks+extension) {
		e.isLeaderSuspended = false
		r.sendWakes(&peerpb.Wake{})
	}
	if e.elapsedTicks >= leaderLeaseTicks+extension && r.group.leaderID != 0 {
		r.group.raft.ForgetLeader()
	}
	switch {
	case e.elapsedTicks < e.timeoutTicks+extension:
	case !r.group.raft.IsPreCandidate() || r.shared.Peers.AllowRepeatedCampaign():
		e.campaign()
	default:
		e.scheduleRetry()
	}
}

// observe follows Raft's handling of message.
func (e *election) observe(message *raftpb.Message, quiesce bool) {
	r := e.replica
	// r.group.term is as of the last Ready, so a leader's new term counts too.
	if ids.Term(message.GetTerm()) < r.group.term {
		r.wake()
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		e.failedCount, e.leaderNode, e.isLeaderSuspended = 0, r.group.findNode(ids.ReplicaID(message.GetFrom())), quiesce
		if len(message.Entries)+len(message.Context) > 0 {
			r.watchTicks.Store(quiesceTicks)
		}
		e.setTimeout(electionTicks + rankTicks*e.getRank(ids.ReplicaID(message.GetFrom())))
		isCurrent := ids.Index(message.GetCommit()) == r.group.lastIndex
		if quiesce && isCurrent && !r.recovery.isActive() && !reshard.IsRunning(r.applied.Split) && !r.applied.isFrozen() {
			r.quiescent.Store(true)
			return
		}
	case raftpb.MsgVote, raftpb.MsgPreVoteResp:
		// A real election is starting: give it a full timeout, and a longer one than the last.
		if r.leader == nil && r.group.raft.GetLatestTerm() > r.group.term {
			e.reset()
			e.failedCount++
		} else if message.GetType() == raftpb.MsgVote && r.group.raft.IsCandidate() {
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
func (e *election) retrySplitVote(rival ids.ReplicaID) {
	g := e.replica.group
	term, delay := g.raft.GetLatestTerm(), splitVoteDelay*time.Duration(1+e.failedCount)
	if rank := e.getRank(0); e.getRank(rival) < rank { // The rival goes first.
		e.yieldedTerm = term
		e.campaignAfter(delay*time.Duration(1+rank), func() bool { return g.term == term })
	} else {
		e.campaignAfter(delay, func() bool { return g.term == term && e.yieldedTerm != term })
	}
}

// retryPreVote shortens the delay after a failed pre-vote, because a node has returned.
func (e *election) retryPreVote() {
	isPreCandidate := e.replica.group.raft.IsPreCandidate
	if isPreCandidate() {
		e.retryTicks = preVoteRetryTicks
		e.campaignAfter(candidateStagger*time.Duration(1+e.getRank(0)), isPreCandidate)
	}
}

// suspectLeader acts on a change in the liveness of the leader's node. A pre-vote does no harm if
// the leader is in fact alive: the other voters ignore it.
func (e *election) suspectLeader(isLive bool) {
	r := e.replica
	r.wake()
	if isLive {
		return
	}
	term, rank := r.group.term, e.getRank(r.group.leaderID)
	r.group.raft.ForgetLeader()
	// The second round covers a voter that learned of the failure later.
	for _, delay := range []time.Duration{candidateStagger / 3, 5 * candidateStagger} {
		e.campaignAfter(delay+candidateStagger*time.Duration(rank), func() bool { return r.group.term == term })
	}
}
