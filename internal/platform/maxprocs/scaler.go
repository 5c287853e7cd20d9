package maxprocs

import (
	"math"
	"time"

	"github.com/finchline/splitkv/internal/platform/runqueue"
)

const (
	// A limit is lifted once the last two sampleIntervals have used maxUtilization of
	// its processors, or goroutines have waited for maxDelay. The runtime preempts after 10 ms.
	sampleInterval = 20 * time.Millisecond
	maxUtilization = 0.95
	maxDelay       = 8 * time.Millisecond
	// Each windowDuration can lower the limit to what its load would fill to targetUtilization.
	windowDuration    = 250 * time.Millisecond
	targetUtilization = 0.75
	// Frequent bursts need a limit that absorbs them. So if a limit is lifted within repeatInterval of the
	// last floor's end, the next is twice as high, for a time that doubles up to maxFloorDuration.
	repeatInterval, maxFloorDuration = time.Second, 4 * time.Second
	// A process that uses under minUsedCores has nothing to save, and gets no limit.
	minUsedCores = 0.05
	// A higher limit saves under a tenth of the CPU, and each flush or collection that meets it delays requests.
	maxLimit = 3
)

// sample holds cumulative readings.
type sample struct {
	time    time.Time
	cpuTime time.Duration
	delays  *runqueue.Delays
}

func (s sample) getUsedCoresSince(earlier sample) float64 {
	return float64(s.cpuTime-earlier.cpuTime) / float64(s.time.Sub(earlier.time))
}

// scaler lowers the limit by steps, and lifts it whole: a surge's size is unknown while the limit holds it back.
type scaler struct {
	// limit is a number of processors, or zero for none.
	limit int
	// recent has the last two samples, the older first.
	recent      []sample
	windowStart sample
	// floor is the lowest limit until floorEnd.
	floor         int
	floorEnd      time.Time
	floorDuration time.Duration
}

func (s *scaler) getSampleInterval() time.Duration {
	if s.limit == 0 {
		return windowDuration
	}
	return sampleInterval
}

func (s *scaler) discardSamples() { s.recent = s.recent[:0] }

func (s *scaler) update(latest sample, processorCount int) {
	switch {
	case len(s.recent) == 0:
	case s.limit != 0 && s.isSaturated(latest):
		s.liftLimit(latest.time)
	case latest.time.Sub(s.windowStart.time) < windowDuration:
		s.recent = append(s.recent[len(s.recent)-1:], latest)
		return
	default:
		s.lowerLimit(latest, processorCount)
	}
	s.recent, s.windowStart = append(s.recent[max(len(s.recent)-1, 0):], latest), latest
}

// isSaturated needs the delays for goroutines that block in system calls, and for cores that other processes take.
func (s *scaler) isSaturated(latest sample) bool {
	previous := s.recent[len(s.recent)-1]
	return latest.time.Sub(previous.time) >= sampleInterval+maxDelay || latest.delays.GetP99Since(previous.delays) >= maxDelay ||
		len(s.recent) > 1 && latest.getUsedCoresSince(s.recent[0]) >= maxUtilization*float64(s.limit)
}

func (s *scaler) liftLimit(now time.Time) {
	if now.Sub(s.floorEnd) < repeatInterval {
		s.floorDuration = min(2*max(s.floorDuration, windowDuration), maxFloorDuration)
	} else {
		s.floorDuration = 0
	}
	s.limit, s.floor, s.floorEnd = 0, 2*s.limit, now.Add(s.floorDuration)
}

func (s *scaler) lowerLimit(latest sample, processorCount int) {
	usedCores := latest.getUsedCoresSince(s.windowStart)
	neededCount := int(math.Ceil(usedCores / targetUtilization))
	if latest.time.Before(s.floorEnd) {
		neededCount = max(neededCount, s.floor)
	}
	if usedCores < minUsedCores {
		s.limit = 0
	} else if neededCount < min(processorCount, maxLimit+1) && latest.delays.GetP99Since(s.windowStart.delays) < maxDelay/2 {
		s.limit = neededCount
	}
}
