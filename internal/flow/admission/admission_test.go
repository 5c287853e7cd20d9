package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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
				if queue.Update(); queue.Push(item) == nil {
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

func TestBacklogLeavesHalfOfShortTimeoutForCommit(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		deadline       Deadline
		expectedExpiry time.Duration
	}{
		"local":                     {Deadline{Timeout: 200 * ms}, 150 * ms},
		"local behind a backlog":    {Deadline{Timeout: 200 * ms, CreditWait: 25 * ms}, 100 * ms},
		"long link":                 {Deadline{Timeout: 100 * ms, IsForwarded: true, SenderDelay: GetSenderDelay(2*ms, 98*ms)}, 50 * ms},
		"forwarded after a backlog": {Deadline{Timeout: 120 * ms, IsForwarded: true, SenderDelay: GetSenderDelay(25*ms, 55*ms)}, 20 * ms},
		"while credits grow":        {Deadline{Timeout: 120 * ms, IsForwarded: true, IsUncongested: true, SenderDelay: 80 * ms}, 60 * ms},
		"long timeout":              {Deadline{Timeout: 500 * ms, IsForwarded: true, SenderDelay: GetSenderDelay(450*ms, 50*ms)}, 250 * ms},
	} {
		require.Equal(t, test.expectedExpiry, test.deadline.GetExpiry(), name)
	}
}
