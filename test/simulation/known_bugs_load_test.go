package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The pause exceeds the limit with only some seeds.
func TestKnownBugLargeValuesFloodSaturatedLog(t *testing.T) {
	t.Parallel()
	const childCount, valueBytes, logBytesPerSecond = 64, 500_000, 5 << 20
	s := newScenario(t, 6, []scenarioOption{withLargeFiles})
	defer s.throttleLogs(logBytesPerSecond)()
	// The mean interval is half of the maximum, so the load is twice the log's bandwidth.
	s.startChildWrites(childCount, valueBytes, valueBytes*time.Second/logBytesPerSecond, &s.isQuiescing)
	s.RunFor(3 * time.Second)
	s.waitForChildren(s.beginSplitInto(childCount, pb.Cut_CUT_LINK))
	var pause time.Duration
	for end := s.Elapsed() + 10*time.Second; s.Elapsed() < end && pause <= promisedWritePause; {
		s.executeThrough(s.leader, NewPut("a#", "1"))
		pause, _ = s.History.MeasureWritePause()
	}
	knownbugs.ExpectFailure(t, "LOAD-1", pause > promisedWritePause, fmt.Sprint("the longest write to an idle child took ", pause))
}

func TestKnownBugLeaderWithCappedBandwidthPausesCutover(t *testing.T) {
	const linkBytesPerSecond = 300_000 / 8 / 2 // two links share 300 kbit/s
	s := newScenario(t, 1, []scenarioOption{withLargeFiles})
	followers, value := []*Machine{s.follower, s.other}, strings.Repeat("x", 200)
	s.StartWorkloadThrough(followers)
	s.repeat(3*time.Millisecond, &s.isQuiescing, func() { s.follower.Send(NewPut("bulk", value), func(*pb.Response) {}) })
	_, release := s.prepareSplit()
	s.RunFor(time.Second)
	s.requireWritePause(promisedWritePause)
	s.onPacket(isCommitEntry, func() {
		for _, follower := range followers {
			s.Network.Congest(s.leader, follower, Congestion{BytesPerSecond: linkBytesPerSecond, QueuesPings: true})
		}
	})
	release()
	s.RunFor(3 * promisedWritePause)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LOAD-3", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}
