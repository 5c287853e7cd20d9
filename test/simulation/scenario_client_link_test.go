package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// The client's links to the followers stay fast, and either would forward its writes in milliseconds.
func TestDegradedClientLinkPausesCutoverBriefly(t *testing.T) {
	const linkBytesPerSecond = 1_000_000 / 8
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withLargeFiles, withUniformDisks})
	client, value := s.NewSelectingClient(), strings.Repeat("x", 20_000)
	s.repeat(50*time.Millisecond, &s.isQuiescing, func() { client.Submit(NewPut(leftKey, value)) })
	split, release := s.prepareSplit()
	s.RunFor(time.Second)
	s.requireWritePause(promisedWritePause / 10)
	var queueEnd time.Duration
	client.GetRequestDelay = func(target *Machine, request *pb.Request) time.Duration {
		if target != s.leader {
			return 0
		}
		queueEnd = max(queueEnd, s.Elapsed()) + time.Duration(request.SizeVT())*time.Second/linkBytesPerSecond
		return queueEnd - s.Elapsed()
	}
	release()
	s.waitForChildren(split)
	s.RunFor(4 * promisedWritePause)
	s.requireWritePause(promisedWritePause)
}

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

// The client's socket shows no backlog, and the leader keeps answering, as a busy one does.
func TestSlowResponseLinkPausesCutoverBriefly(t *testing.T) {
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
	s.requireWritePause(promisedWritePause)
}

// Clients that are short of CPU read every response late.
func TestLateClientsLeaveCappedGateway(t *testing.T) {
	checkCappedGateway(t, 20*time.Millisecond, 300*time.Millisecond)
}

func TestVeryLateClientsLeaveCappedGateway(t *testing.T) {
	checkCappedGateway(t, 100*time.Millisecond, 600*time.Millisecond)
}

func checkCappedGateway(t *testing.T, responseInterval, baseDelay time.Duration) {
	t.Parallel()
	s := startRelayedSale(t)
	getDelay := newResponseQueue(s.findGateway(), responseInterval, baseDelay)
	for _, client := range s.clients {
		client.GetResponseDelay = getDelay
	}
	require.Less(t, s.maxLatency, promisedWritePause/4)
	s.Split(splitKey, pb.Cut_CUT_LINK)
	s.RunFor(3 * promisedWritePause)
	require.LessOrEqual(t, s.maxLatency, promisedWritePause)
}
