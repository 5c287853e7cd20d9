package env

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runWithSystem runs test on a fake clock, and fails if a goroutine outlives Close.
func runWithSystem(t *testing.T, test func(*testing.T, *System)) {
	synctest.Test(t, func(t *testing.T) {
		system := NewSystem()
		defer system.Close()
		test(t, system)
	})
}

func TestQueueRunsTasksSeriallyInPostingOrder(t *testing.T) {
	runWithSystem(t, func(t *testing.T, system *System) {
		const producerCount, taskCount = 8, 2000
		queue := NewQueue(system)
		var nextTasks [producerCount]int
		runCount := 0 // unsynchronized, so that overlapping tasks race
		for producer := range producerCount {
			go func() {
				for task := range taskCount {
					queue.Post(func() {
						assert.Equal(t, nextTasks[producer], task)
						nextTasks[producer]++
						runCount++
					})
				}
			}()
		}
		synctest.Wait()
		require.Equal(t, producerCount*taskCount, runCount)
	})
}

func TestBatchQueueGroupsWaitingTasks(t *testing.T) {
	runWithSystem(t, func(t *testing.T, system *System) {
		var events []string
		queue := NewBatchQueue(system, func() { events = append(events, "afterBatch") })
		queue.Post(func() {
			queue.Post(func() { events = append(events, "second") })
			queue.Post(func() { events = append(events, "third") })
			events = append(events, "first")
		})
		synctest.Wait()
		require.Equal(t, []string{"first", "afterBatch", "second", "third", "afterBatch"}, events)
	})
}

func TestQueueCountsOnlyTheTimeOfItsTasksAsBusy(t *testing.T) {
	runWithSystem(t, func(t *testing.T, system *System) {
		queue, busyDurations := NewQueue(system), make(chan time.Duration)
		for range 2 {
			queue.Post(func() { time.Sleep(time.Second) })
			time.Sleep(time.Minute)
		}
		queue.Post(func() { busyDurations <- queue.GetBusyDuration() })
		require.Equal(t, 2*time.Second, <-busyDurations)
	})
}

func TestAfterRunsOnTimeUnlessCanceled(t *testing.T) {
	runWithSystem(t, func(t *testing.T, system *System) {
		start := system.Now()
		elapsed := make(chan time.Duration)
		cancel := system.After(time.Second, func() { t.Error("a canceled task ran") })
		system.After(time.Minute, func() { elapsed <- system.Elapsed() })
		cancel()
		require.Equal(t, time.Minute, <-elapsed)
		require.Equal(t, time.Minute, system.Now().Sub(start))
	})
}

func TestGoRunsTasksConcurrentlyAndBoundsIdleWorkers(t *testing.T) {
	runWithSystem(t, func(t *testing.T, system *System) {
		runTasks := func() {
			var started sync.WaitGroup
			started.Add(2 * maxIdleWorkers)
			for range 2 * maxIdleWorkers {
				system.Go(func() { started.Done(); started.Wait() })
			}
			started.Wait()
			synctest.Wait()
		}
		for range 2 {
			runTasks()
			require.Len(t, system.idle, maxIdleWorkers)
		}
		system.Close()
		runTasks()
		require.Empty(t, system.idle)
	})
}

func TestJitterCoversExactlyItsRange(t *testing.T) {
	system, seen := NewSystem(), map[time.Duration]bool{}
	for range 1000 {
		seen[Jitter(system, 3)] = true
	}
	require.Equal(t, map[time.Duration]bool{0: true, 1: true, 2: true}, seen)
}

func TestRunParallelOverlapsSlowCallsAndReturnsAnError(t *testing.T) {
	const callCount = 4
	var started sync.WaitGroup
	started.Add(callCount)
	err := NewSystem().RunParallel(callCount, func(index int) error {
		started.Done()
		if started.Wait(); index == 2 {
			return io.EOF
		}
		return nil
	})
	require.ErrorIs(t, err, io.EOF)
}
