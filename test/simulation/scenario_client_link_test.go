package simulation

import (
	"strings"
	"testing"
	"time"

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
