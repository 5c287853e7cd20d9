package leadership

import "time"

const (
	// confirmationPeriod outlasts a burst. The measurements take another 0.2 s to show a change.
	confirmationPeriod = 800 * time.Millisecond
	// maxEvidenceStep keeps one pause of the process from counting as lasting slowness.
	maxEvidenceStep = 200 * time.Millisecond
	// A slow node must be healthy for its recovery period. That doubles with each
	// relapse within relapsePeriod, as when the node is slow only under a leader's load.
	minRecoveryPeriod, maxRecoveryPeriod = 10 * time.Second, 5 * time.Minute
	relapsePeriod                        = 3 * maxRecoveryPeriod
	// While a node is outperformed, its uncommitted entries are limited to suspectBytes, because a
	// transfer waits for them to cross the link. Around the end of confirmationPeriod, the limit
	// is drainedBytes. If its own entries were filling the link, that ends the suspicion.
	suspectBytes, drainedBytes = 2 << 20, 128 << 10
)

// verdict turns momentary comparisons into a state that cannot flap.
type verdict struct {
	isSlow bool
	// evidence rises while the node is outperformed, and falls otherwise.
	evidence time.Duration
	// suspectDuration is for how long it has been outperformed without interruption.
	suspectDuration time.Duration
	// suspicionStart is when evidence last began to rise from zero.
	suspicionStart time.Duration
	// healthyDuration counts from the last strong evidence while the node is slow, and then from its recovery.
	healthyDuration time.Duration
	recoveryPeriod  time.Duration
}

// update takes a comparison that held for elapsed. isConfirmed means that it also
// holds by recent round trips alone.
func (v *verdict) update(isOutperformed, isConfirmed bool, elapsed, now time.Duration) {
	elapsed = min(elapsed, maxEvidenceStep)
	if v.evidence == 0 {
		v.suspicionStart = now
	}
	if v.healthyDuration += elapsed; isOutperformed {
		v.evidence = min(v.evidence+elapsed, confirmationPeriod)
		v.suspectDuration += elapsed
	} else {
		v.suspectDuration = 0
		v.evidence = max(v.evidence-elapsed, 0)
	}
	switch {
	case !v.isSlow && isConfirmed && v.evidence >= confirmationPeriod:
		if v.healthyDuration > relapsePeriod {
			v.recoveryPeriod = 0
		}
		v.isSlow, v.healthyDuration = true, 0
		v.recoveryPeriod = min(max(2*v.recoveryPeriod, minRecoveryPeriod), maxRecoveryPeriod)
	case v.isSlow && v.evidence >= confirmationPeriod/2:
		v.healthyDuration = 0
	case v.isSlow && v.healthyDuration >= v.recoveryPeriod:
		v.isSlow, v.healthyDuration = false, 0
	}
}

func (v *verdict) getMaxUncommittedBytes() int {
	switch {
	case v.suspectDuration == 0:
		return 0
	case v.suspectDuration < confirmationPeriod/2, v.suspectDuration >= confirmationPeriod*3/2:
		return suspectBytes
	}
	return drainedBytes
}
