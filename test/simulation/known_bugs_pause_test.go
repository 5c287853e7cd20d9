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
