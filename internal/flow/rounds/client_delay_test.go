package rounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadSample repeats for a number of samples of 250 ms.
type loadSample struct {
	coreUtilization           float64
	hasBacklog                bool
	frameCount, frameRequests int
}

func (s loadSample) recordOn(pacer *Pacer, sampleCount int) time.Duration {
	for range sampleCount {
		for range s.frameCount {
			pacer.CountFrame(s.frameRequests)
		}
		pacer.RecordLoad(s.coreUtilization, s.hasBacklog, 250*time.Millisecond)
	}
	return pacer.GetClientDelay()
}

func TestClientsGatherOnlyIfSmallFramesAddToABacklog(t *testing.T) {
	require.Equal(t, minSaturationDelay, loadSample{1, true, 5000, 1}.recordOn(NewPacer(1), 1))
	require.Equal(t, maxSaturationDelay, loadSample{1, true, 5000, 1}.recordOn(NewPacer(1), 8))
	for name, sample := range map[string]loadSample{
		"no backlog": {1, false, 5000, 1}, "stalled shard": {0.3, true, 5000, 1}, "large frames": {1, true, 2000, 14}, "few frames": {1, true, 500, 1},
	} {
		require.Zero(t, sample.recordOn(NewPacer(1), 8), name)
	}
}

func TestClientDelayEndsWithSaturationAndBacklog(t *testing.T) {
	pacer := NewPacer(1)
	loadSample{1, true, 5000, 1}.recordOn(pacer, 2)
	require.Equal(t, maxSaturationDelay, loadSample{0.5, true, 1000, 5}.recordOn(pacer, 20))
	require.Zero(t, loadSample{0.5, false, 1000, 5}.recordOn(pacer, 8))
}
