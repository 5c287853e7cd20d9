package scangarbage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

const tableBytes = 32 << 20

// getCostBytes models one table for each first byte of a key.
func getCostBytes(span keys.Span) int64 { return int64(span.End[0]-span.Start[0]+1) * tableBytes }

func newSpan(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }

func TestPagesOfOneSlowScanAreDueTogether(t *testing.T) {
	var tracker Tracker
	for _, span := range []keys.Span{newSpan("a", "b"), newSpan("b", "b5"), newSpan("b5", "c")} {
		tracker.AddScan(span, Counts{ExpiredCount: 20_000})
	}
	tracker.AddScan(newSpan("x1", "x2"), Counts{DeletedCount: 100})
	due := tracker.TakeDue(getCostBytes)
	require.Len(t, due, 1)
	require.Equal(t, newSpan("a", "c"), due[0].Span)
	require.True(t, due[0].IsMostlyExpired())
	require.Empty(t, tracker.TakeDue(getCostBytes))
}

func TestSmallScansOfOneTableAddUp(t *testing.T) {
	var tracker Tracker
	tracker.AddScan(newSpan("x1", "x2"), Counts{DeletedCount: 100})
	scanPartitions := func() []Span {
		for index := range 1000 {
			tracker.AddScan(newSpan(fmt.Sprintf("a%03d#", index), fmt.Sprintf("a%03d$", index)), Counts{DeletedCount: 200})
		}
		require.LessOrEqual(t, len(tracker.spans), maxSpanCount)
		return tracker.TakeDue(getCostBytes)
	}
	require.Empty(t, scanPartitions())
	due := scanPartitions()
	require.Len(t, due, 1)
	require.Equal(t, newSpan("a000#", "a999$"), due[0].Span)
	require.False(t, due[0].IsMostlyExpired())
}

func TestRareScansNeverPayForACompaction(t *testing.T) {
	var tracker Tracker
	for range 10_000 {
		tracker.AddScan(newSpan("a1", "a2"), Counts{DeletedCount: 1000})
		require.Empty(t, tracker.TakeDue(getCostBytes))
	}
	for range 300 {
		tracker.TakeDue(getCostBytes)
	}
	require.Empty(t, tracker.spans)
}
