package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugLossOfSparseLinksIsNotFound(t *testing.T) {
	const segmentInterval, segmentsPerLoss = 25 * time.Millisecond, 20
	m := newModel()
	start, startCount := m.now, int64(m.segments[0].sent)
	m.readings[0].GetSegmentCounts = func(ids.NodeID) (int64, int64) {
		count := int64((m.now - start) / segmentInterval)
		return startCount + count, count / segmentsPerLoss
	}
	m.runFor(time.Minute)
	knownbugs.ExpectFailure(t, "TEST-3", m.transferCount == 0,
		fmt.Sprintf("a leader that lost 5%% of 40 segments a second handed over %d times in a minute", m.transferCount))
}
