package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// The home is in a shard of its own. A split at splitKey separates the two participants.
const (
	homePartition, leftPartition, rightPartition = 1, 7, 12
	// maxLockDelay is the promised bound on the wait for an abandoned lock.
	maxLockDelay = 2 * time.Second
)

var homeSeat, leftSeat, rightSeat = FormatTxnKey(homePartition, "a"), FormatTxnKey(leftPartition, "a"), FormatTxnKey(rightPartition, "a")

// txnScenario has s.leader lead every shard, so that each step of the coordinator, s.follower, crosses the network.
type txnScenario struct{ *scenario }

// withHomeShard also opens the gates of unfinished features, whose reads must honor locks too.
func withHomeShard(o *Options) {
	o.SplitKeys, o.InitialVersion = [][]byte{[]byte(formatPartition(4))}, ids.DevelopmentClusterVersion
}

func newTxnScenario(s *scenario) txnScenario {
	txnScenario{s}.gatherLeaders(s.leader)
	return txnScenario{s}
}

func runTxnScenario(t *testing.T, script func(txnScenario)) {
	runScenario(t, func(s *scenario) { script(newTxnScenario(s)) }, withHomeShard, withUniformDisks)
}

// withReservations keeps the cluster at the version in which the first partition is always the home.
func withReservations(o *Options) { o.InitialVersion = ids.ClusterVersion3 }

func runForEachVersion(t *testing.T, test func(t *testing.T, withVersion scenarioOption)) {
	t.Parallel()
	t.Run("exact", func(t *testing.T) { test(t, func(*Options) {}) })
	t.Run("reserved", func(t *testing.T) { test(t, withReservations) })
}

// runCounterScenario runs script with reservations, and with the counter's partition as the home.
func runCounterScenario(t *testing.T, script func(txnScenario)) {
	runForEachVersion(t, func(t *testing.T, withVersion scenarioOption) {
		runScenario(t, func(s *scenario) { script(newTxnScenario(s)) }, withHomeShard, withUniformDisks, withVersion)
	})
}

func runTxnScenarios[V any](t *testing.T, variants map[string]V, script func(txnScenario, V)) {
	runScenarios(t, variants, func(s *scenario, variant V) { script(newTxnScenario(s), variant) }, withHomeShard, withUniformDisks)
}

func (s txnScenario) gatherLeaders(m *Machine) {
	for _, key := range []string{homeSeat, leftSeat, rightSeat} {
		s.transferLeader(s.FindRoute(key).Shard.Id, m)
	}
	s.RunFor(20 * time.Millisecond)
}

func (s txnScenario) addNode() *Machine {
	added := s.AddMachine()
	added.MaxClusterVersion = s.leader.MaxClusterVersion
	added.Start()
	s.WaitUntil("the node has joined", added.IsRunning)
	return added
}

func (s txnScenario) splitAt(partitionIndex int) {
	s.waitForChildren(s.Split(formatPartition(partitionIndex), pb.Cut_CUT_LINK), s.Machines...)
	s.gatherLeaders(s.leader)
}

// newCheckout takes seats, which must all be free.
func newCheckout(buyer string, seats ...string) *pb.Request {
	request := newWrite()
	for _, seat := range seats {
		addOperations(request, newPutIfAbsent(seat, buyer, 0))
	}
	return request
}

func addOperations(request *pb.Request, others ...*pb.Request) *pb.Request {
	for _, other := range others {
		request.Txn.Conditions = append(request.Txn.Conditions, other.Txn.Conditions...)
		request.Txn.Mutations = append(request.Txn.Mutations, other.Txn.Mutations...)
	}
	return request
}

func newBoundedIncrement(partitionIndex int, limit int64) *pb.Request {
	request := NewIncrement(FormatTxnKey(partitionIndex, "counter"))
	request.Txn.Mutations[0].Max = &limit
	return request
}

func newCheck(kind pb.Condition_Kind, key string) *pb.Request {
	return &pb.Request{Txn: &pb.TxnRequest{Conditions: []*pb.Condition{{Kind: kind, Key: []byte(key)}}}}
}

// newFullCheckout has a counter without a bound, so the partition of homeSeat is its home.
func newFullCheckout() *pb.Request {
	return addOperations(newCheckout("first", homeSeat, leftSeat, rightSeat), NewIncrement(FormatTxnKey(rightPartition, "counter")))
}

