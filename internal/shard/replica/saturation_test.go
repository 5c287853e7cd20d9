package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// loadPattern is one window of a leader's load.
type loadPattern struct {
	writesPerSecond, bytesPerWrite, rejectionsPerSecond float64
	usage                                               nodeUsage
	commitDuration                                      time.Duration
	// tailLatency, if set, is the latency of a tenth of the writes.
	tailLatency time.Duration
}

func (p loadPattern) feed(d *saturationDetector, windowCount int) {
	for range windowCount {
		d.observeCommit(900, 2*p.commitDuration, p.commitDuration)
		d.observeCommit(100, max(p.tailLatency, 2*p.commitDuration), p.commitDuration)
		d.endWindow(&pb.ShardLoad{
			WritesPerSecond: p.writesPerSecond, WriteBytesPerSecond: p.writesPerSecond * p.bytesPerWrite,
			RejectionsPerSecond: p.rejectionsPerSecond,
		}, p.usage)
	}
}

func TestSaturationNeedsTheShardsOwnLoadAsItsCause(t *testing.T) {
	const near, far, slow = time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond
	busyCPU, busyDisk := nodeUsage{cpuUtilization: 0.6, runQueueDelay: near}, nodeUsage{diskUtilization: 0.85}
	starved := nodeUsage{cpuUtilization: 0.6, runQueueDelay: starvedRunQueueDelay}
	for name, test := range map[string]struct {
		pattern     loadPattern
		isSaturated bool
	}{
		"queueing for the CPU":            {loadPattern{60_000, 400, 0, busyCPU, near, slow}, true},
		"queueing for the disk":           {loadPattern{60_000, 400, 0, busyDisk, near, slow}, true},
		"queueing of few large writes":    {loadPattern{500, 64 << 10, 0, busyDisk, near, slow}, true},
		"queueing with distant replicas":  {loadPattern{60_000, 400, 0, busyCPU, far, 2 * slow}, true},
		"a full disk, before any latency": {loadPattern{60_000, 400, 0, nodeUsage{diskUtilization: 1}, near, 0}, true},
		"refusals":                        {loadPattern{5000, 400, 10, nodeUsage{}, near, 0}, true},
		"starved, with a hidden latency":  {loadPattern{60_000, 400, 0, starved, near, 0}, true},
		"quiet on a starved node":         {loadPattern{2000, 400, 0, starved, near, slow}, false},
		"starved by another process":      {loadPattern{60_000, 400, 0, nodeUsage{cpuUtilization: 0.2, runQueueDelay: slow}, near, slow}, false},
		"busy without latency":            {loadPattern{60_000, 400, 0, busyCPU, near, 0}, false},
		"busy with distant replicas":      {loadPattern{60_000, 400, 0, busyCPU, far, 0}, false},
		"latency while cores are idle":    {loadPattern{60_000, 400, 0, nodeUsage{cpuUtilization: 0.7}, near, slow}, false},
		"latency on an idle node":         {loadPattern{60_000, 400, 0, nodeUsage{cpuUtilization: 0.2}, near, slow}, false},
		"latency on a half-used disk":     {loadPattern{20_000, 400, 0, nodeUsage{diskUtilization: 0.5}, near, slow}, false},
		"quiet on a slow disk":            {loadPattern{2000, 400, 0, nodeUsage{diskUtilization: 1}, near, slow}, false},
		"quiet beside a hot shard":        {loadPattern{2000, 400, 0, nodeUsage{cpuUtilization: 1}, near, slow}, false},
	} {
		var d saturationDetector
		test.pattern.feed(&d, 100)
		require.Equal(t, test.isSaturated, d.isSaturated(), name)
	}
}

func TestSaturationHasHysteresis(t *testing.T) {
	healthy := loadPattern{60_000, 400, 0, nodeUsage{cpuUtilization: 0.6, runQueueDelay: time.Millisecond}, time.Millisecond, 0}
	delayed := healthy
	delayed.tailLatency = time.Second
	var d saturationDetector
	for range 10 {
		delayed.feed(&d, minSaturatedWindows-1)
		require.False(t, d.isSaturated(), "an isolated stall")
		healthy.feed(&d, historyWindows)
	}
	for range minSaturatedWindows {
		delayed.feed(&d, 1)
		healthy.feed(&d, 1)
	}
	require.True(t, d.isSaturated(), "a backlog in every second window")
	healthy.feed(&d, historyWindows)
	require.False(t, d.isSaturated())
}

func TestStallOfEachFlushSaturatesOnlyAStarvedNode(t *testing.T) {
	const windowsPerFlush = 7
	healthy := loadPattern{100_000, 400, 0, nodeUsage{cpuUtilization: 0.75, runQueueDelay: time.Millisecond}, time.Millisecond, 0}
	diskStall := healthy
	diskStall.tailLatency = 60 * time.Millisecond
	cpuStall := diskStall
	cpuStall.usage.runQueueDelay = 10 * time.Millisecond

	var d saturationDetector
	for range 10 {
		diskStall.feed(&d, 1)
		require.False(t, d.isSaturated(), "stalls with short waits for a core")
		healthy.feed(&d, windowsPerFlush-1)
	}
	for range 10 {
		cpuStall.feed(&d, minSaturatedWindows-1)
		require.False(t, d.isSaturated(), "an isolated stall")
		healthy.feed(&d, starvationHistoryWindows)
	}
	for range minStarvationCount {
		healthy.feed(&d, windowsPerFlush-1)
		cpuStall.feed(&d, 1)
	}
	require.True(t, d.isSaturated())
	healthy.feed(&d, starvationHistoryWindows)
	require.False(t, d.isSaturated())
}
