package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/election"
	"github.com/finchline/splitkv/internal/shard/peers"
)

// A leader whose Raft queue is stuck wakes its followers each stuckTicks.
const stuckTicks = 3

// minStuckDuration is about as long as an election takes to replace a silent leader.
const minStuckDuration = 12 * TickInterval

// leaderWatchTicks is how long a follower watches its leader's node after a request. A failure shows only at
// the next ping, so every follower must watch for that much longer to notice one within quiesceTicks.
const leaderWatchTicks = quiesceTicks + int32(peers.WatchedPingInterval/TickInterval)

// Tick advances the replica's timers by TickInterval. It posts no task for a quiescent replica.
func (r *Replica) Tick() {
	if r.watchTicks.Load() > 0 {
		r.watchLeader()
	}
	if r.quiescent.Load() {
		return
	}
	if count := r.unservedTicks.Add(1); count == 1 {
		postTime := r.shared.Runtime.Elapsed()
		r.post(func() { r.tick(postTime) })
	} else if count%stuckTicks == 0 && r.View().IsLeader && r.shared.Peers.GetTimeoutExtension(0) <= time.Duration(count)*TickInterval {
		r.sendWakes(&peerpb.Wake{}) // Its node answers pings, so a quiescent follower would wait for ever.
	}
}

// IsStuck reports whether the Raft queue has run no tick for so long that other voters replace a leader.
func (r *Replica) IsStuck() bool {
	duration := time.Duration(r.unservedTicks.Load()) * TickInterval
	return duration > minStuckDuration && len(r.View().Shard.GetReplicas()) > 1 && duration > minStuckDuration+r.shared.Peers.GetTimeoutExtension(0)
}

// NeedsTicks reports whether the replica has a timer that runs.
func (r *Replica) NeedsTicks() bool { return !r.quiescent.Load() || r.watchTicks.Load() > 0 }

// watchLeader lets a follower with recent traffic find its leader's failure as
// fast as with heartbeats, by pings that all shards of the two nodes share.
func (r *Replica) watchLeader() {
	view := r.View()
	if !r.quiescent.Load() || view.Leader == 0 || view.IsLeader {
		r.watchTicks.Add(-1)
		return
	}
	switch silence := r.shared.Peers.Watch(view.Leader); {
	case silence < peers.WatchedPingInterval: // A watch does not end while a ping is unanswered.
		r.watchTicks.Add(-1)
	case silence >= election.SuspicionTicks*TickInterval+r.shared.Peers.GetTimeoutExtension(view.Leader):
		r.post(r.wake)
	}
}

// wake restarts the timers of a quiescent replica, and a leader's heartbeats.
func (r *Replica) wake() {
	wasQuiescent := r.quiescent.Swap(false)
	if r.leader != nil {
		r.leader.idleTicks, r.leader.heartbeats.isSuspended = 0, false
	} else if node := r.View().Leader; wasQuiescent && node != 0 && r.watchTicks.Load() > 0 {
		r.election.timer.Resume(countTicks(r.shared.Peers.Watch(node)))
	}
}

// ExpectHeartbeat reports that a request is on its way to the leader. If that
// does not wake a quiescent leader, an election follows, seconds before the
// silence of the leader's node would cause one.
func (r *Replica) ExpectHeartbeat() {
	if r.quiescent.Load() {
		r.post(r.wake)
	}
}

// sendWakes sends wake to the other members. Any task may call it.
func (r *Replica) sendWakes(wake *peerpb.Wake) {
	for _, member := range r.View().Shard.Replicas {
		if member.ReplicaID() != r.id {
			r.shared.Host.Send(member.NodeID(), &peerpb.ReplicaMessage{
				ShardId: uint64(r.shardID), FromReplicaId: uint64(r.id), ToReplicaId: member.ReplicaId, Wake: wake,
			})
		}
	}
}

// announceResignation follows the end of a leader. If it stepped down because it
// hears nobody, its followers may still hear it, and need not wait for their timeouts.
func (l *leader) announceResignation() {
	if l.group.term == l.term && l.group.leaderID == 0 {
		l.replica.sendWakes(&peerpb.Wake{ResignedTerm: uint64(l.term)})
	}
}

func (r *Replica) receiveWake(sender ids.ReplicaID, wake *peerpb.Wake) {
	wasSuspended := r.leader != nil && r.leader.heartbeats.isSuspended
	if r.wake(); wasSuspended {
		r.group.raft.SendHeartbeats()
	} else if sender == r.group.leaderID && ids.Term(wake.ResignedTerm) == r.group.term {
		r.election.suspectLeader(false)
	}
}
