package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

type unsentRequest struct{ Deadline }

func (r unsentRequest) GetDeadline() Deadline { return r.Deadline }
func (unsentRequest) GetSize() int            { return 0 }

// senderModel is a SenderQueue whose credit returns in bursts.
type senderModel struct {
	queue *SenderQueue[unsentRequest]
	now   time.Duration
}

type senderResult struct {
	sentCount     int
	maxWait       time.Duration
	failureCounts map[*pb.Failure]int
}

const burstInterval = 50 * time.Millisecond

func newSenderModel() *senderModel {
	return &senderModel{queue: NewSenderQueue[unsentRequest](budget.NewPool(1 << 30))}
}

// run adds a request with each of timeouts every millisecond, and sends burstCount at each burstInterval. The result is that of timeouts[0].
func (m *senderModel) run(duration time.Duration, burstCount int, timeouts ...time.Duration) senderResult {
	result := senderResult{failureCounts: map[*pb.Failure]int{}}
	for end := m.now + duration; m.now < end; {
		m.now += time.Millisecond
		for _, timeout := range timeouts {
			m.queue.Push([]unsentRequest{{Deadline{Arrival: m.now, Timeout: timeout}}}, m.now)
		}
		freeCount := 0
		if m.now%burstInterval == 0 {
			freeCount = burstCount
		}
		sent, refusals := m.queue.PopWhile(func(unsentRequest) bool { freeCount--; return freeCount >= 0 }, m.now)
		for _, request := range sent {
			if request.Timeout == timeouts[0] {
				result.sentCount, result.maxWait = result.sentCount+1, max(result.maxWait, m.now-request.Arrival)
			}
		}
		for _, refusal := range refusals {
			if refusal.Item.Timeout == timeouts[0] {
				result.failureCounts[refusal.Failure]++
			}
		}
	}
	return result
}

func TestOverloadedSenderFillsEachBurstOfCreditWithFreshRequests(t *testing.T) {
	for _, timeout := range []time.Duration{200 * time.Millisecond, 10 * time.Second} {
		m := newSenderModel()
		require.LessOrEqual(t, m.run(15*time.Second, 25, timeout).maxWait, max(timeout/2, timeout-MaxWait))
		overload := m.run(10*time.Second, 25, timeout)
		require.Equal(t, 5000, overload.sentCount)
		require.Equal(t, map[*pb.Failure]int{OverloadedFailure: 5000}, overload.failureCounts)
		require.LessOrEqual(t, overload.maxWait, min(timeout/overloadWaitDivisor, maxOverloadWait))
	}
}

func TestStallAfterAnOverloadIsNoOverload(t *testing.T) {
	m := newSenderModel()
	m.run(15*time.Second, 25, 10*time.Second)
	m.run(2*time.Second, 100, 10*time.Second)
	require.Zero(t, m.run(4*time.Second, 0, 10*time.Second).failureCounts[OverloadedFailure])
	require.Zero(t, m.run(20*time.Second, 55, 10*time.Second).failureCounts[OverloadedFailure])
}

func TestExpiringShortTimeoutsRefuseNoLongOne(t *testing.T) {
	result := newSenderModel().run(20*time.Second, 47, 10*time.Second, 200*time.Millisecond)
	require.Greater(t, result.maxWait, time.Second)
	require.Empty(t, result.failureCounts)
}

func TestSenderQueueReleasesItsMemory(t *testing.T) {
	m := newSenderModel()
	m.run(time.Second, 25, 10*time.Second, 200*time.Millisecond)
	require.Positive(t, m.queue.account.GetUsedBytes())
	m.queue.RemoveLate(m.now + time.Minute)
	require.Zero(t, m.queue.Len()+m.queue.account.GetUsedBytes())
}

// countedRequest counts the reads of its memory.
type countedRequest struct{ readCount *int }

func (r countedRequest) GetDeadline() Deadline {
	*r.readCount++
	return Deadline{Timeout: 10 * time.Second}
}

func (r countedRequest) GetSize() int {
	*r.readCount++
	return 0
}

func TestScansOfBacklogReadNoRequest(t *testing.T) {
	queue, readCount, replacedCount := NewSenderQueue[countedRequest](budget.NewPool(1<<30)), 0, 0
	queue.Push([]countedRequest{{&readCount}, {&readCount}, {&readCount}}, 0)
	readCount = 0
	for now := time.Second; now < 4*time.Second; now += time.Second {
		require.Empty(t, queue.RemoveLate(now))
		queue.ReplaceOlder(now, func(request countedRequest) countedRequest {
			replacedCount++
			return request
		})
	}
	require.Zero(t, readCount)
	require.Equal(t, 3, replacedCount)
}
