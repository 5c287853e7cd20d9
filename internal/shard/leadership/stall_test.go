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

func TestWaitForLogIsComparedWithPeerSyncs(t *testing.T) {
	for peerSyncTicks, expectedTicks := range map[float64]int{0: stallTicks, 2: stallTicks, 5: 30, 1000: stepDownTicks} {
		var detector StallDetector
		for tickCount := range expectedTicks {
			require.False(t, detector.IsStoreStalled())
			detector.Tick(Progress{Commit: 1, Last: 1, IsAwaitingLog: true, PeerSyncTicks: peerSyncTicks / float64(1+tickCount%3)})
		}
		require.True(t, detector.IsStoreStalled())
		require.False(t, detector.MustStepDown())
	}
}

func TestWaitForLogDoesNotCountAgainstStore(t *testing.T) {
	var detector StallDetector
	for range stallTicks {
		detector.Tick(Progress{Commit: 1, Last: 1, IsAwaitingLog: true, PeerSyncTicks: 5})
	}
	for range stallTicks + 1 {
		require.False(t, detector.IsStoreStalled())
		detector.Tick(Progress{Commit: 1, Last: 1})
	}
	require.True(t, detector.IsStoreStalled())
}
