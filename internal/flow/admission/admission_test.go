package admission

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
)

type testItem struct {
	Deadline
	number, size int
}

func (i testItem) GetDeadline() Deadline { return i.Deadline }
func (i testItem) GetSize() int          { return i.size }

func TestQueueReturnsEachItemOnceAndServesNoneLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := budget.NewPool(64 << 10)
		queue, model, now, pushCount := NewQueue[testItem](pool), []testItem{}, time.Second, 0
		removeExpired := func(expired []testItem) {
			for _, item := range expired {
				require.Greater(t, now, item.GetExpiry())
				index := slices.Index(model, item)
				model = slices.Delete(model, index, index+1)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				pushCount++
				deadline := NewDeadline(now, rapid.Uint32Range(0, 5000).Draw(t, "remainingMs"))
				item := testItem{deadline, pushCount, rapid.IntRange(0, 30<<10).Draw(t, "size")}
				if queue.Update(now); queue.Push(item) == nil {
					model = append(model, item)
				}
				require.NotEmpty(t, model, "an empty queue must admit")
			},
			"wait": func(t *rapid.T) { now += time.Duration(rapid.IntRange(0, 2000).Draw(t, "delayMs")) * time.Millisecond },
			"pop": func(t *rapid.T) {
				items, _, expired := queue.Pop(rapid.IntRange(1, 5).Draw(t, "maxCount"), 20<<10, now)
				removeExpired(expired)
				require.Equal(t, model[:len(items)], items)
				require.False(t, slices.ContainsFunc(items, func(item testItem) bool { return now > item.GetExpiry() }))
				servedCount := rapid.IntRange(0, len(items)).Draw(t, "servedCount")
				queue.Requeue(items[servedCount:])
				model = model[servedCount:]
			},
			"removeExpired": func(t *rapid.T) {
				removeExpired(queue.RemoveExpired(now))
				require.False(t, slices.ContainsFunc(model, func(item testItem) bool { return now > item.GetExpiry() }))
			},
		})
		require.Equal(t, model, queue.RemoveAll())
		usedBytes, _ := pool.GetUsage()
		require.Zero(t, usedBytes)
	})
}

// loadModel offers and serves requests in steps of one millisecond.
type loadModel struct {
	queue        *Queue[testItem]
	timeout, now time.Duration
}

type loadResult struct {
	failureCounts             map[*pb.Failure]int
	servedCount, expiredCount int
	maxDelay                  time.Duration
}

func newLoadModel(timeout time.Duration, poolBytes int64) *loadModel {
	return &loadModel{queue: NewQueue[testItem](budget.NewPool(poolBytes)), timeout: timeout, now: time.Hour}
}

func (m *loadModel) run(duration time.Duration, arrivalRate, serviceRate int) (result loadResult) {
	result.failureCounts = map[*pb.Failure]int{}
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		m.queue.Update(m.now)
		for range arrivalRate {
			result.failureCounts[m.queue.Push(testItem{Deadline: Deadline{Arrival: m.now, Timeout: m.timeout}})]++
		}
		served, _, expired := m.queue.Pop(serviceRate, math.MaxInt, m.now)
		result.expiredCount += len(expired)
		if result.servedCount += len(served); len(served) > 0 {
			result.maxDelay = max(result.maxDelay, m.now-served[0].Arrival)
		}
	}
	return result
}

// At 90% of capacity, the backlog takes far longer than the timeout to drain.
func TestDrainingBacklogIsNoOverload(t *testing.T) {
	for _, arrivalRate := range []int{5, 9} {
		m := newLoadModel(10*time.Second, 1<<30)
		stall, recovery := m.run(MaxWait, arrivalRate, 0), m.run(time.Minute, arrivalRate, 10)
		require.Equal(t, arrivalRate*63_000, recovery.servedCount, "%+v %+v", stall, recovery)
	}
}

func TestFullQueueIsNoOverloadUntilItOutlastsTheTimeout(t *testing.T) {
	m := newLoadModel(10*time.Second, 1<<20)
	early := m.run(9*time.Second, 20, 1)
	require.Positive(t, early.failureCounts[FullFailure])
	require.Zero(t, early.failureCounts[OverloadedFailure])
	require.Less(t, m.queue.Len()*RequestOverheadBytes, 1<<20)
	require.Positive(t, m.run(2*time.Second, 20, 1).failureCounts[OverloadedFailure])
}

func TestOverloadKeepsGoodputAndShortDelayAndEndsAtOnce(t *testing.T) {
	for _, timeout := range []time.Duration{0, 200 * time.Millisecond, 10 * time.Second} {
		for _, arrivalRate := range []int{12, 20, 100} {
			m := newLoadModel(timeout, 1<<30)
			require.Equal(t, 200_000, m.run(20*time.Second, arrivalRate, 10).servedCount)
			overload := m.run(20*time.Second, arrivalRate, 10)
			require.Equal(t, 200_000, overload.servedCount)
			require.Zero(t, overload.expiredCount)
			require.Less(t, overload.maxDelay, min(max(timeout, unstatedTimeout)/4, 220*time.Millisecond))

			m.run(50*time.Millisecond, 5, 10)
			require.Zero(t, m.run(time.Second, 5, 10).failureCounts[OverloadedFailure])
			require.Zero(t, m.run(time.Second, 5, 10).maxDelay)
		}
	}
}

func TestTransitCoversBothWaysWhateverTheClocksOffset(t *testing.T) {
	const nodeTime = ids.Timestamp(1e15)
	var clock RemoteClock
	require.Zero(t, MeasureTransit(clock.Estimate(time.Second), nodeTime))
	// The response takes 30 ms, the client waits for 1 s, and the request takes 130 ms.
	clock.Observe(nodeTime, time.Hour)
	transit := MeasureTransit(clock.Estimate(time.Hour+time.Second), nodeTime.Add(1160*time.Millisecond))
	require.Equal(t, 160*time.Millisecond, transit)
	require.Zero(t, clock.Estimate(2*time.Hour))

	for remainingMs, expectedMs := range map[uint32]uint32{0: 0, 100: 1, 200: 40, 1000: 840} {
		actualMs, isExpired := DeductTransit(remainingMs, transit)
		require.Equal(t, expectedMs, actualMs)
		require.Equal(t, remainingMs == 100 || remainingMs == 200, isExpired)
	}
}

// manualRuntime runs its tasks when the test says so.
type manualRuntime struct {
	env.Runtime
	now   time.Duration
	tasks []func()
}

func (r *manualRuntime) Elapsed() time.Duration   { return r.now }
func (r *manualRuntime) Go(task func())           { r.tasks = append(r.tasks, task) }
func (r *manualRuntime) NewYielder() *env.Yielder { return nil }

func TestSchedulerSharesTimeEquallyOnBoundedWorkers(t *testing.T) {
	runtime := &manualRuntime{}
	scheduler := NewScheduler(runtime, 2, time.Millisecond)
	var usedTimes [3]time.Duration
	for index, stepDuration := range []time.Duration{20 * time.Millisecond, 5 * time.Millisecond, time.Millisecond} {
		scheduler.Submit(&Flow{}, func() bool {
			runtime.now += stepDuration
			usedTimes[index] += stepDuration
			return runtime.now > 3*time.Second
		})
	}
	require.Len(t, runtime.tasks, 2)
	runtime.tasks[0]()
	for _, usedTime := range usedTimes {
		require.InEpsilon(t, time.Second, usedTime, 0.06)
	}
}
