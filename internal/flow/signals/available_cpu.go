package signals

import (
	"slices"
	"time"
)

const (
	// The kernel's work on a node's packets, a tunnel's, and the hypervisor's steal all grow with the node's own
	// work. Up to maxInducedRatio times that work counts as such, and the rest as a competitor's fixed load.
	maxInducedRatio = 2
	// priorUtilization is added to the node's own work, so that the noise of an idle machine induces nothing.
	priorUtilization = 0.1
	// A competitor uses all that the node leaves, but the scheduler would give the node minFairShare if it needed that.
	minFairShare = 0.25
	// A process's CPU time includes some of the steal, and its tasks wait for each other's stolen cores. So steal above
	// toleratedStolenShare also discounts that time.
	toleratedStolenShare = 0.25
	// coreUsageHalfLife spans a flush or a collection.
	coreUsageHalfLife = time.Second
	// Estimates within cpuTolerance of each other may differ only by their nodes' present roles.
	cpuTolerance = 1.6
	// minRecoveredCPURatio is the part of a healthy node's CPU at which a starved one has recovered.
	minRecoveredCPURatio = 0.75
)

// CoreUsage divides the time of the cores on which a process may run. Each field is a number of cores.
type CoreUsage struct {
	Total float64
	// Own is the process's part, and Stolen the hypervisor's. The kernel and other processes use what is not Idle.
	Own, Idle, Stolen float64
}

// EstimateAvailableShare returns the fraction of its coreLimit cores that the process could use if it had the work.
func (u CoreUsage) EstimateAvailableShare(coreLimit float64) float64 {
	if u.Total == 0 {
		return 1
	}
	induced := min(max(u.Total-u.Own-u.Idle, 0), maxInducedRatio*u.Own)
	own, unstolenShare := u.Own+priorUtilization*u.Total, 1-u.Stolen/u.Total
	coreCount := u.Own*min(unstolenShare/(1-toleratedStolenShare), 1) + u.Idle*own/(own+induced)
	return min(max(coreCount/coreLimit, minFairShare*unstolenShare), 1)
}

// AddSample makes u a moving average that includes sample, which covers elapsed.
func (u *CoreUsage) AddSample(sample CoreUsage, elapsed time.Duration) {
	if u.Total == 0 {
		*u = sample
	}
	weight := 1 - GetDecayFactor(elapsed, coreUsageHalfLife)
	u.Total += weight * (sample.Total - u.Total)
	u.Own += weight * (sample.Own - u.Own)
	u.Idle += weight * (sample.Idle - u.Idle)
	u.Stolen += weight * (sample.Stolen - u.Stolen)
}

// GetCPURatio returns available / otherAvailable for two nodes' available CPU, as shares or as numbers of cores.
// It is exactly 1 if either is unknown, or if neither clearly has more.
func GetCPURatio(available, otherAvailable float64) float64 {
	if lower := min(available, otherAvailable); lower > 0 && max(available, otherAvailable) >= cpuTolerance*lower {
		return available / otherAvailable
	}
	return 1
}

// FindHealthyCPU sorts some nodes' available CPU, and returns that of a healthy node, or zero without any. That
// is the upper quartile, since a tunnel or a hypervisor may take much of most machines.
func FindHealthyCPU(available []float64) float64 {
	if len(available) == 0 {
		return 0
	}
	slices.Sort(available)
	return available[3*len(available)/4]
}

// IsStarved reports whether a node's available CPU is clearly less than healthy, or if it wasStarved, not yet near it.
func IsStarved(available, healthy float64, wasStarved bool) bool {
	return GetCPURatio(available, healthy) < 1 || wasStarved && available > 0 && available < minRecoveredCPURatio*healthy
}
