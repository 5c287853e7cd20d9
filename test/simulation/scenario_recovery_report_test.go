package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func newSale(saleKeys ...string) *pb.Request {
	request := newWrite()
	for _, key := range saleKeys {
		request.Txn.Mutations = append(request.Txn.Mutations, NewPut(key, "sold").Txn.Mutations[0])
	}
	return request
}

func (s *scenario) hasRecord(gateway *Machine, key string) bool {
	return s.executeUnrecordedThrough(gateway, NewGet(key)).Records[0].Version != 0
}

// tearFinishedTransaction loses the part of a sale of saleKeys that lies in the shard of lostTxnKey.
func (s *scenario) tearFinishedTransaction(saleKeys ...string) (gateway *Machine, report *pb.RecoverShardsResponse) {
	gateway = s.findMachineWithoutUserShard()
	s.executeUnrecordedThrough(gateway, newSale("c#earlier", "y#earlier"))
	s.RunFor(time.Second)
	s.Network.Drop(matchShards(s.parentID).to(s.follower))
	s.executeUnrecordedThrough(gateway, newSale(saleKeys...))
	s.RunFor(2 * time.Second)
	s.loseMachines(s.other, s.leader)
	return gateway, s.recoverShards(gateway, newRecoveryOfAll())
}

func TestRecoveryReportsSurvivingPartsOfFinishedTransaction(t *testing.T) {
	const secondKey = "b#key"
	runScenarios(t, map[string][]string{
		"lost home": {lostTxnKey, healthyTxnKey, secondKey}, "lost participant": {healthyTxnKey, secondKey, lostTxnKey},
	}, func(s *scenario, saleKeys []string) {
		_, report := s.tearFinishedTransaction(saleKeys...)
		s.Len(report.Transactions, 1)
		for key, isExpected := range map[string]bool{healthyTxnKey: true, secondKey: true, "c#earlier": false} {
			s.Equal(isExpected, containsKey(report.Transactions[0].SurvivingRanges, key), key)
		}
	}, withTwoShards, withNodeCount(9))
}

// See journal/bug-loss-78-recovery-report.md.
func TestKnownBugRecoveryTearsFinishedTransaction(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withTwoShards, withNodeCount(9)})
	gateway, _ := s.tearFinishedTransaction(healthyTxnKey, lostTxnKey)
	hasHealthy, hasLost := s.hasRecord(gateway, healthyTxnKey), s.hasRecord(gateway, lostTxnKey)
	knownbugs.ExpectFailure(t, "LOSS-78", hasHealthy != hasLost, fmt.Sprintf("the healthy shard has its part: %v; the recovered one: %v", hasHealthy, hasLost))
}

// recoverFromDeposedLeader has the leader log request alone. Its followers elect a successor, run afterElection, and are lost.
func (s *scenario) recoverFromDeposedLeader(request *pb.Request, afterElection func(successor *Machine)) *pb.RecoverShardsResponse {
	followers := []*Machine{s.follower, s.other}
	for _, m := range followers {
		s.Network.Block(s.leader, m)
		s.Network.Block(m, s.leader)
	}
	s.leader.Send(request, func(*pb.Response) {})
	successor := s.waitForLeader(s.parentID, followers...)
	s.RunFor(10 * time.Second)
	afterElection(successor)
	s.loseMachines(followers...)
	return s.recoverShards(s.leader, newRecoveryOfAll())
}

func TestRecoveryReportsCommitThatALaterLeaderHasAborted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		report := s.recoverFromDeposedLeader(newSale(lostTxnKey, healthyTxnKey), func(successor *Machine) {
			s.False(s.hasRecord(successor, healthyTxnKey))
		})
		s.True(s.hasRecord(s.leader, lostTxnKey))
		s.NotEmpty(report.Transactions)
		s.Equal([][]byte{[]byte(healthyTxnKey)}, report.Transactions[0].UnconfirmedKeys)
	}, withTwoShards, withNodeCount(9))
}

