package writepipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingDelayEndsWithThePressureThatSetIt(t *testing.T) {
	const now = time.Minute
	var pacer entryPacer
	pacer.countEntry(maxEntryBytes, now)
	require.Less(t, pacer.pacedTime, now, "without pressure an entry never waits")

	pacer.setPressure(0.9, now)
	pacer.countEntry(maxEntryBytes, now)
	delayedTime := pacer.pacedTime
	require.Greater(t, delayedTime, now+500*time.Millisecond)

	pacer.setPressure(0.95, now)
	pacer.setPressure(0.9, now)
	require.Equal(t, delayedTime, pacer.pacedTime, "a rise and a fall cancel")
	pacer.setPressure(0, now)
	require.Less(t, pacer.pacedTime, now+PacingInterval)
}
