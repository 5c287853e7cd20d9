package leadership

import "time"

const (
	// confirmationPeriod outlasts a burst, and the time that idle peers take to measure each other again.
	confirmationPeriod = 1200 * time.Millisecond
	// maxEvidenceStep keeps one pause of the process from counting as lasting slowness.
	maxEvidenceStep = 200 * time.Millisecond
	// A slow node must be healthy for its recovery period. That doubles with each
	// relapse within relapsePeriod, as when the node is slow only under a leader's load.
	minRecoveryPeriod, maxRecoveryPeriod = 10 * time.Second, 5 * time.Minute
	relapsePeriod                        = 3 * maxRecoveryPeriod
)

// verdict turns momentary comparisons into a state that cannot flap.
type verdict struct {
	isSlow bool
	// evidence rises while the node is outperformed, and falls otherwise.
	evidence time.Duration
	// healthyDuration counts from the last strong evidence while the node is slow, and then from its recovery.
	healthyDuration time.Duration
	recoveryPeriod  time.Duration
}

// update takes a comparison that held for elapsed. The peers' measurements are
// older than the node's own by up to two of the longest roundTrip.
func (v *verdict) update(isOutperformed bool, elapsed, roundTrip time.Duration) {
	elapsed = min(elapsed, maxEvidenceStep)
	threshold := confirmationPeriod + 2*roundTrip
	if v.healthyDuration += elapsed; isOutperformed {
		v.evidence = min(v.evidence+elapsed, threshold)
	} else {
		v.evidence = max(v.evidence-elapsed, 0)
	}
	switch {
	case !v.isSlow && isOutperformed && v.evidence >= threshold:
		if v.healthyDuration > relapsePeriod {
			v.recoveryPeriod = 0
		}
		v.isSlow, v.healthyDuration = true, 0
		v.recoveryPeriod = min(max(2*v.recoveryPeriod, minRecoveryPeriod), maxRecoveryPeriod)
	case v.isSlow && v.evidence >= threshold/2:
		v.healthyDuration = 0
	case v.isSlow && v.healthyDuration >= v.recoveryPeriod:
		v.isSlow, v.healthyDuration = false, 0
	}
}
