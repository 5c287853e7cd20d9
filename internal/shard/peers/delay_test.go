package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueingDelayExcludesDistance(t *testing.T) {
	var trips roundTrips
	var now time.Duration
	observeFor := func(duration, roundTrip time.Duration) float64 {
		for end := now + duration; now < end; now += pingInterval {
			trips.addSample(now, now+roundTrip)
		}
		return float64(trips.queueingDelay) / float64(time.Millisecond)
	}
	require.Zero(t, observeFor(time.Minute, 80*time.Millisecond))
	require.InDelta(t, 30, observeFor(time.Minute, 110*time.Millisecond), 1)
	require.InDelta(t, 0, observeFor(baseRoundTripLifetime, 110*time.Millisecond), 1, "the path has become longer")
	trips.addSample(now-time.Hour, now)
	require.InDelta(t, 0, observeFor(10*time.Second, 110*time.Millisecond), 1, "one late reply")
}