// newCheckoutWithResultLock has the home of newFullCheckout, for a bounded counter there, and stores its result in the left partition.
func newCheckoutWithResultLock() *pb.Request {
	request := addOperations(newCheckout("first", leftSeat, homeSeat, rightSeat), NewIncrement(FormatTxnKey(rightPartition, "counter")), newBoundedIncrement(homePartition, 10))
	request.Txn.IdempotencyKey = []byte("order")
	return request
}

func runForEachHome(t *testing.T, test func(t *testing.T, newFullCheckout func() *pb.Request)) {
	t.Parallel()
	t.Run("first partition", func(t *testing.T) { test(t, newFullCheckout) })
	t.Run("counter", func(t *testing.T) { test(t, newCheckoutWithResultLock) })
}

// newCountedCheckout has its home in the right partition.
func newCountedCheckout() *pb.Request {
	return addOperations(newCheckout("first", homeSeat, leftSeat, rightSeat), newBoundedIncrement(rightPartition, 10))
}

// sendTxn makes a single attempt through m, without a write ID.
func (s txnScenario) sendTxn(m *Machine, request *pb.Request) *TxnOperation {
	operation := s.TxnHistory.Begin(request)
	m.Send(request, operation.Finish)
	return operation
}

func (s txnScenario) requireOutcome(expected pb.Outcome, operation *TxnOperation) *pb.Response {
	response := s.waitForResponse(&operation.Operation)
	s.Equal(expected, response.Outcome, "%v", operation)
	return response
}

func (s txnScenario) executeTxn(request *pb.Request) *pb.Response {
	return s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.other, request))
}

func (s txnScenario) requireOwner(seat, expected string) {
	s.Equal(expected, string(s.executeTxn(NewGet(seat)).Records[0].Value), seat)
}

// prepareTxn returns once the coordinator has all locks of request, and is suspended before its commit.
func (s txnScenario) prepareTxn(request *pb.Request) (operation *TxnOperation, resume func()) {
	resume = s.suspendTask(s.follower, "txn.commit.before", func() { operation = s.sendTxn(s.follower, request) })
	return operation, resume
}

type stepMatcher func(*pb.Request) bool

func matchPhase(kind pb.TxnPhase_Kind) stepMatcher {
	return func(request *pb.Request) bool { return request.Txn.GetPhase().GetKind() == kind }
}

func matchResolution(kind pb.TxnResolution_Kind) stepMatcher {
	return func(request *pb.Request) bool { return request.Resolution.GetKind() == kind }
}

func (matches stepMatcher) matchPacket(p *Packet) bool {
	return slices.ContainsFunc(listRequests(p.Message.Forward), matches)
}

// holdStep returns once the given step of request is in the network.
func (s txnScenario) holdStep(step stepMatcher, request *pb.Request) (*TxnOperation, *Filter) {
	held := s.Network.Hold(func(p *Packet) bool { return p.From == s.follower && step.matchPacket(p) })
	operation := s.sendTxn(s.follower, request)
	s.WaitUntil("the step is sent", func() bool { return len(held.Packets) > 0 })
	return operation, held
}

var txnSteps = map[string]stepMatcher{
	"prepare": matchPhase(pb.TxnPhase_KIND_PREPARE), "commit": matchPhase(pb.TxnPhase_KIND_COMMIT),
	"release": matchResolution(pb.TxnResolution_KIND_RELEASE), "forget": matchResolution(pb.TxnResolution_KIND_FORGET),
}

