package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const liveBytes = 1 << 30

func newRestingDemand() demand {
	return demand{Files: Files{Depth: DueDepth * 3 / 4, TotalBytes: liveBytes, LargestLevelBytes: liveBytes}}
}

func (d *demand) addLevelZero(byteCount int64) {
	d.LevelZeroBytes += byteCount
	d.TotalBytes += byteCount
}

func (d *demand) addSurge(byteCount int64) {
	d.Depth = DueDepth * pacedBacklog
	d.countFlush(byteCount)
	d.addLevelZero(byteCount)
}

func TestCompactionLimitFollowsTheDemand(t *testing.T) {
	type d = demand
	for name, testCase := range map[string]struct {
		change   func(*d)
		expected int
	}{
		"resting":                   {func(*d) {}, 0},
		"paid for":                  {func(d *d) { d.countFlush(100); d.countCompaction(99) }, 1},
		"in debt":                   {func(d *d) { d.countFlush(100); d.countCompaction(101) }, 0},
		"shallow":                   {func(d *d) { d.Depth = DueDepth * pacedBacklog; d.countFlush(100) }, 0},
		"deep":                      {func(d *d) { d.Depth = DueDepth }, 1},
		"large":                     {func(d *d) { d.addLevelZero((maxSpaceRatio - 1) * liveBytes) }, 1},
		"in a surge":                {func(d *d) { d.addSurge(8 * liveBytes) }, 0},
		"after a surge":             {func(d *d) { d.addSurge(8 * liveBytes); d.countTime(2 * time.Minute) }, 1},
		"in one of many surges":     {func(d *d) { d.addSurge(8 * liveBytes); d.surgeExcess = 2 }, 1},
		"in a surge, short of disk": {func(d *d) { d.addSurge(8 * liveBytes); d.diskBacklog = 1 }, 1},
		"scanned":                   {func(d *d) { d.excessSeekCount = maxExcessSeekCount }, 1},
		"idle":                      {func(d *d) { d.countTime(idleTimeout) }, 1},
		"deferred":                  {func(d *d) { d.Depth, d.deferralCount = DueDepth*urgentBacklog-1, 1 }, 0},
		"deferred but urgent":       {func(d *d) { d.Depth, d.deferralCount = DueDepth*urgentBacklog, 1 }, 2},
		"near pressure":             {func(d *d) { d.Depth = HealthyDepth }, 4},
		"paused":                    {func(d *d) { d.Depth, d.isPaused = DueDepth*maxBacklog, true }, 0},
	} {
		demand := newRestingDemand()
		testCase.change(&demand)
		require.Equal(t, testCase.expected, demand.getLimit(1), name)
	}
}

func TestShortDiskStopsOnlyWritesThatACompactionCanRelease(t *testing.T) {
	d := newRestingDemand()
	d.diskBacklog = 100
	require.GreaterOrEqual(t, d.getBacklog(), float64(maxBacklog))
	d.Depth = MinDepth
	require.Less(t, d.getBacklog(), healthyBacklog)
}

func TestDeletionsOfASurgeAreGarbageOnlyAfterIt(t *testing.T) {
	d := newRestingDemand()
	d.addSurge(8 * liveBytes)
	d.DeletedBytes = 4 * liveBytes
	require.False(t, d.hasGarbage())
	d.countTime(idleTimeout)
	require.True(t, d.hasGarbage())
}
