package rounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
)

func TestCorkDefersNothingForSoleTask(t *testing.T) {
	for _, cork := range []*Cork{nil, NewCork(sim.NewScheduler(1).NewProcess("node"))} {
		flushCount := 0
		cork.DeferFlush(func() { flushCount++ })
		cork.BeginTasks(1)
		cork.DeferFlush(func() { flushCount++ })
		require.Equal(t, 2, flushCount)
	}
}

func TestCorkFlushesAfterLastTask(t *testing.T) {
	scheduler := sim.NewScheduler(1)
	process := scheduler.NewProcess("node")
	process.MaxTaskDelay = time.Microsecond
	cork, finishedCount := NewCork(process), 0
	var finishedCountsAtFlush []int
	for range 3 {
		cork.GetRuntime().Go(func() {
			cork.DeferFlush(func() { finishedCountsAtFlush = append(finishedCountsAtFlush, finishedCount) })
			finishedCount++
		})
	}
	for _, duration := range []time.Duration{maxCorkDuration / 2, time.Second} {
		scheduler.RunFor(duration)
		require.Equal(t, []int{3, 3, 3}, finishedCountsAtFlush)
	}
}

func TestStuckTasksDelayFlushesByMaxCorkDuration(t *testing.T) {
	scheduler := sim.NewScheduler(1)
	process := scheduler.NewProcess("node")
	process.MaxTaskDelay = 0
	cork, flushCount := NewCork(process), 0
	cork.BeginTasks(2)
	for expectedCount := range 3 {
		cork.DeferFlush(func() { flushCount++ })
		require.Equal(t, expectedCount, flushCount)
		scheduler.RunFor(maxCorkDuration)
	}
	cork.EndTasks(2)
	require.Equal(t, 3, flushCount)
}
