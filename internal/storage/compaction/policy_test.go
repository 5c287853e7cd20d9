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
		"deep on busy cores":        {func(d *d) { d.Depth, d.isRoutineDeferred = DueDepth, true }, 0},
		"scanned on busy cores":     {func(d *d) { d.excessSeekCount, d.isRoutineDeferred = maxExcessSeekCount, true }, 1},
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
	require.False(t, d.hasGarbage(Garbage{}))
	d.countTime(idleTimeout)
	require.True(t, d.hasGarbage(Garbage{}))
}

const smallFlushBytes = 8 << 20

// addFlush deepens every key range.
func (d *demand) addFlush() {
	d.countFlush(smallFlushBytes)
	files := d.Files
	files.Depth, files.LevelZeroBytes, files.TotalBytes = d.Depth+1, d.LevelZeroBytes+smallFlushBytes, d.TotalBytes+smallFlushBytes
	d.setFiles(files)
}

func newLargeBaseDemand() demand {
	return demand{Files: Files{TotalBytes: 4 * liveBytes, LargestLevelBytes: 4 * liveBytes, BaseLevelBytes: 4 * liveBytes}}
}

func TestFlushesPayForALargeBaseLevelBeforeItIsDue(t *testing.T) {
	d := newLargeBaseDemand()
	var paidBytes int64
	for d.Depth < DueDepth*urgentBacklog {
		d.addFlush()
		paidBytes, d.creditBytes = paidBytes+d.creditBytes, 0
	}
	require.Greater(t, paidBytes, d.TotalBytes)
}

func TestWritesContinueDuringOneLongCompaction(t *testing.T) {
	const stepCount = 16
	d := newLargeBaseDemand()
	for d.getBacklog() < maxBacklog {
		d.addFlush()
	}
	stepBytes := d.TotalBytes / stepCount
	for step := range stepCount {
		d.countCompaction(stepBytes)
		require.Less(t, d.getBacklog(), float64(maxBacklog), "step %d", step)
		for d.getBacklog() < maxBacklog {
			d.addFlush()
		}
	}
	d.countCompaction(1000 * liveBytes)
	d.Depth = 2 * maxBacklog * DueDepth
	require.GreaterOrEqual(t, d.getBacklog(), float64(maxBacklog), "progress must not allow any depth")
}

func TestLevelZeroSlowsWritesOnlyOnANearlyFullDisk(t *testing.T) {
	const levelZeroBytes = 8 * shortFreeBytes
	require.Less(t, getDiskBacklog(levelZeroBytes, 4*levelZeroBytes), pacedBacklog)
	require.InDelta(t, urgentBacklog, getDiskBacklog(levelZeroBytes, 3*shortFreeBytes), 0)
	require.GreaterOrEqual(t, getDiskBacklog(levelZeroBytes, shortFreeBytes*3/4), float64(maxBacklog))
}

func TestFreeSpaceBoundsASurgeOutsideLevelZero(t *testing.T) {
	d := newRestingDemand()
	d.countFlush(8 * liveBytes)
	for _, freeBytes := range []int64{0, shortFreeBytes, 3 * shortFreeBytes} {
		d.nodeState = newNodeState(d.recentFlushBytes, d.Files, freeBytes)
		require.LessOrEqual(t, d.getSurgeBytes(), max(freeBytes-shortFreeBytes, 0)/2)
	}
	d.nodeState = newNodeState(d.recentFlushBytes, d.Files, 100*liveBytes)
	require.EqualValues(t, 8*liveBytes-minSurgeBytes, d.getSurgeBytes())
}

func TestFreeSpaceBoundsGarbage(t *testing.T) {
	d, garbage := newRestingDemand(), Garbage{DeletedBytes: liveBytes / 20, ReplacedBytes: liveBytes / 20}
	for spareBytes, expected := range map[int64]bool{-1: true, liveBytes / 11: true, liveBytes / 9: false} {
		d.nodeState = newNodeState(0, d.Files, shortFreeBytes+spareBytes)
		require.Equal(t, expected, d.hasGarbage(garbage), "%d spare bytes", spareBytes)
	}
}

func TestCompactionThatDoesNotFitStopsNoDeletion(t *testing.T) {
	d := newRestingDemand()
	d.diskBacklog, d.noSpaceCount = 100, 1
	require.LessOrEqual(t, d.getBacklog(), healthyBacklog)
}