func TestTransactionSurvivesFaultAtEachStep(t *testing.T) {
	variants := map[string]func(txnScenario){}
	for faultName, injectFault := range map[string]func(txnScenario){
		"coordinator": func(s txnScenario) { s.follower.Kill() },
		"leader":      func(s txnScenario) { s.leader.Kill() },
		"power":       func(s txnScenario) { s.rebootAll(); s.startAll() },
		"splits":      func(s txnScenario) { s.splitAt(homePartition); s.splitAt(8) },
		"backup": func(s txnScenario) {
			backup, _ := s.other.StartBackup(2 * time.Millisecond)
			s.WaitUntil("the backup is read", func() bool { return backup.IsRead })
		},
		"moves": func(s txnScenario) {
			added := s.addNode()
			for _, key := range []string{homeSeat, leftSeat} {
				s.moveReplica(s.FindRoute(key).Shard.Id, s.other, added)
			}
			s.gatherLeaders(added)
		},
	} {
		for stepName, step := range txnSteps {
			script := func(s txnScenario, request *pb.Request) {
				request.Txn.IdempotencyKey = []byte("order")
				operation, held := s.holdStep(step, request)
				injectFault(s)
				held.Release()
				var retried *pb.Response
				s.NewClient().retry(request, requestTimeout, func(response *pb.Response) { retried = response })
				s.WaitUntil("the retry ends", func() bool { return retried != nil })
				s.Equal(pb.Outcome_OUTCOME_APPLIED, retried.Outcome, "%v", retried)
				operation.Finish(retried)
			}
			variants[stepName+"/"+faultName] = func(s txnScenario) { script(s, newFullCheckout()) }
			variants[stepName+"/"+faultName+"/counter as home"] = func(s txnScenario) { script(s, newCountedCheckout()) }
		}
	}
	runTxnScenarios(t, variants, func(s txnScenario, script func(txnScenario)) { script(s) })
}

// Each decision but the first logs only a reference to the record. No coordinator is left to release the first partition.
func TestRetriesReturnRecordThatTheirDecisionsShare(t *testing.T) {
	runTxnScenarios(t, map[string]func(txnScenario){
		"leader": func(s txnScenario) { s.leader.Kill() },
		"power":  func(s txnScenario) { s.rebootAll(); s.startAll() },
		"split":  func(s txnScenario) { s.splitAt(8) },
		"move": func(s txnScenario) {
			added, homeID := s.addNode(), s.FindRoute(rightSeat).Shard.Id
			s.moveReplica(homeID, s.other, added)
			s.transferLeader(homeID, added)
		},
	}, func(s txnScenario, injectFault func(txnScenario)) {
		seatMap := strings.Repeat("map", 1000)
		s.executeTxn(NewPut(leftSeat, seatMap))
		lost := s.Network.Drop(txnSteps["release"].matchPacket)
		s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
		var operations []*TxnOperation
		for index := range 3 {
			request := newAdmission(index, 10)
			request.Txn.Mutations = append(request.Txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: []byte(leftSeat)})
			request.Txn.IdempotencyKey = fmt.Append(nil, "order", index)
			operations = append(operations, s.sendTxn(s.follower, request))
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operations[index])
		}
		s.follower.Kill()
		s.follower.Start()
		s.WaitUntil("the home has all decisions", func() bool { return s.leader.Node().GetTxnStats().DecisionCount == len(operations) })
		injectFault(s)
		lost.Release()
		for _, operation := range operations {
			retried := s.executeUnrecordedThrough(s.other, operation.Request)
			s.Equal(seatMap, string(retried.Records[0].Value))
			operation.Finish(retried)
		}
	})
}

func TestAbortedAttemptDoesNotCommitInChildOfHome(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			first, resume := s.prepareTxn(newFullCheckout())
			s.executeTxn(newCheckout("second", leftSeat))
			s.splitAt(homePartition)
			resume()
			s.requireOutcome(pb.Outcome_OUTCOME_CONFLICT, first)
		})
	})
}

// T1.
func TestAbortedAttemptDoesNotCommitInMergedHome(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, map[string]int{"left parent": 4, "right parent": homePartition}, func(s txnScenario, boundaryPartition int) {
			s.splitAt(homePartition)
			first, resume := s.prepareTxn(newFullCheckout())
			s.executeTxn(newCheckout("second", leftSeat))
			s.mergeUntilDone(formatPartition(boundaryPartition))
			resume()
			s.requireOutcome(pb.Outcome_OUTCOME_CONFLICT, first)
		})
	})
}

// T3.
func TestMergeBetweenTwoReleasesSkipsNoLock(t *testing.T) {
	runTxnScenarios(t, map[string][2]string{"left first": {leftSeat, rightSeat}, "right first": {rightSeat, leftSeat}}, func(s txnScenario, seats [2]string) {
		s.splitAt(8)
		dropped := s.Network.Drop(func(p *Packet) bool { return txnSteps["release"].matchPacket(p) })
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.follower, newFullCheckout()))
		s.follower.Kill()
		s.follower.Start()
		dropped.Release()
		s.requireOwner(seats[0], "first")
		s.Positive(s.leader.Node().GetTxnStats().LockCount)
		s.mergeUntilDone(formatPartition(8))
		s.requireOwner(seats[1], "first")
		s.TxnHistory.waitUntilResolved()
	})
}