func (s *scenario) recoverReplacedHold() *pb.RecoverShardsResponse {
	return s.recoverFromDeposedLeader(newPutIfAbsent(lostTxnKey, "bob", 0), func(successor *Machine) {
		s.executeUnrecordedThrough(successor, newPutIfAbsent(lostTxnKey, "alice", 0))
		s.Equal(pb.Outcome_OUTCOME_CONFLICT, s.sendUnrecorded(successor, newPutIfAbsent(lostTxnKey, "bob", 0)).GetOutcome())
	})
}

func TestRecoveryReportsWritesBeyondTheCommitIndex(t *testing.T) {
	runScenario(t, func(s *scenario) {
		ranges := findRecovery(s.recoverReplacedHold(), lostTxnKey).UncommittedRanges
		s.Len(ranges, 1)
		s.Equal([]string{lostTxnKey, lostTxnKey + "\x00"}, []string{string(ranges[0].Start), string(ranges[0].End)})
	})
}

// See journal/bug-loss-78-recovery-report.md.
func TestKnownBugRecoveryAppliesWriteThatEndedAsConflict(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.recoverReplacedHold()
	holder := string(s.executeUnrecordedThrough(s.leader, NewGet(lostTxnKey)).Records[0].Value)
	knownbugs.ExpectFailure(t, "LOSS-78", holder == "bob", "the seat's holder is "+holder)
}

// No live node that expects the lost nodes' messages has had one since before the transaction began.
func TestRecoveryReportsLocksThatAreLaterThanSurvivorsLastContact(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway, lost := s.findMachineWithoutUserShard(), []*Machine{s.leader, s.other}
		for _, m := range lost {
			s.Network.Block(m, s.follower)
		}
		s.RunFor(5 * time.Second)
		s.OnFailpoint(nil, "recover.fence.after", releaseFilter(s.Network.Drop(matchResolution(pb.TxnResolution_KIND_RELEASE).matchPacket)))
		s.executeUnrecordedThrough(gateway, newSale(lostTxnKey, healthyTxnKey))
		s.Network.Drop(func(p *Packet) bool { return p.Message.Directory != nil && p.From == s.leader })
		for _, m := range lost {
			reboot(m)
		}
		transactions := s.recoverShards(gateway, newRecoveryOfAll()).Transactions
		s.Len(transactions, 1)
		s.Equal(healthyTxnKey, string(transactions[0].DiscardedWrites[0].Key))
	}, withTwoShards, withNodeCount(9))
}

func TestRecoveryRefusesSurvivorWithWrongClock(t *testing.T) {
	runScenarios(t, map[string]int{"beside the caller": 3, "beside other nodes": 5}, func(s *scenario, nodeCount int) {
		for len(s.Machines) < nodeCount {
			m := s.AddMachine()
			m.Start()
			s.WaitUntil("the node has joined", m.IsRunning)
		}
		s.loseMachines(s.other, s.leader)
		request := newRecoveryOfAll()
		request.LostNodeIds = listNodeIDs(s.other, s.leader)
		if nodeCount == 3 {
			request.CallerTimeMicros = int64(s.Now())
		}
		s.follower.SetClockOffset(time.Minute)
		s.requireRefusedRecovery(s.follower, request, codes.FailedPrecondition, "its clock differs by")
		s.follower.SetClockOffset(0)
		request.CallerTimeMicros = int64(s.Now())
		s.recoverShards(s.follower, request)
	})
}

// See journal/bug-loss-78-recovery-report.md.
func TestKnownBugRecoveryLowersVersionThatOnlyLostNodesHaveLoaded(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	s.Network.Isolate(s.follower)
	load := &pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte(lostTxnKey), Version: 1 << 50}}}}
	s.executeUnrecordedThrough(s.leader, load)
	before := s.executeUnrecordedThrough(s.leader, NewGet(lostTxnKey)).Records[0].Version
	s.loseMachines(s.other, s.leader)
	s.Network.Heal()
	s.recoverShards(s.follower, newRecoveryOfAll())
	after := s.executeUnrecordedThrough(s.follower, NewPut(lostTxnKey, "")).Version
	knownbugs.ExpectFailure(t, "LOSS-78", after < before, fmt.Sprintf("the key's version went from %d to %d", before, after))
}
