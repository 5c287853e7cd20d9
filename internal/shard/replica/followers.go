package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

const (
	// responsiveTimeout is how long after its last message a follower counts as responsive.
	responsiveTimeout = 500 * time.Millisecond
	// A current follower's applied index lags by at most currentLagTicks of time,
	// and by at most currentLagBytes of log or the latency of replication.
	currentLagBytes = 2 << 20
	currentLagTicks = 10
	// On a saturated link that latency can reach maxReplicationTicks, and the move that relieves it must still end.
	maxReplicationTicks = 40
	lagAverageTicks     = 8
	// A leader refuses as unavailable once a majority has been silent for isolationTimeout.
	// It steps down after maxIsolatedTicks more, which a pause of its own does not count.
	isolationTimeout = 200 * time.Millisecond
	maxIsolatedTicks = 12
	// probeInterval separates the probes that heartbeat responses cause.
	probeInterval = 200 * time.Millisecond
)

// followers is what a leader knows of the other members, beyond Raft's progress.
type followers struct {
	leader *leader
	byID   map[ids.ReplicaID]*follower
	// snapshotTargets lists the members, or former ones, whose snapshot is running.
	snapshotTargets []ids.ReplicaID
	// recentTicks holds the log's indexes at each recent tick, newest first.
	recentTicks   [maxReplicationTicks]logIndexes
	isolatedTicks int
	// meanEntryBytes is that of the log when it was last measured and not empty.
	meanEntryBytes int64
}

type logIndexes struct{ commit, last ids.Index }

type follower struct {
	// lastHeard is the leader's start until hasResponded is set.
	lastHeard    time.Duration
	hasResponded bool
	applied      ids.Index
	// meanLag is the recent average of the committed entries that it had not applied.
	meanLag      float64
	isRecovering bool
	missingSince time.Duration
	usage        leadership.Usage
	// unansweredSince is when the first append or heartbeat since its last response was sent, or zero.
	unansweredSince time.Duration
	// mayLackEntries means that it answered a heartbeat, but not the last append.
	mayLackEntries bool
	// settledIndex is the end of the log when it was last current as the heartbeats were suspended.
	settledIndex ids.Index
	// Until watchedUntil, it serves watches, and so hears of each commit at once.
	watchedUntil time.Duration
	// nextProbeTime is when a heartbeat response may next cause a probe.
	nextProbeTime time.Duration

	pace writepipeline.FollowerPace
	// sampledIndex is applied as of the last update of pace.
	sampledIndex ids.Index

	snapshot followerSnapshot
}

func (f *followers) get(id ids.ReplicaID) *follower {
	if f.byID[id] == nil {
		f.byID[id] = &follower{lastHeard: f.leader.now}
	}
	return f.byID[id]
}

func (f *followers) getProgress(id ids.ReplicaID) raftgroup.Progress {
	return f.leader.group.raft.GetProgress(id)
}

func (f *followers) observeResponse(sender ids.ReplicaID, envelope *peerpb.Raft) {
	l := f.leader
	messageType := raftpb.MessageType(envelope.Type)
	if ids.Term(envelope.Term) != l.term || messageType != raftpb.MsgAppResp && messageType != raftpb.MsgHeartbeatResp {
		return
	}
	state := f.get(sender)
	state.lastHeard, state.hasResponded, state.missingSince = l.shared.Runtime.Elapsed(), true, 0
	state.applied, state.isRecovering = ids.Index(envelope.Applied), envelope.Recovering
	state.unansweredSince = 0
	state.mayLackEntries = messageType == raftpb.MsgHeartbeatResp && f.getProgress(sender).Match < l.group.lastIndex
	state.usage.StoragePressure, state.usage.CPUUtilization = envelope.StoragePressure, envelope.CpuUtilization
	if messageType == raftpb.MsgHeartbeatResp {
		f.acknowledgeSeed(sender)
	}

	// Raft never lowers a match index within a term, so a follower that has
	// lost acknowledged entries can catch up only in a new one.
	if envelope.Reject && envelope.Recovering && ids.Index(envelope.Index) <= f.getProgress(sender).Match {
		l.replica.logger.Info("starting a new term for a follower that lost entries", "replica", sender)
		l.group.raft.RaiseTerm(l.term + 1)
		l.group.raft.CampaignAtOnce()
	}
}

// permitResponse reports whether Raft may see a member's message. While Raft looks for
// the end of a follower's log, it answers every heartbeat response with up to
// MaxMessageBytes of entries. Reads send hundreds of heartbeats a second, so
// those copies would fill the connection and keep the follower from catching up.
func (f *followers) permitResponse(sender ids.ReplicaID, message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeatResp || ids.Term(message.GetTerm()) != f.leader.term ||
		!f.getProgress(sender).IsProbing {
		return true
	}
	state, now := f.get(sender), f.leader.shared.Runtime.Elapsed()
	if now < state.nextProbeTime {
		return false
	}
	state.nextProbeTime = now + probeInterval
	return true
}

func (f *followers) tick() {
	group := f.leader.group
	copy(f.recentTicks[1:], f.recentTicks[:])
	f.recentTicks[0] = logIndexes{commit: group.commit, last: group.lastIndex}
	for _, state := range f.byID {
		if state.hasResponded {
			state.meanLag += (max(float64(group.commit)-float64(state.applied), 0) - state.meanLag) / lagAverageTicks
			state.usage.Tick()
		}
	}
	f.leader.replica.logHolds.lagging = f.listHolds(false)
	f.updatePace()
	f.checkQuorum()
}

