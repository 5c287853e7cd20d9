package replica

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// View is the part of a replica's state that other tasks may read. It is immutable.
type View struct {
	Shard *pb.Shard
	Split *pb.Split
	// Leader is the node that leads in Term, or zero if none is known.
	Leader   ids.NodeID
	Term     ids.Term
	IsLeader bool
	IsFrozen bool
	// IsProvisional is set until a new child is known to exist on a majority.
	IsProvisional bool
	// RecoveryReason says why the replica cannot vote yet; empty if it can.
	RecoveryReason string
}

// Route returns the view as a route. It has a term only once a leader is known,
// and the shard exists on a majority.
func (v *View) Route() *pb.Route {
	if v.Leader == 0 || v.IsProvisional {
		return &pb.Route{Shard: v.Shard, LeaderNodeId: uint64(v.Leader)}
	}
	return &pb.Route{Shard: v.Shard, LeaderNodeId: uint64(v.Leader), Term: uint64(v.Term)}
}

func (r *Replica) publishView() {
	next := View{
		Shard:          r.applied.Shard,
		Split:          r.applied.Split,
		Leader:         r.group.findNode(r.group.leaderID),
		Term:           r.group.term,
		IsLeader:       r.leader != nil,
		IsFrozen:       r.applied.IsFrozen(),
		IsProvisional:  r.isProvisional(),
		RecoveryReason: r.recovery.describeWait(),
	}
	if previous := r.View(); next != *previous {
		published := next
		r.view.Store(&published)
		r.shared.Peers.Replace(previous.Shard, next.Shard)
		if next.Shard != previous.Shard {
			r.recordDescriptor()
		}
		r.publishStatus()
		r.shared.Host.NotifyChange(previous, &published)
	}
}
