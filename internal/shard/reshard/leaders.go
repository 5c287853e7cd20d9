package reshard

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// idleChildShare is the load that a child without requests counts as, so that those spread too.
const idleChildShare = 0.001

// followerCostShare is the CPU of a voter that leads no child, relative to one that leads all. A write
// costs a follower a third, and the rest stands for the node's work as a gateway and for other shards.
const followerCostShare = 0.4

// AssignLeaders spreads childCount children over candidates, so that each uses about the same share of its
// CPU. Each also follows all other children, so one with half the CPU of another leads hardly any. Among equals,
// the first gets the busiest child. shares has each child's fraction of recent requests, or is nil.
func AssignLeaders(childCount int, shares []float64, candidates []ids.ReplicaID, getRelativeCPU func(ids.ReplicaID) float64) []ids.ReplicaID {
	if shares == nil {
		shares = slices.Repeat([]float64{1 / float64(childCount)}, childCount)
	}
	order := make([]int, childCount)
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shares[b], shares[a]) })
	leaders, loads := make([]ids.ReplicaID, childCount), make([]float64, len(candidates))
	for _, child := range order {
		utilizations := make([]float64, len(candidates))
		for index, id := range candidates {
			utilizations[index] = (followerCostShare + (1-followerCostShare)*(loads[index]+shares[child])) / getRelativeCPU(id)
		}
		candidate := slices.Index(utilizations, slices.Min(utilizations))
		leaders[child] = candidates[candidate]
		loads[candidate] += shares[child] + idleChildShare
	}
	return leaders
}

// NewCommit returns the entry that commits record, and names each child's first leader.
func NewCommit(record *pb.Split, leaders []ids.ReplicaID) *statepb.Control {
	commit := &statepb.SplitCommit{SplitId: record.Id}
	if record.IsMerge() {
		commit.LeftLeaderReplicaId = uint64(leaders[0])
	} else if len(record.Children) == 0 {
		commit.LeftLeaderReplicaId, commit.RightLeaderReplicaId = uint64(leaders[0]), uint64(leaders[1])
	}
	for index := range record.Children {
		commit.LeaderReplicaIds = append(commit.LeaderReplicaIds, uint64(leaders[index]))
	}
	return &statepb.Control{Command: &statepb.Control_SplitCommit{SplitCommit: commit}}
}

// GetFirstLeader returns the leader that commit names for the child with the given position in key order.
func GetFirstLeader(commit *statepb.SplitCommit, childIndex int) ids.ReplicaID {
	leaders := commit.LeaderReplicaIds
	if len(leaders) == 0 {
		leaders = []uint64{commit.LeftLeaderReplicaId, commit.RightLeaderReplicaId}
	}
	return ids.ReplicaID(leaders[childIndex])
}
