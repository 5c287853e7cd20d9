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
	// transfer waits for them to cross the link. From drainStart to drainEnd, the limit is
	// drainedBytes. If its own entries were filling the link, that ends the suspicion.
	suspectBytes, drainedBytes = 2 << 20, 64 << 10
	drainStart, drainEnd       = confirmationPeriod / 2, confirmationPeriod * 3 / 2
	// For fullLinkPeriod after such an end, the queue may grow further. So the limit stays at
	// suspectBytes, and a drain lasts until longDrainEnd. A second such end shows that the link is full.
	fullLinkPeriod, longDrainEnd = 3 * time.Second, 2 * confirmationPeriod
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
	// queueTime is when the node last had over twice drainedBytes of uncommitted entries, and queuedRoundTrip its round trip then.
	queueTime, queuedRoundTrip time.Duration
	// For fullLinkPeriod, hasDrained follows a drain that ended a suspicion, and isLinkFull a second one.
	drainTime              time.Duration
	hasDrained, isLinkFull bool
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

// observeQueue precedes update. roundTrip is that of the node's best link.
func (v *verdict) observeQueue(isOutperformed bool, uncommittedBytes int, roundTrip, now time.Duration) {
	if uncommittedBytes > 2*drainedBytes {
		v.queueTime, v.queuedRoundTrip = now, roundTrip
	}
	isDraining := v.suspectDuration >= drainStart && v.suspectDuration < v.getDrainEnd() && v.queueTime > now-v.suspectDuration
	if isDraining && !isOutperformed && roundTrip < v.queuedRoundTrip/2 {
		v.drainTime, v.hasDrained, v.isLinkFull = now, true, v.hasDrained
	} else if now-v.drainTime > fullLinkPeriod {
		v.hasDrained, v.isLinkFull = false, false
	}
}

func (v *verdict) getDrainEnd() time.Duration {
	if v.hasDrained {
		return longDrainEnd
	}
	return drainEnd
}

// mayIncludeOwnQueue reports whether a round trip that began at startTime may have waited behind the node's own entries.
func (v *verdict) mayIncludeOwnQueue(startTime time.Duration) bool {
	return v.suspectDuration < confirmationPeriod || v.hasDrained && v.suspectDuration < longDrainEnd && startTime < v.queueTime+maxEvidenceStep
}

func (v *verdict) getMaxUncommittedBytes() int {
	switch {
	case v.suspectDuration == 0 && !v.hasDrained:
		return 0
	case v.suspectDuration < drainStart, v.suspectDuration >= v.getDrainEnd():
		return suspectBytes
	}
	return drainedBytes
}