// excludeSlowFollowers returns those of the followers that keep up about as well as the best.
func (f *followers) excludeSlowFollowers(followerIDs []ids.ReplicaID) []ids.ReplicaID {
	leastLag := math.Inf(1)
	for _, id := range followerIDs {
		leastLag = min(leastLag, f.get(id).meanLag)
	}
	return slices.DeleteFunc(followerIDs, func(id ids.ReplicaID) bool { return f.get(id).meanLag > 2*leastLag+1 })
}

// checkQuorum deposes a leader that is cut off. Until then clients wait, as do followers that still hear it.
func (f *followers) checkQuorum() {
	l := f.leader
	wasHeard := func(id ids.ReplicaID) bool { return l.now-f.get(id).lastHeard < isolationTimeout }
	if f.isolatedTicks++; l.heartbeats.isSuspended || f.hasMajority(wasHeard) {
		f.isolatedTicks = 0
	} else if !f.hasMajority(func(id ids.ReplicaID) bool {
		return f.isolatedTicks < maxIsolatedTicks+countTicks(l.shared.Peers.GetTimeoutExtension(l.group.findNode(id)))
	}) {
		l.group.raft.StepDown()
	}
}

func (f *followers) isResponsive(id ids.ReplicaID) bool {
	return id == f.leader.replica.id || f.hasHeardRecently(id) && !f.get(id).isRecovering
}

func (f *followers) hasHeardRecently(id ids.ReplicaID) bool {
	state := f.get(id)
	return state.hasResponded && f.leader.now-state.lastHeard < responsiveTimeout
}

// hasHeardMajority reports whether a quorum has left no message unanswered for timeout.
func (f *followers) hasHeardMajority(timeout time.Duration) bool {
	return f.hasMajority(func(id ids.ReplicaID) bool {
		since := f.get(id).unansweredSince
		return since == 0 || f.leader.now-since < timeout
	})
}

// hasMajority reports whether the leader and the followers that meet condition are a quorum.
func (f *followers) hasMajority(condition func(ids.ReplicaID) bool) bool {
	return raftgroup.HasQuorum(f.leader.replica.applied.Shard, func(member *pb.Replica) bool {
		return member.ReplicaID() == f.leader.replica.id || condition(member.ReplicaID())
	})
}

// isCurrent reports whether the member could take over in about the time of one commit.
func (f *followers) isCurrent(id ids.ReplicaID) bool {
	applied := f.getApplied(id)
	if first, _ := f.leader.group.log.FirstIndex(); !f.isResponsive(id) || uint64(applied)+1 < first {
		return false
	}
	replicatedCommit := f.getReplicatedCommit()
	return replicatedCommit != 0 && applied >= replicatedCommit ||
		applied >= f.recentTicks[currentLagTicks-1].commit && f.leader.group.log.BytesAfter(applied) <= currentLagBytes
}

// getReplicatedCommit returns the commit index of a third more than the latency of replication ago, or
// zero if replication is slower than recentTicks. A follower's report is as old as that latency, and on
// a busy shard also by the time to apply an entry and to send the next report, so none can have a later index.
func (f *followers) getReplicatedCommit() ids.Index {
	for age := 1; age < len(f.recentTicks); age++ {
		if f.recentTicks[age].last <= f.leader.group.commit {
			return f.recentTicks[min(age+age/3, len(f.recentTicks)-1)].commit
		}
	}
	return 0
}

func (f *followers) getApplied(id ids.ReplicaID) ids.Index {
	if r := f.leader.replica; id == r.id {
		return r.applied.Entry.Index
	}
	return f.get(id).applied
}

// markIfCaughtUp reports whether a quorum is live, and every live member holds the whole log, keeps up in applying
// it, and has no storage backlog, whose end a leader without heartbeats would not learn.
func (f *followers) markIfCaughtUp() bool {
	l := f.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		id := member.ReplicaID()
		if id == l.replica.id || !l.shared.Peers.IsLive(member.NodeID()) {
			continue
		}
		if f.getProgress(id).Match != l.group.lastIndex || f.get(id).unansweredSince != 0 ||
			!f.isCurrent(id) || l.heartbeats.needsEveryMessage(id) || f.hasStorageBacklog(id) {
			return false
		}
		f.get(id).settledIndex = l.group.lastIndex
	}
	return raftgroup.HasQuorum(l.replica.applied.Shard, func(member *pb.Replica) bool { return l.shared.Peers.IsLive(member.NodeID()) })
}

// isSilent reports whether the member's node has lost power or its links. No broken connection says so, and it stays live for seconds.
func (f *followers) isSilent(member *pb.Replica) bool {
	const silenceTimeout = time.Second
	l, since := f.leader, f.get(member.ReplicaID()).unansweredSince
	return since != 0 && l.now-since >= isolationTimeout && l.shared.Peers.GetSilence(member.NodeID()) >= silenceTimeout
}

func (f *followers) listStatuses() []*pb.ReplicaStatus {
	var statuses []*pb.ReplicaStatus
	r := f.leader.replica
	for _, member := range r.applied.Shard.Replicas {
		id := member.ReplicaID()
		// A node whose connection has just closed still counts as responsive, but not as live.
		isLive := r.shared.Peers.IsLive(member.NodeID())
		status := &pb.ReplicaStatus{
			NodeId: member.NodeId, MatchIndex: uint64(f.getProgress(id).Match), Current: isLive && f.isCurrent(id) && !f.hasStorageBacklog(id),
			Disconnected: !isLive || f.isSilent(member),
		}
		if id == r.id {
			status.Current = true
		} else if state := f.get(id); state.settledIndex == f.leader.group.lastIndex {
			// It may get no heartbeats, so the node's liveness stands in.
			status.Current = isLive && state.hasResponded && !state.isRecovering && !f.hasStorageBacklog(id)
		}
		status.SnapshotBytes, status.SnapshotTotalBytes = f.get(id).snapshot.getProgress()
		statuses = append(statuses, status)
	}
	return statuses
}
