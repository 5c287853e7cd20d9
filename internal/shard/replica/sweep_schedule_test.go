package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func TestSweepReportRestoresThePositionAndTheWait(t *testing.T) {
	shardRange := keys.Range{Start: []byte("a"), End: []byte("z")}
	rest := keys.Range{Start: []byte("m"), End: shardRange.End}
	for _, spans := range [][]keys.Span{nil, shardRange.Spans(), {rest.RecordSpan(), shardRange.IdempotencySpan()}, {rest.IdempotencySpan()}} {
		leader, follower := sweepSchedule{spans, time.Minute, time.Hour}, sweepSchedule{spans: shardRange.Spans()}
		follower.applyReport(leader.newReport(5*time.Minute), time.Minute, shardRange)
		require.Equal(t, sweepSchedule{spans, -3 * time.Minute, time.Hour}, follower)
	}
}
