package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func (o *TxnOperation) getLatency() time.Duration { return o.result.elapsed - o.call.elapsed }

func TestAbandonedLockDelaysRequestBriefly(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, map[string]*pb.Request{
			"get":         NewGet(rightSeat),
			"scan":        {Scan: &pb.ScanRequest{Start: []byte(FormatTxnKey(rightPartition, "")), End: []byte(FormatTxnKey(rightPartition, "z"))}},
			"put":         NewPut(rightSeat, "second"),
			"increment":   NewIncrement(FormatTxnKey(rightPartition, "counter")),
			"transaction": newCheckout("second", homeSeat, leftSeat, rightSeat),
		}, func(s txnScenario, request *pb.Request) {
			s.prepareTxn(newFullCheckout())
			s.follower.Kill()
			operation := s.sendTxn(s.other, request.CloneVT())
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			s.Greater(operation.getLatency(), maxLockDelay/4, "the request passed the lock")
			s.Less(operation.getLatency(), maxLockDelay)
		})
	})
}

func TestWaiterResumesAfterItsReplicaIsReplaced(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, map[string]func(txnScenario){
			"split":    func(s txnScenario) { s.splitAt(8) },
			"transfer": func(s txnScenario) { s.gatherLeaders(s.other) },
			"removal": func(s txnScenario) {
				s.gatherLeaders(s.other)
				s.moveReplica(s.parentID, s.leader, s.Machines[3])
			},
		}, func(s txnScenario, replaceReplica func(txnScenario)) {
			s.addNode()
			first, resume := s.prepareTxn(newFullCheckout())
			read := s.sendTxn(s.leader, NewGet(rightSeat))
			s.requireUndecided(&read.Operation, 30*time.Millisecond)
			replaceReplica(s)
			s.Nil(read.Response)
			resume()
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
			s.Equal("first", string(s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, read).Records[0].Value))
			s.Less(read.result.elapsed-first.result.elapsed, 100*time.Millisecond)
		})
	})
}

func TestConditionHoldsUntilCommit(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		first, resume := s.prepareTxn(addOperations(newCheckout("first", homeSeat), newCheck(pb.Condition_KIND_ABSENT, rightSeat)))
		s.requireOwner(rightSeat, "") // A shared lock blocks no read.
		second := s.sendTxn(s.other, NewPut(rightSeat, "second"))
		s.requireUndecided(&second.Operation, 200*time.Millisecond)
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, second)
	})
}

func TestExpiryOfTestedRecordWaitsForCommit(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.executeTxn(newPutIfAbsent(rightSeat, "hold", 100*time.Millisecond))
		first, resume := s.prepareTxn(addOperations(newCheckout("first", homeSeat), newCheck(pb.Condition_KIND_PRESENT, rightSeat)))
		s.RunFor(700 * time.Millisecond)
		read := s.sendTxn(s.other, NewGet(rightSeat))
		s.requireUndecided(&read.Operation, 200*time.Millisecond)
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		s.Zero(s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, read).Records[0].Version)
	})
}

// runConcurrently sends count requests at once, through all nodes, and returns how many applied. All must be decided within timeout.
func (s txnScenario) runConcurrently(count int, timeout time.Duration, newRequest func(index int) *pb.Request) (appliedCount int) {
	operations := make([]*TxnOperation, count)
	for index := range operations {
		operations[index] = s.sendTxn(s.Machines[index%len(s.Machines)], newRequest(index))
	}
	s.RunFor(timeout)
	for _, operation := range operations {
		if s.True(isDecided(operation.Response), "%v", operation); operation.IsApplied() {
			appliedCount++
		}
	}
	return appliedCount
}

func (s txnScenario) shuffleSeats() []string {
	seats := []string{homeSeat, leftSeat, rightSeat}
	s.Rand().Shuffle(len(seats), func(a, b int) { seats[a], seats[b] = seats[b], seats[a] })
	return seats
}

func TestCrossedTransactionsDoNotDeadlock(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.transferLeader(s.parentID, s.other)
		s.Equal(20, s.runConcurrently(20, 900*time.Millisecond, func(index int) *pb.Request {
			request := newCheckout(fmt.Sprint("buyer", index), s.shuffleSeats()...)
			request.Txn.Conditions = nil
			return request
		}))
	})
}

