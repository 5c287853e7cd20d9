package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/budget"
)

func TestOverloadOfLargeWritesNeitherRefusesNorDelaysSmallOnes(t *testing.T) {
	const largeBytes, bytesPerMs = 1 << 20, 100 << 10
	queue := NewWriteQueue[testItem](budget.NewPool(1 << 30))
	creditBytes, largeCount := 0, 0
	for now := time.Second; now < 11*time.Second; now += time.Millisecond {
		queue.Update(0, 0, now)
		deadline := Deadline{Arrival: now, Timeout: time.Second}
		require.Nil(t, queue.Push(testItem{Deadline: deadline, size: 10 << 10}))
		queue.Push(testItem{Deadline: deadline, size: largeBytes})
		for creditBytes += bytesPerMs; creditBytes > 0 && queue.Len() > 0; {
			items, size, _ := queue.Pop(1, 1, now)
			if creditBytes -= size; size == largeBytes {
				largeCount++
			} else {
				require.Less(t, now-items[0].Arrival, 20*time.Millisecond)
			}
		}
	}
	require.InEpsilon(t, 880, largeCount, 0.02)
}

func TestWriteThatWouldCommitAfterItsTimeoutIsRefused(t *testing.T) {
	queue := NewWriteQueue[testItem](budget.NewPool(1 << 30))
	queue.Update(10_000, time.Millisecond, time.Hour)
	require.Nil(t, queue.Push(testItem{Deadline: NewDeadline(time.Hour, 200)}), "the start of a burst")

	queue.Update(10_000, time.Second, time.Hour+time.Second)
	require.Equal(t, TooSlowFailure, queue.Push(testItem{Deadline: NewDeadline(time.Hour+time.Second, 1500)}))
	require.Nil(t, queue.Push(testItem{Deadline: NewDeadline(time.Hour+time.Second, 10_000)}))
	require.Equal(t, TooSlowFailure, queue.Push(testItem{Deadline: Deadline{Arrival: time.Hour, Timeout: 2500 * time.Millisecond, CreditWait: time.Second}}))
}

func TestRequeueReturnsEachWriteToItsClass(t *testing.T) {
	queue := NewWriteQueue[testItem](budget.NewPool(1 << 30))
	small := testItem{size: 100}
	queue.Requeue([]testItem{{size: MinLargeWriteBytes}, small})
	items, _, _ := queue.PopSmall(2, 1<<20, 0)
	require.Equal(t, []testItem{small}, items)
	require.Equal(t, 1, queue.Len())
}

func TestWritesInDoubtMayExceedAFullPoolByAQuarter(t *testing.T) {
	const poolBytes, writeBytes = 1 << 20, 32 << 10
	pool := budget.NewPool(poolBytes)
	leaderQueue, senderQueue := NewWriteQueue[testItem](pool), NewSenderQueue[testItem](pool)
	for _, push := range []func(testItem) bool{
		func(item testItem) bool { leaderQueue.Update(0, 0, 0); return leaderQueue.Push(item) == nil },
		func(item testItem) bool { return len(senderQueue.Push([]testItem{item}, 0)) == 0 },
	} {
		for isInDoubt, expectedBytes := range []int{poolBytes / 4 * 3, poolBytes / 4 * 5} {
			for push(testItem{Deadline: Deadline{IsInDoubt: isInDoubt == 1}, size: writeBytes}) {
				continue
			}
			usedBytes, _ := pool.GetUsage()
			require.InDelta(t, expectedBytes, usedBytes, 2*writeBytes)
		}
		leaderQueue.RemoveAll()
	}
}
