package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Each checkout holds its locks on the right partition until its prepare of the left one, which is lost, times out.
func TestSlowTransactionsStarveNoPlainRequest(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, withVersion scenarioOption) {
		counterKey := FormatTxnKey(rightPartition, "counter")
		var ticketKeys []string
		for index := range 100 {
			ticketKeys = append(ticketKeys, FormatTxnKey(rightPartition, fmt.Sprint("b", index)))
		}
		runScenarios(t, map[string]*pb.Request{
			"get": NewGet(append(slices.Clone(ticketKeys), counterKey)...), "increment": NewIncrement(counterKey), "put": NewPut(rightSeat, "second"),
			"scan": {Scan: &pb.ScanRequest{Start: []byte(FormatTxnKey(rightPartition, "")), End: []byte(FormatTxnKey(rightPartition, "z"))}},
		}, func(base *scenario, request *pb.Request) {
			s := newTxnScenario(base)
			s.splitAt(8)
			s.transferLeader(s.FindRoute(leftSeat).Shard.Id, s.other)
			lost := s.Network.Drop(func(p *Packet) bool { return p.To == s.other && txnSteps["prepare"].matchPacket(p) })
			for index, ticketKey := range ticketKeys {
				s.After(time.Duration(index)*50*time.Millisecond, func() {
					// From cluster version 4 on, only conditions and gets share a lock, and such a lock blocks no read. The tickets' locks do.
					checkout := newAdmission(index, 1000)
					if s.options.InitialVersion.Allows(ids.FeatureExactCounters) {
						checkout = addOperations(newCheckout("buyer", string(checkout.FirstKey()), ticketKey), newCheck(pb.Condition_KIND_ABSENT, counterKey))
					}
					addOperations(checkout, newCheck(pb.Condition_KIND_ABSENT, rightSeat), newCheck(pb.Condition_KIND_ABSENT, leftSeat))
					s.follower.Send(checkout, func(*pb.Response) {})
				})
			}
			s.RunFor(1500 * time.Millisecond)
			s.Greater(s.leader.Node().GetTxnStats().LockCount, 20)
			operation := s.sendTxn(s.other, request.CloneVT())
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			s.Greater(operation.getLatency(), 900*time.Millisecond, "the locks must block the request")
			s.Less(operation.getLatency(), 1200*time.Millisecond, "after 1 s, the request must abort even the youngest holders")
			s.RunFor(5 * time.Second)
			s.follower.Kill()
			lost.Release()
		}, withHomeShard, withUniformDisks, withVersion)
	})
}

func TestLockOfUnavailableHomeDelaysOnlyItsKeys(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		homeID := s.FindRoute(homeSeat).Shard.Id
		s.transferLeader(homeID, s.other)
		s.prepareTxn(newCheckout("first", homeSeat, rightSeat))
		s.follower.Kill()
		s.follower.Start()
		lost := s.Network.Drop(func(p *Packet) bool {
			return slices.ContainsFunc(listRequests(p.Message.Forward), func(r *pb.Request) bool { return r.Resolution != nil && string(r.FirstKey()) < leftSeat })
		})
		s.RunFor(2 * time.Second)
		// These commits wait for the lock, and outnumber their coordinator's window.
		for range 1100 {
			s.other.Send(addOperations(NewPut(rightSeat, "second"), newCheck(pb.Condition_KIND_ABSENT, leftSeat)), func(*pb.Response) {})
		}
		read := s.sendTxn(s.other, NewGet(rightSeat))
		s.RunFor(300 * time.Millisecond)
		for index, seats := range [][]string{{leftSeat + "2", rightSeat + "2"}, {rightSeat + "3", leftSeat + "3"}} {
			unrelated := s.sendTxn(s.other, newCheckout(fmt.Sprint("buyer", index), seats...))
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, unrelated)
			s.Less(unrelated.getLatency(), 100*time.Millisecond)
		}
		failure := s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, read).Failure
		s.False(failure.IsShardOverload())
		s.Equal(FormatTxnKey(rightPartition, ""), string(failure.LockedPartition))
		s.Contains(failure.Message, fmt.Sprintf("shard %d, which does not answer", homeID))

		s.RunFor(200 * time.Millisecond)
		read = s.sendTxn(s.other, NewGet(rightSeat))
		s.NotEmpty(s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, read).Failure.LockedPartition)
		s.Less(read.getLatency(), 100*time.Millisecond, "the request waited for a home that is known to be unavailable")
		lost.Release()
		s.TxnHistory.waitUntilResolved()
		s.requireOwner(rightSeat, "")
	})
}

// The queue is served in order, so its head has always waited for its whole timeout.
func TestStandingQueueForOneKeyKeepsCommitting(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		s.delayAllLinks(2 * time.Millisecond)
		var operations []*TxnOperation
		for index := range 300 {
			request := addOperations(NewPut(FormatTxnKey(homePartition, fmt.Sprint("order", index)), "order"), NewPut(rightSeat, fmt.Sprint("buyer", index)))
			request.RemainingMs = 400
			operations = append(operations, s.sendTxn(s.leader, request))
			s.RunFor(4 * time.Millisecond)
		}
		s.RunFor(time.Second)
		appliedCount := len(slices.DeleteFunc(operations[150:], func(o *TxnOperation) bool { return !o.IsApplied() }))
		s.Greater(appliedCount, 20)
	})
}

// A failure names at most 64 holders, and a resolution takes two commits across the slow links.
func TestManyAbandonedLocksDelayRequestBriefly(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const lockCount = 1000
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		s.Network.Drop(func(p *Packet) bool { return p.From == s.follower && txnSteps["release"].matchPacket(p) })
		for index := range lockCount {
			s.follower.Send(addOperations(NewPut(fmt.Sprint("order", index), ""), newCheck(pb.Condition_KIND_ABSENT, rightSeat)), func(*pb.Response) {})
		}
		s.WaitUntil("all have locked the key", func() bool { return s.leader.Node().GetTxnStats().LockCount == lockCount })
		s.follower.Kill()
		s.delayAllLinks(20 * time.Millisecond)
		write := s.sendTxn(s.leader, NewPut(rightSeat, "second"))
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, write)
		s.Less(write.getLatency(), maxLockDelay)
	})
}
