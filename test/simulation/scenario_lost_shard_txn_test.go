package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// No history has these partitions. With withTwoShards, they lie in different shards.
	healthyTxnKey = "a#key"
	lostTxnKey    = "z#key"
)

// txnLoss describes a transaction that commits while the shard of lostTxnKey is about to be lost.
type txnLoss struct {
	homeKey, participantKey string
	// The survivor misses every entry from missedStep on, and blockedStep never reaches a shard. Either may be nil.
	missedStep, blockedStep stepMatcher
	// missingKey ends without the transaction's write.
	missingKey string
	expected   *pb.UncertainTransaction
}

func TestRecoveryReportsTransactionsThatItMayDivide(t *testing.T) {
	newUnknown := func(key string) *pb.UncertainTransaction {
		return &pb.UncertainTransaction{DiscardedWrites: []*pb.DiscardedWrite{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: []byte("sold")}}}
	}
	prepare, commit := matchPhase(pb.TxnPhase_KIND_PREPARE), matchPhase(pb.TxnPhase_KIND_COMMIT)
	release := matchResolution(pb.TxnResolution_KIND_RELEASE)
	runScenarios(t, map[string]txnLoss{
		"nothing is lost": {homeKey: lostTxnKey, participantKey: healthyTxnKey, blockedStep: release},
		"the decision":    {lostTxnKey, healthyTxnKey, commit, release, healthyTxnKey, newUnknown(healthyTxnKey)},
		"the resolution":  {healthyTxnKey, lostTxnKey, release, nil, lostTxnKey, newUnknown(lostTxnKey)},
		"the prepare": {
			healthyTxnKey, lostTxnKey, prepare, release, lostTxnKey, &pb.UncertainTransaction{Committed: true, UnconfirmedKeys: [][]byte{[]byte(lostTxnKey)}},
		},
	}, func(s *scenario, loss txnLoss) {
		gateway := s.findMachineWithoutUserShard()
		if loss.blockedStep != nil {
			s.OnFailpoint(nil, "recover.fence.after", releaseFilter(s.Network.Drop(loss.blockedStep.matchPacket)))
		}
		if loss.missedStep != nil {
			s.isolateFollowerFrom(loss.missedStep)
		}
		s.executeUnrecordedThrough(gateway, newWrite(NewPut(loss.homeKey, "sold").Txn.Mutations[0], NewPut(loss.participantKey, "sold").Txn.Mutations[0]))
		s.RunFor(100 * time.Millisecond)
		reboot(s.leader)
		s.loseMachines(s.other)

		transactions := s.recoverShards(gateway, newRecoveryOfAll()).Transactions
		if loss.expected == nil {
			s.Empty(transactions)
			s.Equal("sold", string(s.executeUnrecordedThrough(gateway, NewGet(loss.participantKey)).Records[0].Value))
			return
		}
		if !loss.expected.Committed && loss.homeKey == lostTxnKey { // No other shard knows of the commit, and so none has a link.
			s.Len(transactions, 1)
		} else {
			s.Len(transactions, 2)
			s.True(containsKey(transactions[1].SurvivingRanges, healthyTxnKey))
		}
		expected := loss.expected.CloneVT()
		expected.Id, expected.StartTimeMicros, expected.Home = transactions[0].Id, transactions[0].StartTimeMicros, []byte(loss.homeKey[:2])
		s.True(expected.EqualVT(transactions[0]), "%v", transactions[0])
		s.Zero(s.executeUnrecordedThrough(gateway, NewGet(loss.missingKey)).Records[0].Version)
	}, withTwoShards, withNodeCount(9))
}

func containsKey(ranges []*pb.KeyRange, key string) bool {
	return slices.ContainsFunc(ranges, func(listed *pb.KeyRange) bool { return listed.Range().Contains([]byte(key)) })
}

func releaseFilter(filter *Filter) func(*Machine) { return func(*Machine) { filter.Release() } }

// findMachineWithoutUserShard returns a coordinator whose steps all cross the network.
func (s *scenario) findMachineWithoutUserShard() *Machine {
	return s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool {
		return s.FindRoute(healthyTxnKey).Shard.FindReplicaOnNode(m.ID) == nil && s.FindRoute(lostTxnKey).Shard.FindReplicaOnNode(m.ID) == nil
	})]
}

