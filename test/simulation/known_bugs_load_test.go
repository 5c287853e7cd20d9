package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// Each write takes about 100 ms, and no resource has a limit. The credits' target latency is a quarter of the timeout.
func TestKnownBugCreditsRejectWritesOfIdleLeaderAcrossZones(t *testing.T) {
	t.Parallel()
	const writesPerSecond, shortTimeout = 16_000, 200 * time.Millisecond
	measureRejectedShare := func(timeout time.Duration) float64 {
		s := newScenario(t, 1, []scenarioOption{withUniformDisks})
		s.delayAllLinks(20 * time.Millisecond)
		load := s.startSurge(writesPerSecond, timeout)
		s.RunFor(1500 * time.Millisecond)
		clear(load.outcomeCounts)
		s.RunFor(time.Second)
		return float64(load.outcomeCounts[pb.Outcome_OUTCOME_REJECTED]) / writesPerSecond
	}
	require.Zero(t, measureRejectedShare(time.Second))
	share := measureRejectedShare(shortTimeout)
	knownbugs.ExpectFailure(t, "LOAD-40", share > 0.05, fmt.Sprintf("%.0f%% of the writes with a timeout of %v were rejected", 100*share, shortTimeout))
}
