package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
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

// The first checkout is unfinished when the shard of its order loses its majority.
func TestUncontendedCounterOutlastsUnavailableHome(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		const limit = 10
		_, resume := s.prepareTxn(newAdmission(0, limit))
		isolated := s.isolateHome()
		checkout := s.sendTxn(s.other, newLaterAdmission(limit))
		s.Equal([]int64{1, 1, 1}, s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout).Counters)
		s.Less(checkout.getLatency(), 100*time.Millisecond)
		isolated.Release()
		resume()
	})
}

// The caller repeats its checkout while the shard of its order is unavailable.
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

// The home cannot be told to abort the first attempt, which a write to the watched partition passes. Its commit would follow that write.
func TestCommitAfterItsDeadlineStartsAgain(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		watcher, later := s.watchLeftPartition(), FormatTxnKey(homePartition, "later")
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		first, resume := s.prepareTxn(addOperations(newCheckout("first", homeSeat, leftSeat), newCheck(pb.Condition_KIND_PRESENT, later)))
		held := s.Network.Hold(func(p *Packet) bool {
			return matchResolution(pb.TxnResolution_KIND_DECIDE).matchPacket(p) || matchResolution(pb.TxnResolution_KIND_QUERY).matchPacket(p)
		})
		s.executeTxn(newCheckout("second", neighborSeat))
		s.executeTxn(newCheckout("second", later))
		resume()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		held.Release()
		s.Less(s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat), s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat))
	})
}

// The home's leader still serves reads, but cannot commit the first checkout, which the watch reports before the second.
func TestReadWaitsForCommitThatLaterWriteHasPassed(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		s.watchLeftPartition()
		first, resume := s.prepareTxn(newCheckout("first", homeSeat, leftSeat))
		s.RunFor(900 * time.Millisecond)
		held := s.Network.Hold(matchShards(s.FindRoute(homeSeat).Shard.Id).ofType(raftpb.MsgApp))
		resume()
		s.executeTxn(newCheckout("second", neighborSeat))
		read := s.sendTxn(s.other, NewGet(homeSeat))
		s.RunFor(20 * time.Millisecond)
		held.Release()
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, first)
		s.NotZero(s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, read).Records[0].Version)
	})
}

// measureWaitBehindLateCheckout delays the first lateCount commits of a checkout past their deadlines. Its home then loses its
// majority before the next one. The result is the latency of a write to the watched partition in which the checkout has a lock.
func (s txnScenario) measureWaitBehindLateCheckout(lateCount int) time.Duration {
	s.watchLeftPartition()
	_, resume := s.prepareTxn(newCheckout("first", homeSeat, leftSeat))
	for range lateCount {
		s.RunFor(1100 * time.Millisecond)
		resume = s.suspendTask(s.follower, "txn.commit.before", resume)
	}
	isolated, startTime := s.isolateHome(), s.Elapsed()
	for s.waitForResponse(&s.sendTxn(s.other, newCheckout("second", neighborSeat)).Operation).Outcome != pb.Outcome_OUTCOME_APPLIED {
		s.Less(s.Elapsed()-startTime, time.Minute)
	}
	isolated.Release()
	resume()
	return s.Elapsed() - startTime
}

func TestRestartedTransactionHasCommitDeadline(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) { s.Less(s.measureWaitBehindLateCheckout(1), maxLockDelay) })
}

// Neither lock is on a key that was watched at its prepare.
func TestLockOfUnwatchedKeyDelaysWatchedPartitionBriefly(t *testing.T) {
	runTxnScenarios(t, nameVariants("before the lock", "after the lock"), func(s txnScenario, watchTime string) {
		watchNeighbor := func() *Watcher {
			return s.establishWatch(s.other, &pb.WatchRequest{Start: []byte(neighborSeat), End: []byte(neighborSeat + "z")})
		}
		var watcher *Watcher
		if watchTime == "before the lock" {
			watcher = watchNeighbor()
		}
		isolated := s.stallCheckout(false)
		if watcher == nil {
			watcher = watchNeighbor()
		}
		write := s.sendTxn(s.other, newCheckout("second", neighborSeat))
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, write)
		s.Less(write.getLatency(), maxLockDelay)
		isolated.Release()
		s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat)
	})
}

func TestKnownBugHomeOfSlowCommitsHoldsWatchedPartition(t *testing.T) {
	t.Parallel()
	delay := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks})).measureWaitBehindLateCheckout(2)
	knownbugs.ExpectFailure(t, "HANG-76", delay > maxLockDelay, fmt.Sprint("a write to another key of the watched partition took ", delay))
}
