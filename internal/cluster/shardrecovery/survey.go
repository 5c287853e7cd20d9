package shardrecovery

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// ReplicaLog is what the log of one running replica leads to.
type ReplicaLog struct {
	// CommittedTxns is the table at the commit index. Txns is that at the last index in a lost shard, and otherwise the same.
	CommittedTxns, Txns *txntable.Table
	// UncommittedWrites holds the keys that the entries between the two write.
	UncommittedWrites []keys.Range
}

func overlapsAny(shards []*pb.Shard, span keys.Range) bool {
	return slices.ContainsFunc(shards, func(shard *pb.Shard) bool { return shard.ShardID() != ids.SystemShard && shard.Range().Overlaps(span) })
}

func containsKey(shards []*pb.Shard, key []byte) bool {
	return slices.ContainsFunc(shards, func(shard *pb.Shard) bool { return shard.ShardID() != ids.SystemShard && shard.Range().Contains(key) })
}

// DescribeLosses adds to state what the report needs for lostShards. The node has replicaCount replicas. LimitTxnChanges must follow.
func DescribeLosses(state *recoverypb.ReplicaState, log ReplicaLog, lostShards []*pb.Shard, replicaCount int) {
	if len(lostShards) == 0 || state.Shard.ShardID() == ids.SystemShard {
		return
	}
	for intent := range log.Txns.Intents {
		if containsKey(lostShards, intent.Attempt.Home) || containsKey(lostShards, intent.Locks[0].Key) {
			state.TxnChanges = append(state.TxnChanges, &statepb.TxnChange{Intent: intent})
		}
	}
	isLost := func(participant *pb.TxnParticipant) bool { return containsKey(lostShards, participant.Key) }
	for decision := range log.Txns.Decisions {
		if decision.CommitVersion != 0 && (containsKey(lostShards, decision.Attempt.Home) || slices.ContainsFunc(decision.Participants, isLost)) {
			state.TxnChanges = append(state.TxnChanges, &statepb.TxnChange{Decision: decision})
			if log.CommittedTxns.FindDecision(decision.Attempt.ID()) == nil {
				state.UncommittedDecisions = append(state.UncommittedDecisions, decision.Attempt)
			}
		}
	}
	links := slices.DeleteFunc(log.Txns.ListLinks(state.Shard.Range()), func(link *pb.TxnLink) bool {
		return !slices.ContainsFunc(link.Others, func(other *pb.TxnLink) bool { return overlapsAny(lostShards, other.Range()) })
	})
	state.Links = limitLinks(links, maxRangeBytes/replicaCount)
	// The few ancestors of a lost shard that a node can hold are frozen, and so have no uncommitted writes.
	state.UncommittedRanges = coverRanges(log.UncommittedWrites, maxRangeBytes/min(replicaCount, len(lostShards)))
}
