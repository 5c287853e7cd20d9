package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestStallNamesEarliestUnfinishedStep(t *testing.T) {
	for cause, progress := range map[StallCause]Progress{
		NoStall:     {Applied: 3, Commit: 3, Last: 3},
		ApplyStall:  {Applied: 1, Commit: 2, Last: 3, WaitCause: FetchStall},
		QuorumStall: {Applied: 2, Commit: 2, Last: 3, WaitCause: FetchStall},
		ClockStall:  {Applied: 3, Commit: 3, Last: 3, WaitCause: ClockStall},
	} {
		var detector StallDetector
		for tickCount := range stepDownTicks + 1 {
			require.False(t, detector.MustStepDown())
			if detector.Tick(progress); tickCount < stallTicks {
				require.Equal(t, NoStall, detector.GetCause())
			}
		}
		require.Equal(t, cause, detector.GetCause())
		require.Equal(t, cause == ApplyStall || cause == QuorumStall, detector.MustStepDown())
	}
}

func TestCatchUpCountsAsProgress(t *testing.T) {
	var detector StallDetector
	for match := range ids.Index(2 * stepDownTicks) {
		detector.Tick(Progress{Applied: 1000, Commit: 1000, Last: 1001, MatchSum: match})
	}
	require.Equal(t, NoStall, detector.GetCause())
}

func TestWaitForQuorumDoesNotCountAgainstStore(t *testing.T) {
	var detector StallDetector
	for range stallTicks + 1 {
		detector.Tick(Progress{Applied: 1, Commit: 1, Last: 2})
	}
	for range stallTicks {
		detector.Tick(Progress{Applied: 1, Commit: 2, Last: 2})
		require.False(t, detector.IsStoreStalled())
	}
	detector.Tick(Progress{Applied: 1, Commit: 3, Last: 3})
	require.True(t, detector.IsStoreStalled())
}
