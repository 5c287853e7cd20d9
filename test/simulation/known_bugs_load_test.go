package simulation

import (
	"fmt"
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
