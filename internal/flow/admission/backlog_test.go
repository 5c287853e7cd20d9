package admission

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// loadModel offers and sends requests in steps of one millisecond.
type loadModel struct {
	queue        *SenderQueue[testItem]
	timeout, now time.Duration
}

func newLoadModel(timeout time.Duration, poolBytes int64) *loadModel {
	return &loadModel{queue: NewSenderQueue[testItem](budget.NewPool(poolBytes)), timeout: timeout, now: time.Hour}
}

func (m *loadModel) run(duration time.Duration, arrivalRate, serviceRate int) (result senderResult) {
	result.failureCounts = map[*pb.Failure]int{}
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		items, freeCount := make([]testItem, arrivalRate), serviceRate
		for index := range items {
			items[index].Deadline = Deadline{Arrival: m.now, Timeout: m.timeout}
		}
		var refusals []Refusal[testItem]
		if len(items) > 0 {
			refusals = m.queue.Push(items, m.now)
		}
		sent, late := m.queue.PopWhile(func(testItem) bool { freeCount--; return freeCount >= 0 }, m.now)
		for _, refusal := range append(refusals, late...) {
			result.failureCounts[refusal.Failure]++
		}
		if result.sentCount += len(sent); len(sent) > 0 {
			result.maxWait = max(result.maxWait, m.now-sent[0].Arrival)
		}
	}
	return result
}

// At 90% of capacity, the backlog takes far longer than the timeout to drain.
func TestDrainingBacklogIsNoOverload(t *testing.T) {
	for _, arrivalRate := range []int{5, 9} {
		m := newLoadModel(10*time.Second, 1<<30)
		stall, recovery := m.run(MaxWait, arrivalRate, 0), m.run(time.Minute, arrivalRate, 10)
		require.Equal(t, arrivalRate*63_000, recovery.sentCount, "%+v %+v", stall, recovery)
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

// At twice the capacity, the wait is half of the backlog's age.
func TestOverloadIsRecognizedAtTheTimeoutOrTheLongestWait(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{4 * time.Second: 4 * time.Second, 10 * time.Second: 2 * maxCreditWait} {
		m := newLoadModel(timeout, 1<<30)
		require.Empty(t, m.run(expected-10*time.Millisecond, 20, 10).failureCounts)
		require.Positive(t, m.run(50*time.Millisecond, 20, 10).failureCounts[OverloadedFailure])
	}
}

// The sale gets 60% of its rate until its replicas have moved.
func TestSurgeThatIsRelievedWithinTheTimeoutsOfItsRequestsRefusesNone(t *testing.T) {
	m := newLoadModel(10*time.Second, 1<<30)
	require.Empty(t, m.run(16*time.Second, 10, 6).failureCounts)
	require.Empty(t, m.run(10*time.Second, 10, 20).failureCounts)
	require.Zero(t, m.queue.Len())
}

// Each burst takes 250 ms to send, which is longer than a request waits in an overload.
func TestBurstsBelowTheCapacityDoNotProlongAnOverload(t *testing.T) {
	m := newLoadModel(10*time.Second, 1<<30)
	require.Positive(t, m.run(15*time.Second, 20, 10).failureCounts[OverloadedFailure])
	sendBursts := func(count int) (refusedCount int) {
		for range count {
			refusedCount += m.run(time.Millisecond, 2500, 10).failureCounts[OverloadedFailure]
			refusedCount += m.run(499*time.Millisecond, 0, 10).failureCounts[OverloadedFailure]
		}
		return refusedCount
	}
	sendBursts(1)
	require.Zero(t, sendBursts(10))
}

func TestStandingQueueOfClosedLoopIsNoOverload(t *testing.T) {
	m := newLoadModel(10*time.Second, 1<<30)
	m.run(time.Second, 10, 0)
	require.Empty(t, m.run(time.Minute, 10, 10).failureCounts)
}

func TestOverloadKeepsGoodputAndShortDelayAndEndsAtOnce(t *testing.T) {
	for _, timeout := range []time.Duration{0, 200 * time.Millisecond, 10 * time.Second} {
		for _, arrivalRate := range []int{12, 20, 100} {
			m, maxWait := newLoadModel(timeout, 1<<30), min(cmp.Or(timeout, unstatedTimeout)/4, 220*time.Millisecond)
			onset := max(20*time.Second, time.Second+getOverloadDelay(timeout)*time.Duration(arrivalRate)/time.Duration(arrivalRate-10))
			require.EqualValues(t, 10*onset.Milliseconds(), m.run(onset, arrivalRate, 10).sentCount)
			overload := m.run(20*time.Second, arrivalRate, 10)
			require.Equal(t, 200_000, overload.sentCount)
			require.Zero(t, overload.failureCounts[ExpiredFailure])
			require.Less(t, overload.maxWait, maxWait)

			m.run(50*time.Millisecond, 5, 10)
			require.Empty(t, m.run(time.Second, 5, 10).failureCounts)
			require.Zero(t, m.run(time.Second, 5, 10).maxWait)
		}
	}
}
