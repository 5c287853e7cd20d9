package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugOneFaultOnQueueingNetworkPausesCutover(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.pauseLeaderOnQueueingNetwork(200 * time.Millisecond)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LIMIT-5", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}

// Clients that read every response late cannot tell a capped relay from a busy leader.
func TestKnownBugVeryLateClientsStayOnCappedRelay(t *testing.T) {
	t.Parallel()
	s := startRelayedSale(t)
	getDelay := newResponseQueue(s.findRelay(), 100*time.Millisecond, 600*time.Millisecond)
	for _, client := range s.clients {
		client.GetResponseDelay = getDelay
	}
	s.Split(splitKey, pb.Cut_CUT_LINK)
	s.RunFor(3 * promisedWritePause)
	knownbugs.ExpectFailure(t, "LOAD-3", s.maxLatency > promisedWritePause, fmt.Sprint("the longest write took ", s.maxLatency))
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
