package replica

import (
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// Leading costs a node three to four times the CPU of following, so from
	// minCPUChoiceRate requests a second on, a shard needs the follower with the
	// most headroom. Quieter shards spread over all followers.
	minCPUChoiceRate = 5000
	// CPU utilizations count as equal within this ratio.
	cpuUtilizationTolerance = 1.25
	// cpuAverageTicks spans a few flushes of a busy shard.
	cpuAverageTicks = 100
)

// followerUsage is what a follower's heartbeat responses say about its capacity to lead.
type followerUsage struct {
	storagePressure, cpuUtilization float64
	// meanCPUUtilization averages cpuUtilization, which each flush raises for a moment.
	meanCPUUtilization float64
	tickCount          int
}

func (u *followerUsage) tick() {
	u.tickCount = min(u.tickCount+1, cpuAverageTicks)
	u.meanCPUUtilization += (u.cpuUtilization - u.meanCPUUtilization) / float64(u.tickCount)
}

// hasStorageBacklog reports whether the member, as leader, would admit fewer
// writes than this one does. A catch-up leaves such a backlog, because a node
// writes its log before it flushes.
func (f *followers) hasStorageBacklog(id ids.ReplicaID) bool {
	return f.get(id).usage.storagePressure > f.leader.replica.GetStoragePressure()
}

// listSuccessors returns the eligible voters that could best take over the leader's load.
func (t *leaderTransfer) listSuccessors() (successors []ids.ReplicaID) {
	l := t.leader
	for _, member := range l.replica.applied.Shard.Replicas {
		if id := member.ReplicaID(); member.Role == pb.Replica_ROLE_VOTER && id != l.replica.id && t.isEligible(id) {
			successors = append(successors, id)
		}
	}
	if l.hasVoterWithDiskSpace() {
		successors = slices.DeleteFunc(successors, func(id ids.ReplicaID) bool { return !l.shared.Peers.HasDiskSpace(l.group.findNode(id)) })
	}
	keepLowest := func(tolerance float64, getValue func(followerUsage) float64) {
		lowest := math.Inf(1)
		for _, id := range successors {
			lowest = min(lowest, getValue(l.followers.get(id).usage))
		}
		successors = slices.DeleteFunc(successors, func(id ids.ReplicaID) bool {
			return getValue(l.followers.get(id).usage) > tolerance*lowest
		})
	}
	keepLowest(1, func(usage followerUsage) float64 { return usage.storagePressure })
	if l.load.load.AdmittedPerSecond() >= minCPUChoiceRate {
		keepLowest(cpuUtilizationTolerance, func(usage followerUsage) float64 { return usage.meanCPUUtilization })
	}
	return successors
}