func TestAbortedAttemptDoesNotCommitOnceItsAbortIsForgotten(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			first, resume := s.prepareTxn(newFullCheckout())
			s.executeTxn(newCheckout("second", leftSeat))
			s.TxnHistory.waitUntilResolved()
			resume()
			s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, first)
		})
	})
}

func TestChildrenFinishCommitOfDeadCoordinator(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenarios(t, map[string]bool{"by a reader": true, "by the sweeper": false}, func(s txnScenario, hasReader bool) {
			operation, _ := s.holdStep(txnSteps["release"], newFullCheckout())
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, operation)
			s.follower.Kill()
			s.follower.Start()
			s.splitAt(homePartition)
			s.splitAt(8)
			s.Positive(s.leader.Node().GetTxnStats().LockCount)
			if !hasReader {
				s.TxnHistory.waitUntilResolved()
			}
			s.requireOwner(leftSeat, "first")
			s.requireOwner(rightSeat, "first")
		})
	})
}

func TestDecisionOutlastsUnreachableParticipant(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			s.transferLeader(s.parentID, s.other)
			// Neither shard's sweeper gets an answer from the other shard.
			dropped := s.Network.Drop(func(p *Packet) bool {
				return txnSteps["release"].matchPacket(p) || matchResolution(pb.TxnResolution_KIND_DECIDE).matchPacket(p)
			})
			s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.follower, newFullCheckout()))
			s.RunFor(3 * pb.TxnAttemptLifetime)
			s.Positive(s.other.Node().GetTxnStats().LockCount)
			dropped.Release()
			s.RunFor(pb.TxnAttemptLifetime)
			s.requireOwner(rightSeat, "first")
		})
	})
}

// The repeated prepare is that of the right partition's counter.
func TestRepeatedPrepareIsNotCommittedAgainInChild(t *testing.T) {
	t.Parallel()
	counterKey := FormatTxnKey(rightPartition, "counter")
	runRepeat := func(name string, withVersion scenarioOption, newRequest func() *pb.Request) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(base *scenario) {
				s := newTxnScenario(base)
				for index := range 20 { // The commit's version is then the home's, and above all of the participant's.
					s.executeTxn(NewPut(homeSeat+"2", fmt.Sprint(index)))
				}
				var prepare *Packet
				s.Network.Drop(func(p *Packet) bool {
					if txnSteps["prepare"].matchPacket(p) {
						prepare = p
					}
					return false
				})
				s.holdStep(txnSteps["forget"], newRequest())
				s.splitAt(8)
				s.Network.Deliver(prepare)
				s.WaitUntil("the prepare locks again", func() bool { return s.leader.Node().GetTxnStats().LockCount > 0 })
				s.Equal(1, s.leader.Node().GetTxnStats().DecisionCount)
				s.requireOwner(counterKey, "1")
			}, withHomeShard, withUniformDisks, withVersion)
		})
	}
	runRepeat("reserved", withReservations, func() *pb.Request {
		return addOperations(newCheckout("first", homeSeat), newBoundedIncrement(rightPartition, 10))
	})
	runRepeat("first partition as home", func(*Options) {}, func() *pb.Request {
		return addOperations(newCheckout("first", homeSeat), newBoundedIncrement(homePartition, 10), newBoundedIncrement(rightPartition, 10))
	})
	runRepeat("counter as home", func(*Options) {}, func() *pb.Request {
		return addOperations(NewIncrement(counterKey), newBoundedIncrement(homePartition, 10))
	})
}

func TestPrepareAfterAbortDoesNotLockForever(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			operation, held := s.holdStep(txnSteps["prepare"], newFullCheckout())
			s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, operation)
			s.RunFor(100 * time.Millisecond)
			held.Release()
			s.WaitUntil("the late prepare locks", func() bool { return s.leader.Node().GetTxnStats().LockCount > 0 })
			s.TxnHistory.waitUntilResolved()
			s.requireOwner(rightSeat, "")
		})
	})
}

