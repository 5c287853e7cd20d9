package directory

import (
	"cmp"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

// recordShardEvents compares two successive statuses of a shard.
func (l *leader) recordShardEvents(previous, current *pb.ShardStatus) {
	shard := current.Route.Shard
	// A stored route, which has no load, names a leader of long ago.
	if from, to := ids.NodeID(previous.Route.LeaderNodeId), ids.NodeID(current.Route.LeaderNodeId); from != to && previous.Load != nil {
		transfer := placement.Action{Kind: placement.TransferLeader, Shard: shard.ShardID(), From: from, To: to}
		if m := l.registry.find(from); m != nil {
			transfer.Reason = placement.Reason(m.load.GetUnhealthyReason())
		}
		l.events.endAction(transfer, doneOutcome)
	}
	if shard.Generation == previous.Route.Shard.Generation || shard.IsMoving() {
		return
	}
	move, outcome := placement.Action{Kind: placement.MoveReplica, Shard: shard.ShardID()}, doneOutcome
	for _, replica := range shard.Replicas {
		if previous.Route.Shard.FindReplica(replica.ReplicaID()).GetRole() != pb.Replica_ROLE_VOTER {
			move.To = replica.NodeID()
		}
	}
	for _, replica := range previous.Route.Shard.Replicas {
		switch {
		case shard.FindReplica(replica.ReplicaID()) != nil:
		case replica.IsVoter():
			move.From = replica.NodeID()
		default:
			move.From, move.To = shard.FindReplica(ids.ReplicaID(replica.ReplacesReplicaId)).NodeID(), replica.NodeID()
			outcome = "failed: " + cmp.Or(current.MoveFailureReason, "the move was given up")
		}
	}
	if move.From != move.To {
		l.events.endAction(move, outcome)
	}
}

func (l *leader) recordSplitEvent(split *pb.Split) {
	childIDs := split.ListChildIDs()
	action := placement.Action{Kind: placement.SplitShard, Shard: ids.ShardID(split.ParentId), PartCount: len(childIDs)}
	if split.Automatic {
		action.Reason = "size" // Placement's own reason takes precedence.
	}
	outcome := fmt.Sprintf("done: split %d made shards %d to %d", split.Id, childIDs[0], childIDs[len(childIDs)-1])
	if split.State == pb.Split_STATE_ABORTED {
		outcome = fmt.Sprintf("failed: split %d aborted: %s", split.Id, split.AbortReason)
	}
	l.events.endAction(action, outcome)
}
