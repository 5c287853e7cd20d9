package credit

import (
	"time"

	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// batchingDelay covers the spacing of entries and frames, which exceeds the commit time of a fast disk.
	batchingDelay = 10 * time.Millisecond
	// A write takes up to serviceRoundCount round trips to the followers without any backlog:
	// one for the time and one for its entry, and the wait for the previous one of each.
	serviceRoundCount = 4
	// On saturated cores, a round takes longer the more is in flight, so credits would raise themselves
	// without end. It then counts as at most maxSaturatedRoundDuration.
	maxSaturatedRoundDuration = 20 * time.Millisecond
	// maxCostPerCore is what one core serves in serviceRoundCount such rounds. Less in flight cannot be the cause of longer ones.
	maxCostPerCore = 5000
	// On a saturated disk, a fetch takes longer the more are running. It counts as at most maxFetchDuration.
	maxFetchDuration = 500 * time.Millisecond
	// Queues may raise the latency to a request's timeout divided by timeoutDivisor. A saturated
	// core commits faster with less in flight, and a write that commits too late ends as unknown.
	timeoutDivisor = 4
)

// Service describes how a leader has lately served one class of requests, without their waits in its queues.
type Service struct {
	// RoundDuration is the mean time that the shard's majority takes for one step: to commit an entry, or to confirm the time or a read.
	RoundDuration time.Duration
	// MinDuration is the sum of the recent minima of the steps that a request takes.
	MinDuration time.Duration
	// FetchDuration is the mean time to read the rows of writes.
	FetchDuration time.Duration
	// SaturatedCoreCount is how many cores the node's process gets, or zero while it has headroom.
	SaturatedCoreCount float64
}

// Sample describes requests of one flow that are being answered.
type Sample struct {
	Source Source
	Class  admission.Class
	Service
	// InFlightCost is what the flow had in flight when it sent them.
	InFlightCost int
	// ServedShare is the fraction of them that was not refused, and LateShare that which was refused because too little of its timeout was left.
	ServedShare, LateShare float64
	// Transit is the round trip to the sender, and Residence the time since their arrival.
	Transit, Residence time.Duration
	// SenderWait is how long they had waited for credit, and Timeout what was then left of theirs, or zero.
	SenderWait, Timeout time.Duration
}

func (s *Sample) getLatency() time.Duration { return max(s.Transit+s.Residence, time.Microsecond) }

// getTargetLatency returns the latency of requests that wait in no queue that less credit would shorten.
// nodeCost is what all flows have in flight to the node.
func (s *Sample) getTargetLatency(minTransit time.Duration, nodeCost int) time.Duration {
	baseLatency := s.Transit*3/2 + batchingDelay
	target := baseLatency + serviceRoundCount*s.RoundDuration + min(s.FetchDuration, maxFetchDuration)
	if s.SaturatedCoreCount > 0 {
		// The node would have this latency at its present rates, with maxCostPerCore in flight.
		fullLatency := time.Duration(float64(s.getLatency()) * s.SaturatedCoreCount * maxCostPerCore / float64(nodeCost))
		target = min(target, max(baseLatency+serviceRoundCount*maxSaturatedRoundDuration, fullLatency))
	}
	if s.Timeout == 0 {
		return target
	}
	// No credit shortens the distances. Their means would include the queue, and so grow with it.
	return min(target, max(s.Timeout/timeoutDivisor, (minTransit+s.MinDuration)*3/2+batchingDelay))
}
