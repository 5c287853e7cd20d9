package rounds

import (
	"sync/atomic"
	"time"
)

// A frame costs a node as much as serving a request, and a light client sends one for each. So a node that runs out
// of cores asks its clients to gather requests, which makes each request cheaper just when CPU is short.
// See journal/gathering-under-saturation.md.
const (
	minSaturationDelay, maxSaturationDelay = 50 * time.Millisecond, 100 * time.Millisecond
	// The delay doubles with each sample that has a backlog and busyUtilization. It loses 1/decayDivisor
	// with each that has no backlog, unless the cores have fullUtilization even so.
	busyUtilization, fullUtilization, decayDivisor = 0.75, 0.95, 4
	// Below minFrameRate a second for each core, or from maxFrameRequests in a frame, frames are not what takes the CPU.
	// Gathering itself divides that rate, so it continues down to minGatheredFrameRate.
	minFrameRate, minGatheredFrameRate, maxFrameRequests = 5000, 1000, 8
)

// saturationDelay is the client delay that a lack of CPU calls for. One goroutine at a time calls addSample.
type saturationDelay struct {
	frameCount, requestCount atomic.Int64
	// delay holds a time.Duration.
	delay atomic.Int64
}

func (s *saturationDelay) addSample(coreUtilization float64, hasBacklog bool, coreCount int, interval time.Duration) {
	frameCount, requestCount, delay := s.frameCount.Swap(0), s.requestCount.Swap(0), time.Duration(s.delay.Load())
	frameRate := float64(frameCount) / float64(coreCount) / interval.Seconds()
	switch {
	case !hasBacklog && coreUtilization < fullUtilization || frameRate < minGatheredFrameRate:
		if delay -= delay / decayDivisor; delay < minSaturationDelay/4 {
			delay = 0
		}
	case hasBacklog && coreUtilization >= busyUtilization && frameRate >= minFrameRate && requestCount < maxFrameRequests*frameCount:
		delay = min(max(2*delay, minSaturationDelay), maxSaturationDelay)
	}
	s.delay.Store(int64(delay))
}

// CountFrame records one frame of a client, with requestCount requests.
func (p *Pacer) CountFrame(requestCount int) {
	p.saturation.frameCount.Add(1)
	p.saturation.requestCount.Add(int64(requestCount))
}

// RecordLoad takes the busy share of the node's cores, with whoever's work, in the interval since the last call.
// hasBacklog says that requests have waited for credit throughout it.
func (p *Pacer) RecordLoad(coreUtilization float64, hasBacklog bool, interval time.Duration) {
	p.saturation.addSample(coreUtilization, hasBacklog, p.coreCount, interval)
}

// GetClientDelay returns for how long clients should gather requests.
// It is zero unless round trips have extended the interval, or the cores are saturated.
func (p *Pacer) GetClientDelay() time.Duration {
	return time.Duration(max(p.clientDelay.Load(), p.saturation.delay.Load()))
}
