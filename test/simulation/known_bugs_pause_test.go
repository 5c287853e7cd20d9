package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugOneFaultOnQueueingNetworkPausesCutover(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.pauseLeaderOnQueueingNetwork(200 * time.Millisecond)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LIMIT-5", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}

// The pause exceeds the limit with only some seeds.
func TestKnownBugOneFaultOnMildlyQueueingNetworkPausesCutover(t *testing.T) {
	t.Parallel()
	var pause time.Duration
	for seed := uint64(1); seed <= 16 && pause <= promisedWritePause; seed++ {
		s := newScenario(t, seed, nil)
		s.pauseLeaderOnQueueingNetwork(50 * time.Millisecond)
		pause, _ = s.History.MeasureWritePause()
	}
	knownbugs.ExpectFailure(t, "LIMIT-5", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}