func TestLostReplyToCommitIsNeverDefiniteFailure(t *testing.T) {
	runForEachHome(t, func(t *testing.T, newFullCheckout func() *pb.Request) {
		runTxnScenario(t, func(s txnScenario) {
			operation, resume := s.prepareTxn(newFullCheckout())
			lost := s.Network.Drop(func(p *Packet) bool { return p.From == s.leader && len(p.Message.ForwardReply.GetResponses()) > 0 })
			resume()
			s.WaitUntil("the home has committed", func() bool { return len(lost.Packets) > 0 })
			s.leader.Kill()
			s.requireOutcome(pb.Outcome_OUTCOME_UNKNOWN, operation)
			s.requireOwner(rightSeat, "first")
		})
	})
}

func TestReadAfterDeadlineSettlesUnknownTransaction(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		request := newFullCheckout()
		request.Txn.WriteId = s.NewClient().NewWriteID(100 * time.Millisecond)
		operation, resume := s.prepareTxn(request)
		s.RunFor(100*time.Millisecond + pb.SettleDelay)
		s.requireOwner(homeSeat, "")
		resume()
		s.Equal(pb.Failure_REASON_DEADLINE_PASSED, s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, operation).Failure.Reason)
	})
}

func TestTwoCoordinatorsOfOneWriteCommitOnce(t *testing.T) {
	t.Parallel()
	for _, identity := range []string{"write ID", "idempotency key"} {
		t.Run(identity, func(t *testing.T) { checkTwoCoordinatorsCommitOnce(t, identity) })
	}
}

func checkTwoCoordinatorsCommitOnce(t *testing.T, identity string) {
	runCounterScenario(t, func(s txnScenario) {
		s.Equal(5, s.runConcurrently(5, 100*time.Millisecond, func(index int) *pb.Request { return newAdmission(index, 10) }))
		request := addOperations(newCheckout("first", homeSeat), newBoundedIncrement(rightPartition, 10))
		if request.Txn.IdempotencyKey = []byte("order"); identity == "write ID" {
			request.Txn.IdempotencyKey, request.Txn.WriteId = nil, s.NewClient().NewWriteID(requestTimeout)
		}
		operation := s.TxnHistory.Begin(request)
		// Without the exclusive lock of the second marker, both attempts can reserve the counter.
		request.Txn.Mutations, operation.markerKeys = request.Txn.Mutations[:3], operation.markerKeys[:1]
		var responses []*pb.Response
		record := func(response *pb.Response) { responses = append(responses, response); operation.Finish(response) }
		resume := s.suspendTask(s.follower, "txn.commit.before", func() { s.follower.Send(request, record) })
		s.other.Send(request, record)
		s.WaitUntil("the second attempt ends", func() bool { return len(responses) == 1 })
		resume()
		s.WaitUntil("the first attempt ends", func() bool { return len(responses) == 2 })
		s.Equal(pb.Outcome_OUTCOME_APPLIED, responses[1].Outcome)
		s.requireOwner(FormatTxnKey(rightPartition, "counter"), "6")
	})
}

func TestNodeRefusesStepFromClient(t *testing.T) {
	runTxnScenario(t, func(s txnScenario) {
		attempt, prepare := &pb.TxnAttempt{Home: []byte(homeSeat)}, NewPut(leftSeat, "forged")
		prepare.Txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: attempt}
		ordered := &pb.Request{Txn: NewPut(leftSeat, "ordered").Txn, Order: &pb.CommitOrder{}}
		for _, request := range []*pb.Request{prepare, ordered, {Resolution: &pb.TxnResolution{Kind: pb.TxnResolution_KIND_DECIDE, Attempt: attempt}}} {
			s.Contains(fmt.Sprint(s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, s.sendTxn(s.leader, request))), "only nodes may send")
		}
	})
}

func TestTransactionWaitsForEndOfUpgrade(t *testing.T) {
	runScenario(t, func(base *scenario) {
		s := txnScenario{base}
		s.other.InstallRelease(ids.MaxClusterVersion)
		s.WaitUntil("the node has restarted", s.other.IsRunning)
		s.Contains(s.requireOutcome(pb.Outcome_OUTCOME_REJECTED, s.sendTxn(s.other, newFullCheckout())).Failure.Message, "needs cluster version 3")
		s.scheduleUpgrades(time.Second)
		s.SetAutomation(true)
		s.RunFor(20 * time.Second)
		s.executeTxn(newFullCheckout())
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion2 })
}
