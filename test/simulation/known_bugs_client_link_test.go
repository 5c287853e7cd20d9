package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// newResponseQueue returns a Client.GetResponseDelay by which capped sends one response in each interval. Every response takes baseDelay more.
func newResponseQueue(capped *Machine, interval, baseDelay time.Duration) func(*Machine) time.Duration {
	var queueEnd time.Duration
	return func(source *Machine) time.Duration {
		if source != capped {
			return baseDelay
		}
		now := source.cluster.Elapsed()
		queueEnd = max(queueEnd, now) + interval
		return baseDelay + queueEnd - now
	}
}

// The client's socket shows no backlog, so it takes the leader for busy.
func TestKnownBugSlowResponseLinkPausesCutover(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withLargeFiles, withUniformDisks})
	client := s.NewSelectingClient()
	s.repeat(50*time.Millisecond, &s.isQuiescing, func() { client.Submit(NewIncrement(leftKey)) })
	split, release := s.prepareSplit()
	s.RunFor(time.Second)
	s.requireWritePause(promisedWritePause / 10)
	client.GetResponseDelay = newResponseQueue(s.leader, 150*time.Millisecond, 0)
	release()
	s.waitForChildren(split)
	s.RunFor(4 * promisedWritePause)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LOAD-28", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}

// Clients that are short of CPU read every response late, so no probe counts as prompt.
func TestKnownBugLateClientsStayOnCappedRelay(t *testing.T) {
	t.Parallel()
	s := startRelayedSale(t)
	getDelay := newResponseQueue(s.findRelay(), 20*time.Millisecond, 300*time.Millisecond)
	for _, client := range s.clients {
		client.GetResponseDelay = getDelay
	}
	require.Less(t, s.maxLatency, promisedWritePause/4)
	s.Split(splitKey, pb.Cut_CUT_LINK)
	s.RunFor(3 * promisedWritePause)
	knownbugs.ExpectFailure(t, "LOAD-3", s.maxLatency > promisedWritePause, fmt.Sprint("the longest write took ", s.maxLatency))
}
