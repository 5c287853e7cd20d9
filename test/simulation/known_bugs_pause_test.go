package simulation

import (
	"fmt"
	"strings"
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

// The client's links to the followers stay fast, and either would forward its writes in milliseconds.
func TestKnownBugDegradedClientLinkPausesCutover(t *testing.T) {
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
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LOAD-28", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}
