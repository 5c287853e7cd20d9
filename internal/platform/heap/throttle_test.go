package heap

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThrottleCollectsOnlyWhenTheHeapGrowsNearItsLimit(t *testing.T) {
	const limitBytes = 1600 << 20
	for name, c := range map[string]struct {
		baselineMebibytes, usedMebibytes uint64
		isDue                            bool
	}{
		"far below the limit":         {0, 1300, false},
		"near the limit":              {0, 1450, true},
		"live objects fill the limit": {1700, 1750, false},
		"garbage beyond those":        {1700, 1850, true},
	} {
		throttle := Throttle{baselineBytes: c.baselineMebibytes << 20}
		current := usage{limitBytes: limitBytes, totalBytes: c.usedMebibytes<<20 + 2*limitBytes, freeBytes: limitBytes, releasedBytes: limitBytes}
		require.Equal(t, c.isDue, throttle.isCollectionDue(current), name)
	}
}

func TestThrottleLeavesSmallHeapRoomForStacks(t *testing.T) {
	require.False(t, new(Throttle).isCollectionDue(usage{limitBytes: 350 << 20, totalBytes: 260 << 20}))
	require.True(t, new(Throttle).isCollectionDue(usage{limitBytes: 350 << 20, totalBytes: 280 << 20}))
}

func TestThrottleForgetsLiveObjectsThatWereFreed(t *testing.T) {
	runtime.GC()
	throttle := Throttle{baselineBytes: 1 << 40}
	throttle.PaceAllocation(checkIntervalBytes)
	require.True(t, throttle.isCollectionDue(usage{limitBytes: 1 << 40, totalBytes: 1 << 40}))
}
