package directory

import (
	"cmp"
	"fmt"
	"slices"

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
	l.recordMoveEvents(previous.Route.Shard, current)
}

// recordMoveEvents records the moves that have ended since the descriptor previous.
func (l *leader) recordMoveEvents(previous *pb.Shard, current *pb.ShardStatus) {
	shard := current.Route.Shard
	endMove := func(from, to *pb.Replica, outcome string) {
		l.events.endAction(placement.Action{Kind: placement.MoveReplica, Shard: shard.ShardID(), From: from.NodeID(), To: to.NodeID()}, outcome)
	}
	var removedVoters []*pb.Replica
	for _, replica := range previous.Replicas {
		switch {
		case shard.FindReplica(replica.ReplicaID()) != nil:
		case replica.IsVoter():
			removedVoters = append(removedVoters, replica)
		default:
			endMove(previous.FindReplica(ids.ReplicaID(replica.ReplacesReplicaId)), replica,
				"failed: "+cmp.Or(current.MoveFailureReason, "the move was given up"))
		}
	}
	for _, added := range listNewVoters(previous, shard) {
		var replaced *pb.Replica
		if replacedID := previous.FindReplica(added.ReplicaID()).GetReplacesReplicaId(); len(removedVoters) > 0 {
			// Only a learner names the voter that it replaces.
			index := max(slices.IndexFunc(removedVoters, func(voter *pb.Replica) bool {
				return voter.ReplicaId == replacedID || replacedID == 0 && voter.Role == pb.Replica_ROLE_OUTGOING
			}), 0)
			replaced = removedVoters[index]
			removedVoters = slices.Delete(removedVoters, index, index+1)
		}
		endMove(replaced, added, doneOutcome)
	}
	for _, removed := range removedVoters {
		endMove(removed, nil, doneOutcome)
	}
}

// listNewVoters returns the members of shard whose moves have completed since the descriptor previous.
func listNewVoters(previous, shard *pb.Shard) []*pb.Replica {
	return slices.DeleteFunc(slices.Clone(shard.Replicas), func(replica *pb.Replica) bool {
		return replica.Role != pb.Replica_ROLE_VOTER || previous.FindReplica(replica.ReplicaID()).GetRole() == pb.Replica_ROLE_VOTER
	})
}

func (l *leader) recordSplitEvent(split *pb.Split) {
	if split.IsMerge() {
		l.recordMergeEvent(split)
		return
	}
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

func (l *leader) recordMergeEvent(merge *pb.Split) {
	outcome := fmt.Sprintf("done: merge %d made shard %d", merge.Id, merge.LeftId)
	if merge.State == pb.Split_STATE_ABORTED {
		outcome = fmt.Sprintf("failed: merge %d aborted: %s", merge.Id, merge.AbortReason)
	}
	l.events.endAction(placement.Action{Kind: placement.MergeShards, Shard: ids.ShardID(merge.ParentId), Next: ids.ShardID(merge.Parents[1].Id)}, outcome)
}
