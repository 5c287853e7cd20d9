package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// numberedCall is a Call that the queue only stores.
type numberedCall struct {
	Call
	number, size int
	arrival      time.Duration
}

func TestAdmissionQueueReturnsEachAdmittedCallOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue admissionQueue
		var model []Call
		now, pushCount := time.Second, 0
		removeOldest := func(calls []Call) {
			for index, call := range calls {
				require.Equal(t, model[index], call)
			}
			model = model[len(calls):]
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				pushCount++
				call := numberedCall{number: pushCount, size: rapid.IntRange(1, 100).Draw(t, "size"), arrival: now}
				if queue.push(call, call.size, now) {
					model = append(model, call)
				} else {
					require.NotEmpty(t, model, "an empty queue must admit")
				}
			},
			"wait": func(t *rapid.T) { now += time.Duration(rapid.Int64Range(0, int64(callTimeout)).Draw(t, "delay")) },
			"pop": func(t *rapid.T) {
				maxCount, maxBytes := rapid.IntRange(1, 5).Draw(t, "maxCount"), rapid.IntRange(1, 300).Draw(t, "maxBytes")
				calls, size := queue.pop(maxCount, maxBytes)
				require.LessOrEqual(t, len(calls), maxCount)
				require.True(t, len(calls) == min(maxCount, len(model)) || size >= maxBytes)
				removeOldest(calls)
			},
			"popExpired": func(t *rapid.T) {
				calls := queue.popExpired(now)
				removeOldest(calls)
				require.True(t, len(calls) == 0 || now-calls[len(calls)-1].(numberedCall).arrival > callTimeout)
				require.True(t, len(model) == 0 || now-model[0].(numberedCall).arrival <= callTimeout)
			},
		})
		removeOldest(queue.popAll())
		require.Empty(t, model)
		require.Zero(t, queue.bytes)
	})
}

func TestAdmissionQueueIsBoundedInCallsAndBytes(t *testing.T) {
	for size, expectedCount := range map[int]int{1: maxQueuedCalls, 1 << 20: maxQueuedBytes >> 20} {
		var queue admissionQueue
		admittedCount := 0
		for admittedCount <= expectedCount && queue.push(numberedCall{}, size, time.Second) {
			admittedCount++
		}
		require.Equal(t, expectedCount, admittedCount)
	}
}

// offerLoad offers arrivalRate and serves serviceRate calls in each millisecond of [start, end).
func offerLoad(
	queue *admissionQueue, start, end time.Duration, arrivalRate, serviceRate int,
) (refusedCount, servedCount int, maxDelay time.Duration) {
	for now := start; now < end; now += time.Millisecond {
		for range arrivalRate {
			if !queue.push(numberedCall{arrival: now}, 1, now) {
				refusedCount++
			}
		}
		calls, _ := queue.pop(serviceRate, maxQueuedBytes)
		if servedCount += len(calls); len(calls) > 0 {
			maxDelay = max(maxDelay, now-calls[0].(numberedCall).arrival)
		}
	}
	return refusedCount, servedCount, maxDelay
}

func TestAdmissionQueueAbsorbsShortStall(t *testing.T) {
	var queue admissionQueue
	const stallEnd = time.Second + burstTolerance/2
	refusedDuringStall, _, _ := offerLoad(&queue, time.Second, stallEnd, 60, 0)
	refusedAfterStall, _, _ := offerLoad(&queue, stallEnd, 2*time.Second, 60, 300)
	require.Zero(t, refusedDuringStall+refusedAfterStall)
}

func TestAdmissionQueueKeepsGoodputAndShortDelayUnderOverload(t *testing.T) {
	var queue admissionQueue
	offerLoad(&queue, time.Second, 2*time.Second, 200, 100)
	_, servedCount, maxDelay := offerLoad(&queue, 2*time.Second, 4*time.Second, 200, 100)
	require.GreaterOrEqual(t, servedCount, 2000*100*9/10)
	require.LessOrEqual(t, maxDelay, 25*time.Millisecond)

	offerLoad(&queue, 4*time.Second, 5*time.Second, 50, 100)
	refusedCount, _, _ := offerLoad(&queue, 5*time.Second, 6*time.Second, 50, 100)
	require.Zero(t, refusedCount, "refusals must end with the overload")
}

type recordedCall struct {
	Call
	request  *pb.Request
	response *pb.Response
}

func (c *recordedCall) Request() *pb.Request          { return c.request }
func (c *recordedCall) Respond(response *pb.Response) { c.response = response }

func TestShedderRefusesOnlyWrites(t *testing.T) {
	write := &recordedCall{request: &pb.Request{Txn: &pb.TxnRequest{}}}
	read := &recordedCall{request: &pb.Request{Get: &pb.BatchGetRequest{}}}
	var shedder writeShedder
	require.Len(t, shedder.shedWrites([]Call{write, read}), 2)

	shedder.isOn.Store(true)
	require.Equal(t, []Call{read}, shedder.shedWrites([]Call{write, read}))
	require.Equal(t, pb.Failure_REASON_OVERLOADED, write.response.Failure.Reason)
	require.Nil(t, read.response)
	require.EqualValues(t, 1, shedder.shedCount.Load())
}

func TestLateWritesAreShedUntilOverloadEnds(t *testing.T) {
	var r Replica
	r.view.Store(&View{IsLeader: true})
	require.False(t, r.ShedWrite(true), "a quiet shard serves a late write")

	r.shedder.publish(false, true)
	require.False(t, r.ShedWrite(false))
	require.True(t, r.ShedWrite(true))
	r.shedder.publish(true, true)
	require.True(t, r.ShedWrite(false))
	require.EqualValues(t, 2, r.shedder.shedCount.Load())

	r.view.Store(&View{IsLeader: true, IsFrozen: true})
	require.False(t, r.ShedWrite(true), "the write belongs to a child")
}