func (s *scenario) isolateFollowerFrom(step stepMatcher) {
	hasBegun := false
	s.Network.Drop(func(p *Packet) bool {
		hasBegun = hasBegun || step.matchPacket(p)
		return hasBegun && matchShards(s.parentID).to(s.follower)(p)
	})
}

func TestRetryDoesNotRepeatTransactionWhoseCommitIsLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.findMachineWithoutUserShard()
		s.isolateFollowerFrom(matchPhase(pb.TxnPhase_KIND_COMMIT))
		request := newWrite(NewIncrement(lostTxnKey).Txn.Mutations[0], NewIncrement(healthyTxnKey).Txn.Mutations[0])
		request.Txn.WriteId = s.NewClient().NewWriteID(requestTimeout)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.sendUnrecorded(gateway, request).GetOutcome())
		s.RunFor(100 * time.Millisecond)
		s.loseMachines(s.other, s.leader)
		s.recoverShards(gateway, newRecoveryOfAll())

		request.Txn.WriteId.InDoubt = true
		s.Equal(pb.Outcome_OUTCOME_UNKNOWN, s.sendUnrecorded(gateway, request).GetOutcome())
		s.Equal("1", string(s.executeUnrecordedThrough(gateway, NewGet(healthyTxnKey)).Records[0].Value))
	}, withTwoShards, withNodeCount(9))
}

// otherTxnKey shares a shard with healthyTxnKey.
const otherTxnKey = "b#key"

// newKeyedIncrements has its home in the partition of lostTxnKey, and stores its result in that of healthyTxnKey.
func newKeyedIncrements() *pb.Request {
	request := addOperations(NewIncrement(healthyTxnKey), NewIncrement(otherTxnKey), NewIncrement(lostTxnKey))
	request.Txn.Mutations[2].Max, request.Txn.IdempotencyKey = new(int64(10)), []byte("order")
	return request
}

func TestIdempotencyKeyIsRejectedIfRecoveryOfHomeHasLostItsCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.findMachineWithoutUserShard()
		s.isolateFollowerFrom(matchPhase(pb.TxnPhase_KIND_COMMIT))
		// The first partition keeps its lock until the recovery has lost the decision.
		s.Network.Drop(stepMatcher(func(request *pb.Request) bool { return request.Resolution.GetCommitResult() != nil }).matchPacket)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.sendUnrecorded(gateway, newKeyedIncrements()).GetOutcome())
		s.executeUnrecordedThrough(gateway, NewGet(otherTxnKey))
		reboot(s.leader)
		s.loseMachines(s.other)
		s.recoverShards(gateway, newRecoveryOfAll())

		s.Equal(pb.Failure_REASON_RESULTS_MISSING, s.sendUnrecorded(gateway, newKeyedIncrements()).GetFailure().GetReason())
		s.Equal("1", string(s.executeUnrecordedThrough(gateway, NewGet(otherTxnKey)).Records[0].Value))
	}, withTwoShards, withNodeCount(9))
}

func TestAttemptThatIsAbortedJustAfterRecoveryOfHomeStartsAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway := s.findMachineWithoutUserShard()
		s.loseMachines(s.other, s.leader)
		s.recoverShards(gateway, newRecoveryOfAll())
		var response *pb.Response
		held := s.Network.Hold(matchPhase(pb.TxnPhase_KIND_COMMIT).matchPacket)
		gateway.Send(newKeyedIncrements(), func(answer *pb.Response) { response = answer })
		s.WaitUntil("the commit is sent", func() bool { return len(held.Packets) > 0 })
		s.Zero(s.executeUnrecordedThrough(s.follower, NewGet(healthyTxnKey)).Records[0].Version, "the get must abort the attempt")
		held.Release()
		s.WaitUntil("the transaction ends", func() bool { return response != nil })
		s.Equal([]int64{1, 1, 1}, response.Counters, "%v", response)
	}, withTwoShards, withNodeCount(9))
}

// The survivor has every acknowledged entry, so Check requires that no transaction is divided.
func TestTransactionsStayAtomicThroughRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartTxnWorkload()
		s.loseMachines(s.other, s.leader)
		s.recoverShards(s.follower, newRecoveryOfAll())
		s.RunFor(2 * time.Second)
	}, withTwoShards, withNodeCount(5))
}
