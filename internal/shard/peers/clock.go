package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// driftDivisor bounds the error of the monotonic clock's rate, at 1%.
const driftDivisor = 100

// timeBounds brackets a clock that runs on with the local monotonic clock. The
// bracket widens with age, because low runs slow and high runs fast. Both are
// stored as of monotonic time zero, so bounds of any age can be compared.
//
// The local wall clock plays no part. If the monotonic clock stands still, as in
// a frozen virtual machine, low stays true, but high does not.
type timeBounds struct{ low, high ids.Timestamp }

// newReading brackets a clock that read wall between the monotonic times sent and received.
func newReading(wall ids.Timestamp, sent, received time.Duration) timeBounds {
	return timeBounds{wall.Add(received/driftDivisor - received), wall.Add(-sent/driftDivisor - sent)}
}

func (b timeBounds) getAt(elapsed time.Duration) (earliest, latest ids.Timestamp) {
	return b.low.Add(elapsed - elapsed/driftDivisor), b.high.Add(elapsed + elapsed/driftDivisor)
}

// isWide reports whether the bounds are further apart than correct clocks can be.
func (b timeBounds) isWide(elapsed time.Duration) bool {
	earliest, latest := b.getAt(elapsed)
	return latest.Sub(earliest) > maxClockOffset
}

// combineReadings returns the greatest low and the least high that a minority of
// the voters cannot have supplied alone. So a correct clock has reached the one,
// and a correct clock has not passed the other. ok is false without a majority of readings.
func combineReadings(readings map[ids.NodeID]timeBounds, voterCount int) (_ timeBounds, ok bool) {
	maxWrongCount := voterCount / 2
	if len(readings) <= maxWrongCount {
		return timeBounds{}, false
	}
	lows, highs := make([]ids.Timestamp, 0, 8), make([]ids.Timestamp, 0, 8)
	for _, reading := range readings {
		lows, highs = append(lows, reading.low), append(highs, reading.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return timeBounds{lows[len(lows)-1-maxWrongCount], highs[maxWrongCount]}, true
}

// excludeSlowClocks is combineReadings without the clocks that are clearly behind earliest, a time that had been reached
// by elapsed even before they were read. Those are wrong, so fewer of the others can be. A fast clock cannot be
// excluded like that, because a freeze of this node looks the same. ok is false if no clock is slow, or too many are.
func excludeSlowClocks(readings map[ids.NodeID]timeBounds, voterCount int, earliest ids.Timestamp, elapsed time.Duration) (_ timeBounds, ok bool) {
	remaining := maps.Clone(readings)
	maps.DeleteFunc(remaining, func(_ ids.NodeID, reading timeBounds) bool {
		_, latest := reading.getAt(elapsed)
		return earliest.Sub(latest) > 2*maxClockOffset
	})
	slowCount := len(readings) - len(remaining)
	if slowCount == 0 || slowCount > voterCount/2 {
		return timeBounds{}, false
	}
	return combineReadings(remaining, voterCount-2*slowCount)
}
