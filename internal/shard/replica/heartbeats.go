package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// heartbeatTicks is the least time between two periodic heartbeats.
	heartbeatTicks = 2
	// A leader sends some message at least each maxSilentTicks, until it suspends
	// its heartbeats. That also bounds the delay of a new commit index.
	maxSilentTicks = 4
)

// heartbeats decides which of a leader's messages without entries are needed.
//
// While entries or reads flow and the followers keep up, none is: each message
// restarts their election timers, and carries the commit index. When the flow
// ends, one heartbeat tells them to rely on the liveness of the leader's node.
type heartbeats struct {
	leader                                 *leader
	ticksSinceHeartbeat, ticksSinceTraffic int
	isSuspended                            bool
	// Followers hear of each commit at once, and get heartbeats, until they have applied controlIndex.
	controlIndex ids.Index
}

func (h *heartbeats) tick() {
	l := h.leader
	h.ticksSinceHeartbeat++
	h.ticksSinceTraffic++
	if h.isSuspended = h.isSuspended && l.isIdle(); h.isSuspended {
		return
	}
	hasLaggingFollower, delay := h.inspectFollowers()
	silentTicks := maxSilentTicks + countTicks(delay)
	if l.idleTicks >= silentTicks {
		h.isSuspended = l.isIdle() && l.followers.markIfCaughtUp()
	}
	isNeeded := hasLaggingFollower || h.ticksSinceTraffic >= silentTicks || !l.reads.isEmpty()
	if h.isSuspended || isNeeded && h.ticksSinceHeartbeat >= heartbeatTicks+countTicks(delay) {
		l.group.raft.SendHeartbeats()
	}
}

// inspectFollowers describes the members on live nodes. leastDelay is how much
// longer than usual all of them will wait for a message.
func (h *heartbeats) inspectFollowers() (hasLaggingFollower bool, leastDelay time.Duration) {
	l := h.leader
	leastDelay = -1
	for _, member := range l.replica.applied.Shard.Replicas {
		id, node := member.ReplicaID(), member.NodeID()
		if id == l.replica.id || !l.shared.Peers.IsLive(node) {
			continue
		}
		state, delay := l.followers.get(id), l.shared.Peers.GetTimeoutExtension(node)/4
		isOverdue := state.unansweredSince != 0 && l.now-state.unansweredSince >= heartbeatTicks*TickInterval+delay
		hasLaggingFollower = hasLaggingFollower || isOverdue || h.needsEveryMessage(id)
		if leastDelay < 0 || delay < leastDelay {
			leastDelay = delay
		}
	}
	return hasLaggingFollower, max(leastDelay, 0)
}

func (h *heartbeats) needsEveryMessage(id ids.ReplicaID) bool {
	state := h.leader.followers.get(id)
	return !state.hasResponded || state.isRecovering || state.applied < h.controlIndex || h.leader.followers.getProgress(id).IsProbing
}

// permitMessage notes a message that Raft has emitted, and reports whether it is needed.
func (h *heartbeats) permitMessage(message *raftpb.Message) bool {
	l, id := h.leader, ids.ReplicaID(message.GetTo())
	state := l.followers.get(id)
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if h.ticksSinceHeartbeat = 0; len(message.Context) > 0 {
			h.ticksSinceTraffic = 0
		}
	case raftpb.MsgApp:
		// An empty append at the log's end carries the commit index, or checks for a lost entry.
		if len(message.Entries) == 0 && ids.Index(message.GetIndex())+1 >= l.group.lastIndex &&
			(l.writes.isEntryImminent() || !state.mayLackEntries && !h.needsEveryMessage(id) && l.now >= state.watchedUntil) {
			return false
		}
		state.mayLackEntries = false
	default:
		return true
	}
	if state.unansweredSince == 0 && !h.isSuspended {
		state.unansweredSince = l.shared.Runtime.Elapsed()
	}
	return true
}

func countTicks(duration time.Duration) int { return int(duration / TickInterval) }
