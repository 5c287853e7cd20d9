package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestLossOfSparseLinksIsFound(t *testing.T) {
	const segmentInterval, segmentsPerLoss = 25 * time.Millisecond, 20
	m := newModel()
	start, startCount := m.now, int64(m.segments[0].sent)
	m.readings[0].GetSegmentCounts = func(ids.NodeID) (int64, int64) {
		count := int64((m.now - start) / segmentInterval)
		return startCount + count, count / segmentsPerLoss
	}
	m.runFor(time.Minute)
	require.Equal(t, 1, m.transferCount)
}
