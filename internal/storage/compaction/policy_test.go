package compaction

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionLimitFollowsTheDemand(t *testing.T) {
	type d = demand
	for name, testCase := range map[string]struct {
		change   func(*d)
		expected int
	}{
		"resting":             {func(*d) {}, 0},
		"paid for":            {func(d *d) { d.countFlush(100); d.countCompaction(200) }, 1},
		"in debt":             {func(d *d) { d.countFlush(100); d.countCompaction(300) }, 0},
		"shallow":             {func(d *d) { d.Depth = pacedDepth; d.countFlush(100) }, 0},
		"deep":                {func(d *d) { d.Depth = DueDepth }, 1},
		"large":               {func(d *d) { d.LevelZeroBytes = maxLevelZeroRatio * d.LowerBytes }, 1},
		"scanned":             {func(d *d) { d.excessSeekCount = maxExcessSeekCount }, 1},
		"idle":                {func(d *d) { d.isBusy = false }, 1},
		"deferred":            {func(d *d) { d.Depth, d.deferralCount = urgentDepth-1, 1 }, 0},
		"deferred but urgent": {func(d *d) { d.Depth, d.deferralCount = urgentDepth, 1 }, 2},
		"near pressure":       {func(d *d) { d.Depth = HealthyDepth }, 4},
		"paused":              {func(d *d) { d.Depth, d.isPaused = maxDepth, true }, 0},
	} {
		demand := d{Files: Files{Depth: DueDepth - 1, LevelZeroBytes: 99, LowerBytes: 100}, isBusy: true}
		testCase.change(&demand)
		require.Equal(t, testCase.expected, demand.getLimit(1), name)
	}
}
