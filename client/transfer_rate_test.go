package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

func TestTransferThatCannotFinishInTimeIsLeft(t *testing.T) {
	canFinish := func(bytesPerSecond, remainingBytes, requestBytes int) bool {
		var meter transferMeter
		meter.recordProgress(2*bytesPerSecond, remainingBytes, 0, 2*time.Second)
		return meter.canFinish(&call{deadline: 10 * time.Second, Call: nodeselect.Call{RequestBytes: requestBytes}}, 1, time.Second, 2*time.Second)
	}
	require.True(t, canFinish(500_000, 1_500_000, 100))
	require.False(t, canFinish(37_500, 1_500_000, 100), "a response")
	require.False(t, canFinish(37_500, 50_000, 500_000), "a request of which the kernel holds a part")
}

func TestTransferIsNotJudgedByItsSlowStart(t *testing.T) {
	const interval, bytesPerInterval = 250 * time.Millisecond, 32_000
	var meter transferMeter
	for now, remainingBytes := interval, 1_000_000; remainingBytes > 0; now += interval {
		byteCount := min(bytesPerInterval, 2_000<<(now/interval))
		remainingBytes -= byteCount
		meter.recordProgress(byteCount, remainingBytes, now-interval, now)
		require.True(t, meter.canFinish(&call{deadline: 10 * time.Second}, 1, 3*interval, now), "at %v", now)
	}
}

func TestReadLeavesQueueOfSlowFrames(t *testing.T) {
	canFinish := func(responseCount int, now time.Duration) bool {
		meter := transferMeter{frameBytes: 500_000}
		meter.recordProgress(375_000, 125_000, now-time.Second, now)
		return meter.canFinish(&call{deadline: 10 * time.Second}, responseCount, time.Second, now)
	}
	require.True(t, canFinish(5, 4*time.Second))
	require.False(t, canFinish(5, 6*time.Second))
	require.True(t, canFinish(3, 6*time.Second), "the queue ends after 9 s")
}

func TestBacklogIsLeftOnlyIfItCannotDrainInTime(t *testing.T) {
	var meter responseMeter
	var now time.Duration
	canDrainAfter := func(batchCount int, interval, silence time.Duration) bool {
		for range batchCount {
			now += interval
			meter.recordBatch(1, &call{}, now)
		}
		return meter.canDrain(50, now+10*time.Second, getMaxTransferGap(time.Second), now+silence)
	}
	require.False(t, canDrainAfter(20, time.Millisecond, 375*time.Millisecond), "a fast node has fallen silent")
	require.True(t, canDrainAfter(20, 100*time.Millisecond, 375*time.Millisecond), "a saturated link retransmits")
	require.False(t, canDrainAfter(10, 400*time.Millisecond, 0), "the link has kept a quarter of its rate")
}
