package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A third of the checkouts conflict in another partition, which a value must not count.
func TestOverlappingIncrementsReturnOnlyExactValues(t *testing.T) {
	runTxnScenarios(t, nameVariants("in a participant", "in the home", "in both"), func(s txnScenario, variant string) {
		const checkoutCount = 150
		s.executeTxn(NewPut(homeSeat, "sold"))
		operations := make([]*TxnOperation, checkoutCount)
		for index := range operations {
			request := newAdmission(index, 1000)
			if variant == "in the home" || variant == "in both" && index%2 == 0 {
				request = addOperations(newBoundedIncrement(rightPartition, 1000), newCheckout("buyer", FormatTxnKey(homePartition, fmt.Sprint("order", index))))
			}
			if index%3 == 0 {
				addOperations(request, newCheck(pb.Condition_KIND_ABSENT, homeSeat))
			}
			s.After(time.Duration(index)*time.Millisecond/2, func() { operations[index] = s.sendTxn(s.Machines[index%len(s.Machines)], request) })
		}
		s.RunFor(200 * time.Millisecond)
		const appliedCount = checkoutCount * 2 / 3
		isReturned := map[int64]bool{}
		for index, operation := range operations {
			s.Equal(index%3 != 0, operation.IsApplied(), "%v", operation)
			if operation.IsApplied() {
				value := operation.Response.Counters[0] // The later ones are the history's markers.
				s.False(isReturned[value] || value > appliedCount, "the value %d is in no serial order", value)
				isReturned[value] = true
			}
		}
		s.RunFor(time.Second)
		s.Contains(s.executeTxn(newAdmission(checkoutCount, 1000)).Counters, int64(appliedCount+1))
	})
}

// The clocks of the order's shard are 3 s behind, and it hears no resolution. The first checkout must follow
// the second, because a read between them has not found its order.
func TestCounterValueIsExactBesideWrongClocks(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const limit = 10
		voters := s.moveHomeToNewNodes()
		for _, m := range voters {
			m.SetClockOffset(-3 * time.Second)
		}
		s.RunFor(4 * time.Second)
		admission := newAdmission(0, limit)
		first, resume := s.prepareTxn(admission)
		held := s.Network.Hold(matchResolution(pb.TxnResolution_KIND_DECIDE).matchPacket)
		s.executeTxn(newLaterAdmission(limit))
		s.sendTxn(s.other, NewGet(string(admission.FirstKey())))
		s.RunFor(50 * time.Millisecond)
		resume()
		s.EqualValues(2, s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first).Counters[0])
		held.Release()
		for _, m := range voters {
			m.SetClockOffset(0)
		}
	})
}

// measureCheckouts sends 100 checkouts at once, each with an order and with the increments of newIncrements.
func measureCheckouts(t *testing.T, newIncrements func(index int) []*pb.Request) time.Duration {
	const checkoutCount = 100
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	startTime, answeredCount := s.Elapsed(), 0
	for index := range checkoutCount {
		increments := newIncrements(index)
		s.other.Send(addOperations(newCheckout("buyer", fmt.Sprint("order", index)), increments...), func(response *pb.Response) {
			if answeredCount++; len(response.Counters) != len(increments) {
				s.Cluster.Failf("checkout %d has %d increments, and got %v", index, len(increments), response)
			}
		})
	}
	s.WaitUntil("all checkouts are answered", func() bool { return answeredCount == checkoutCount })
	return s.Elapsed() - startTime
}

func newAccountIncrement(index int, limit *int64) *pb.Request {
	request := NewIncrement(fmt.Sprint("account", index))
	request.Txn.Mutations[0].Max = limit
	return request
}

// maxCheckoutsDuration is a twentieth of the time that the checkouts of measureCheckouts take behind one lock.
const maxCheckoutsDuration = 60 * time.Millisecond

func TestHotCounterIsFastAndExactBesideOtherCounters(t *testing.T) {
	t.Parallel()
	for _, accountLimit := range []*int64{nil, new(int64(6))} {
		for hotIndex := range 2 {
			require.Less(t, measureCheckouts(t, func(index int) []*pb.Request {
				return slices.Insert([]*pb.Request{newAccountIncrement(index, accountLimit)}, hotIndex, newBoundedIncrement(rightPartition, 1000))
			}), maxCheckoutsDuration, "account has a bound: %t; index of the hot counter: %d", accountLimit != nil, hotIndex)
		}
	}
}

// Another request with the same key has no key in common with the checkout, whose release has not stored the result yet.
func TestIdempotencyKeyIsLockedUntilRelease(t *testing.T) {
	otherSeat := FormatTxnKey(homePartition, "b")
	runTxnScenarios(t, map[string]*pb.Request{
		"put": NewPut(otherSeat, "second"), "transaction": newCheckout("second", otherSeat, neighborSeat),
		"counted":      addOperations(newCheckout("second", otherSeat), newBoundedIncrement(leftPartition, 10)),
		"range delete": {DeleteRange: &pb.DeleteRangeRequest{Start: []byte(otherSeat), End: []byte(otherSeat + "z"), IdempotencyKey: []byte("order")}},
	}, func(s txnScenario, variant *pb.Request) {
		request, other := newCountedCheckout(), variant.CloneVT()
		if request.Txn.IdempotencyKey = []byte("order"); other.Txn != nil {
			other.Txn.IdempotencyKey = request.Txn.IdempotencyKey
		}
		first, held := s.holdStep(txnSteps["release"], request)
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		var response *pb.Response
		s.other.Send(other, func(received *pb.Response) { response = received })
		s.WaitUntil("the other request is answered", func() bool { return response != nil })
		s.Contains(response.Failure.GetMessage(), "was used for a different request")
		held.Release()
	})
}

// The retry conflicts with the seat that the first attempt has sold, before the first partition has the result.
func TestRetryWaitsForResultOfCommittedAttempt(t *testing.T) {
	runTxnScenarios(t, nameVariants("write ID", "idempotency key"), func(s txnScenario, identity string) {
		request := addOperations(NewPut(homeSeat, "order"), newCheckout("first", leftSeat), newBoundedIncrement(rightPartition, 10))
		if request.Txn.IdempotencyKey = []byte("order"); identity == "write ID" {
			request.Txn.IdempotencyKey, request.Txn.WriteId = nil, s.NewClient().NewWriteID(requestTimeout)
		}
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		held := s.Network.Hold(func(p *Packet) bool {
			return p.From == s.follower && p.To == s.other && txnSteps["release"].matchPacket(p)
		})
		first := s.sendTxn(s.follower, request)
		expected := s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		s.RunFor(50 * time.Millisecond)
		s.NotEmpty(held.Packets)
		retried := s.executeUnrecorded(s.leader, request)
		s.Equal(fmt.Sprint(expected.Version, expected.Counters), fmt.Sprint(retried.Version, retried.Counters))
		s.Nil(retried.TxnHome)
		held.Release()
	})
}

func TestWriteDeadlineHoldsInHomeOfCounter(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		request := newCountedCheckout()
		request.Txn.WriteId = s.NewClient().NewWriteID(100 * time.Millisecond)
		operation, resume := s.prepareTxn(request)
		s.RunFor(100*time.Millisecond + pb.SettleDelay)
		s.requireOwner(rightSeat, "")
		resume()
		s.Equal(pb.Failure_REASON_DEADLINE_PASSED, s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, operation).Failure.Reason)
	})
}
