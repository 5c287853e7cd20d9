package heap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCHeadroomFollowsAllocation(t *testing.T) {
	const liveBytes, coreCount = 64 << 20, 8
	pacer := gcPacer{percent: defaultGCPercent}
	require.False(t, pacer.update(4<<20, liveBytes, coreCount), "an idle node keeps the default")

	require.True(t, pacer.update(1<<30, liveBytes, coreCount))
	require.Equal(t, 100*coreCount*headroomBytesPerCore/liveBytes, pacer.percent, "a surge reaches the cap in one sample")
	require.False(t, pacer.update(0, liveBytes, coreCount), "one quiet sample changes nothing")

	for range time.Minute / sampleInterval {
		pacer.update(0, liveBytes, coreCount)
	}
	require.Equal(t, defaultGCPercent, pacer.percent)
}

func TestGCHeadroomDoesNotGrowWithTheLiveHeap(t *testing.T) {
	pacer := gcPacer{percent: defaultGCPercent}
	for liveBytes := uint64(600 << 20); liveBytes < 8<<30; liveBytes += 20 << 20 {
		pacer.update(1<<30, liveBytes, 8)
		require.LessOrEqual(t, liveBytes*uint64(pacer.percent)/100, uint64(maxHeadroomBytes))
		require.InEpsilon(t, maxHeadroomBytes, pacer.getGoalBytes()-liveBytes, 0.1)
	}
}

func TestGarbageTakesAtMostAFifthOfTheLimit(t *testing.T) {
	const limitBytes, liveBytes = 1500 << 20, 600 << 20
	for _, bytesPerSecond := range []uint64{0, 1 << 30} {
		pacer := gcPacer{percent: defaultGCPercent, limitBytes: limitBytes}
		require.True(t, pacer.update(bytesPerSecond, liveBytes, 8))
		require.EqualValues(t, liveBytes+limitBytes/5, pacer.getGoalBytes())
	}
}

func TestBusyNodeKeepsItsGoalWhileTheLiveHeapChanges(t *testing.T) {
	const liveBytes, coreCount = 300 << 20, 1
	pacer := gcPacer{percent: defaultGCPercent}
	pacer.update(0, liveBytes, coreCount)
	for _, nextBytes := range []uint64{liveBytes * 3 / 2, liveBytes / 2} {
		pacer.update(100<<20, nextBytes, coreCount)
		require.InEpsilon(t, 2*liveBytes, pacer.getGoalBytes(), 0.02)
	}
	for range time.Minute / sampleInterval {
		pacer.update(100<<20, liveBytes/2, coreCount)
	}
	require.Less(t, pacer.getGoalBytes(), uint64(liveBytes*5/4))
}
