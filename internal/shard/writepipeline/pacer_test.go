package writepipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingDelayEndsWithThePressureThatSetIt(t *testing.T) {
	const now = time.Minute
	var pacer entryPacer
	pacer.countEntry(1, maxEntryBytes, now)
	require.Less(t, pacer.getDueTime(maxEntryBytes), now, "without pressure a full entry never waits")
	require.Equal(t, now+spacingPerWrite, pacer.getDueTime(1))

	pacer.setPressure(0.9, now)
	pacer.countEntry(1, maxEntryBytes, now)
	delayedTime := pacer.getDueTime(maxEntryBytes)
	require.Greater(t, delayedTime, now+500*time.Millisecond)

	pacer.setPressure(0.95, now)
	pacer.setPressure(0.9, now)
	require.Equal(t, delayedTime, pacer.getDueTime(maxEntryBytes), "a rise and a fall cancel")
	pacer.setPressure(0, now)
	require.Less(t, pacer.getDueTime(maxEntryBytes), now+PacingInterval)
}

func TestReadRoundsWaitOnlyWithinTheSpacingOfEntries(t *testing.T) {
	const now = time.Minute
	var pacer entryPacer
	require.Zero(t, pacer.getRoundDelay(now), "a shard without writes")

	pacer.countEntry(2000, 2000, now)
	require.Zero(t, pacer.getRoundDelay(now), "the round leaves with the entry")
	require.Equal(t, maxSpacing*3/4, pacer.getRoundDelay(now+maxSpacing/4))
	require.Zero(t, pacer.getRoundDelay(now+maxSpacing), "no further entry came")
}

func TestSpacingOfEntriesSettlesInProportionToTheRate(t *testing.T) {
	for rate, expected := range map[float64]time.Duration{60_000: 0, 128_000: maxSpacing / 2, 192_000: maxSpacing * 3 / 4, 1e6: maxSpacing} {
		var pacer entryPacer
		spacing := time.Second // as after a stall
		for range 50 {
			pacer.countEntry(int(rate*spacing.Seconds()), 0, 0)
			spacing = pacer.getDueTime(0)
		}
		require.InDelta(t, expected, spacing, float64(2*spacingPerWrite), "at %v writes/s", rate)
	}
}
