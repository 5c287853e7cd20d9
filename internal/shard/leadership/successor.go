package leadership

import (
	"math"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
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

// Usage is what a follower's heartbeat responses say about its capacity to lead.
type Usage struct {
	StoragePressure, CPUUtilization float64
	// meanCPUUtilization averages CPUUtilization, which each flush raises for a moment.
	meanCPUUtilization float64
	tickCount          int
}

// Tick adds the present CPUUtilization to its mean.
func (u *Usage) Tick() {
	u.tickCount = min(u.tickCount+1, cpuAverageTicks)
	u.meanCPUUtilization += (u.CPUUtilization - u.meanCPUUtilization) / float64(u.tickCount)
}

// Candidate is a voter that could lead.
type Candidate struct {
	ID ids.ReplicaID
	Usage
	IsSlow bool
	// AvailableCoreCount is that of its node's Readings.
	AvailableCoreCount float64
}

// SelectSuccessors keeps those of candidates that could best take over requestsPerSecond.
func SelectSuccessors(candidates []Candidate, requestsPerSecond float64) []Candidate {
	if slices.ContainsFunc(candidates, func(candidate Candidate) bool { return !candidate.IsSlow }) {
		candidates = slices.DeleteFunc(candidates, func(candidate Candidate) bool { return candidate.IsSlow })
	}
	var maxCoreCount float64
	for _, candidate := range candidates {
		maxCoreCount = max(maxCoreCount, candidate.AvailableCoreCount)
	}
	candidates = slices.DeleteFunc(candidates, func(candidate Candidate) bool {
		return signals.GetCPURatio(candidate.AvailableCoreCount, maxCoreCount) < 1
	})
	keepLowest := func(tolerance float64, getValue func(Candidate) float64) {
		lowest := math.Inf(1)
		for _, candidate := range candidates {
			lowest = min(lowest, getValue(candidate))
		}
		candidates = slices.DeleteFunc(candidates, func(candidate Candidate) bool { return getValue(candidate) > tolerance*lowest })
	}
	keepLowest(1, func(candidate Candidate) float64 { return candidate.StoragePressure })
	if requestsPerSecond >= minCPUChoiceRate {
		keepLowest(cpuUtilizationTolerance, func(candidate Candidate) float64 { return candidate.meanCPUUtilization })
	}
	return candidates
}