func TestThousandBuyersOfSameSeatsAreAnsweredQuickly(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.transferLeader(s.parentID, s.other)
		s.Equal(1, s.runConcurrently(1000, 200*time.Millisecond, func(index int) *pb.Request {
			return newCheckout(fmt.Sprint("buyer", index), s.shuffleSeats()...)
		}))
	})
}

func TestWaitingBuyersLearnThatHomeSeatIsSold(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		first, resume := s.prepareTxn(newCheckout("first", homeSeat, rightSeat))
		waiting := s.sendTxn(s.other, newCheckout("second", homeSeat, rightSeat))
		s.requireUndecided(&waiting.Operation, 50*time.Millisecond)
		s.executeTxn(newCheckout("third", homeSeat))
		s.requireOutcome(pb.Outcome_OUTCOME_CONFLICT, waiting)
		s.Less(waiting.getLatency(), 200*time.Millisecond)
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_CONFLICT, first)
	})
}

func TestWaitersDoNotHoldBackOtherKeysOfTheirShard(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			s.prepareTxn(newFullCheckout())
			for range 1500 { // more than any credit of an idle flow
				s.other.Send(addOperations(NewPut(rightSeat, ""), newCheck(pb.Condition_KIND_PRESENT, rightSeat)), func(*pb.Response) {})
			}
			s.RunFor(200 * time.Millisecond)
			unrelated := s.sendTxn(s.other, NewPut(FormatTxnKey(rightPartition, "b"), "unrelated"))
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, unrelated)
			s.Less(unrelated.getLatency(), 50*time.Millisecond)
			s.follower.Kill()
		})
	})
}

func newAdmission(index int, limit int64) *pb.Request {
	return addOperations(newCheckout("buyer", FormatTxnKey(homePartition, fmt.Sprint("order", index))), newBoundedIncrement(rightPartition, limit))
}

func TestBoundedCounterTakesConcurrentIncrementsUpToItsLimit(t *testing.T) {
	runCounterScenario(t, func(s txnScenario) {
		s.Equal(250, s.runConcurrently(300, 100*time.Millisecond, func(index int) *pb.Request { return newAdmission(index, 250) }))
	})
}

func TestSequentialReservedIncrementsReturnExactValues(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		for index := range 10 {
			response := s.executeTxn(newAdmission(index, 100))
			s.Equal(int64(index+1), response.Counters[0])
			s.requireOutcome(pb.Outcome_OUTCOME_CONFLICT, s.sendTxn(s.follower, newAdmission(index, 100)))
			if index == 9 {
				s.Equal(response.Version, s.executeTxn(NewGet(FormatTxnKey(rightPartition, "counter"))).Records[0].Version)
			}
		}
	})
}

func TestContinuousReservationsStarveNoRequest(t *testing.T) {
	runCounterScenario(t, func(s txnScenario) {
		for index := range 1000 {
			s.After(time.Duration(index)*time.Millisecond/2, func() { s.sendTxn(s.follower, newAdmission(index, 10_000)) })
		}
		s.RunFor(20 * time.Millisecond)
		counterKey := FormatTxnKey(rightPartition, "counter")
		for _, request := range []*pb.Request{NewGet(counterKey), NewIncrement(counterKey), addOperations(NewPut(homeSeat, "exact"), NewIncrement(counterKey))} {
			operation := s.sendTxn(s.other, request)
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			s.Less(operation.getLatency(), 100*time.Millisecond, "%v", operation)
		}
		s.RunFor(time.Second)
	})
}

func TestOneCounterServesFiveThousandCheckoutsPerSecondOnSlowLinks(t *testing.T) {
	runCounterScenario(t, func(s txnScenario) {
		for _, from := range s.Machines {
			for _, to := range s.Machines {
				s.Network.Congest(from, to, Congestion{Delay: time.Millisecond}) // a round trip of 3.1 ms on average
			}
		}
		s.transferLeader(s.parentID, s.other)
		operations := make([]*TxnOperation, 1500)
		for index := range operations {
			s.After(time.Duration(index)*time.Second/5000, func() { operations[index] = s.sendTxn(s.leader, newAdmission(index, 10_000)) })
		}
		s.RunFor(400 * time.Millisecond)
		for _, operation := range operations {
			s.True(operation.IsApplied(), "%v", operation)
			s.Less(operation.getLatency(), 50*time.Millisecond)
		}
	})
}
