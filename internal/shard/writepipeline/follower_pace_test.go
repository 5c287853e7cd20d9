package writepipeline

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerPressureSlowsEntriesButNeverStopsThem(t *testing.T) {
	const interval, offeredRate = 50 * time.Millisecond, 20e6
	var pace FollowerPace
	var now time.Duration
	runFor := func(duration time.Duration, pressure float64) float64 {
		for end := now + duration; now < end; {
			now += interval
			rate := min(offeredRate, pace.GetBytesPerSecond())
			pace.Update(FollowerSample{AppliedBytes: int64(rate * interval.Seconds()), StoragePressure: pressure}, now)
		}
		return pace.GetBytesPerSecond()
	}
	require.Equal(t, math.Inf(1), runFor(time.Minute, 0))
	require.Greater(t, runFor(time.Minute, 0.5), offeredRate)
	require.InDelta(t, 0.45, runFor(time.Second, 2)/offeredRate, 0.05)
	require.EqualValues(t, minFollowerBytesPerSecond, runFor(2*time.Minute, 2))
	require.Equal(t, math.Inf(1), runFor(interval, 0))
}
