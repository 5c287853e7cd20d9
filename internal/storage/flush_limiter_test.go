package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
)

func TestConcurrentSmallFlushesHoldLittleOfTheMemory(t *testing.T) {
	for coreCount := 1; coreCount <= 256; coreCount *= 2 {
		for memoryBytes := int64(112 << 20); memoryBytes <= 4<<30; memoryBytes *= 2 {
			flushingBytes := int64(getSmallFlushLimit(coreCount, memoryBytes)) * maxSmallFlushBytes
			require.Less(t, flushingBytes, memoryBytes/3, "%d cores", coreCount)
		}
	}
	require.Equal(t, 16, getSmallFlushLimit(32, 1<<30), "with enough memory, the cores set the limit")
}

func TestLargeFlushesTakeMoreCoresOnlyWhileMemoryIsShort(t *testing.T) {
	require.Equal(t, 1, getLargeFlushLimit(4, false, false))
	require.Equal(t, 2, getLargeFlushLimit(4, true, false))
	require.Equal(t, 1, getLargeFlushLimit(4, true, true), "the disk is contended")
	require.Equal(t, 1, getLargeFlushLimit(1, true, false))
}

// deferredRuntime collects the tasks of Go.
type deferredRuntime struct {
	env.Runtime
	tasks []func()
}

func (r *deferredRuntime) Go(task func()) { r.tasks = append(r.tasks, task) }

func TestFlushLimiterFollowsChangingLimitInOrder(t *testing.T) {
	runtime, limit := &deferredRuntime{}, 1
	limiter := flushLimiter{runtime: runtime, getLimit: func() int { return limit }}
	var finishedIndexes []int
	startFlush := func(index int) { limiter.start(func() { finishedIndexes = append(finishedIndexes, index) }) }
	for index := range 3 {
		startFlush(index)
	}
	require.Len(t, runtime.tasks, 1)
	limit = 3
	startFlush(3)
	require.Len(t, runtime.tasks, 3)
	limit = 1
	runtime.tasks[0]()
	runtime.tasks[1]()
	require.Len(t, runtime.tasks, 3, "one flush still runs")
	runtime.tasks[2]()
	runtime.tasks[3]()
	require.Equal(t, []int{0, 1, 2, 3}, finishedIndexes)
}
