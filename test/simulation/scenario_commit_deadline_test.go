package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// isolateHome drops the Raft messages of the home's shard.
func (s txnScenario) isolateHome() *Filter {
	homeID := s.FindRoute(homeSeat).Shard.Id
	return s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == homeID })
}

// newLaterAdmission increments the counter of newAdmission, and has no key in the home's shard.
func newLaterAdmission(limit int64) *pb.Request {
	return addOperations(newCheckout("buyer", leftSeat), newBoundedIncrement(rightPartition, limit))
}

// The first checkout has an exact reservation when its home loses its majority.
func TestUncontendedCounterOutlastsUnavailableHome(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const limit = 10
		_, resume := s.prepareTxn(newAdmission(0, limit))
		isolated := s.isolateHome()
		checkout := s.sendTxn(s.other, newLaterAdmission(limit))
		s.Empty(s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout).Counters)
		s.Less(checkout.getLatency(), maxLockDelay)
		isolated.Release()
		resume()
	})
}

// The caller repeats its checkout while the home is unavailable, so the later attempts meet the reservation of the first.
func TestRetriesOfOneTransactionDoNotContendItsCounter(t *testing.T) {
	runTxnScenarios(t, nameVariants("write ID", "idempotency key"), func(s txnScenario, identity string) {
		request := newAdmission(0, 10)
		if request.Txn.IdempotencyKey = []byte("order"); identity == "write ID" {
			request.Txn.IdempotencyKey, request.Txn.WriteId = nil, s.NewClient().NewWriteID(requestTimeout)
		}
		first, resume := s.prepareTxn(request)
		isolated := s.isolateHome()
		const retryCount = 2
		answeredCount := 0
		for range retryCount {
			s.other.Send(request, func(response *pb.Response) { answeredCount++; first.Finish(response) })
		}
		s.RunFor(1700 * time.Millisecond)
		isolated.Release()
		resume()
		s.WaitUntil("the retries are answered", func() bool { return answeredCount == retryCount })
		s.WaitUntil("the checkout applies", first.IsApplied)
		s.Equal([]int64{1}, first.Response.Counters[:min(1, len(first.Response.Counters))])
	})
}

// The home cannot be told to abort the first attempt. Its commit follows the second checkout, so its value of 1 would be wrong.
func TestCommitAfterItsDeadlineGetsNewCounterValue(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const limit = 10
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		first, resume := s.prepareTxn(addOperations(newAdmission(0, limit), newCheck(pb.Condition_KIND_PRESENT, FormatTxnKey(homePartition, "later"))))
		held := s.Network.Hold(matchResolution(pb.TxnResolution_KIND_DECIDE).matchPacket)
		s.executeTxn(newLaterAdmission(limit))
		s.executeTxn(newCheckout("buyer", FormatTxnKey(homePartition, "later")))
		resume()
		counters := s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first).Counters
		s.True(len(counters) == 0 || counters[0] == 2, "%v", counters)
		held.Release()
	})
}

// The home's leader still serves reads, but cannot commit the first checkout, which has the value 1 and so precedes the second.
func TestReadWaitsForCommitThatLaterIncrementHasPassed(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const limit = 10
		homeID, admission := s.FindRoute(homeSeat).Shard.Id, newAdmission(0, limit)
		first, resume := s.prepareTxn(admission)
		s.RunFor(900 * time.Millisecond)
		held := s.Network.Hold(matchShards(homeID).ofType(raftpb.MsgApp))
		resume()
		s.executeTxn(newLaterAdmission(limit))
		read := s.sendTxn(s.other, NewGet(string(admission.FirstKey())))
		s.RunFor(20 * time.Millisecond)
		held.Release()
		s.EqualValues(1, s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first).Counters[0])
		s.NotZero(s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, read).Records[0].Version)
	})
}
