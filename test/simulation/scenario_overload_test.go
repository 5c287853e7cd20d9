package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/test/knownbugs"
)

// A leader's core takes receiveCost for each forwarded request, served or not, and serviceCost more for each that it serves.
const (
	receiveCost, serviceCost = 40 * time.Microsecond, 60 * time.Microsecond
	coreWritesPerSecond      = int(time.Second / (receiveCost + serviceCost))
)

// limitCore gives m one core, on which the fetches of writes wait for all other work, as they do in a saturated process.
func (s *scenario) limitCore(m *Machine) (undo func()) { return s.limitSharedCore(m, 1) }

// limitSharedCore is limitCore for one of processCount processes that share the core equally.
func (s *scenario) limitSharedCore(m *Machine, processCount int) (undo func()) {
	var busyUntil time.Duration
	filter := s.Network.Drop(func(packet *Packet) bool {
		busyUntil = max(busyUntil, s.Elapsed())
		if packet.To == m {
			busyUntil += receiveCost * time.Duration(processCount*len(packet.Message.Forward.GetRequests()))
		}
		for _, response := range packet.Message.ForwardReply.GetResponses() {
			if packet.From == m && response.Outcome == pb.Outcome_OUTCOME_APPLIED {
				busyUntil += serviceCost * time.Duration(processCount)
			}
		}
		return false
	})
	cancel := s.OnEachFailpoint(m, "fetch.after", func(m *Machine, _ string) {
		for busyUntil > s.Elapsed()+20*time.Millisecond && m.running != nil && m.running.process.Sleep(time.Millisecond) {
			continue
		}
	})
	return func() { filter.Release(); cancel() }
}

// gatewayLoad is an open loop of writes through every node but the leader.
type gatewayLoad struct {
	outcomeCounts map[pb.Outcome]int
	// lateCount is the number of responses that came after the request's timeout, whose callers heard "unknown".
	pendingCount, lateCount int
	isStopped               bool
}

func (s *scenario) startSurge(writesPerSecond int, timeout time.Duration) *gatewayLoad {
	return s.startRequests(writesPerSecond, timeout, func() *pb.Request { return NewPut(fmt.Sprintf("p%02d#surge", s.Rand().IntN(16)), "1") })
}

func (s *scenario) startRequests(writesPerSecond int, timeout time.Duration, newRequest func() *pb.Request) *gatewayLoad {
	const interval = 5 * time.Millisecond
	load := &gatewayLoad{outcomeCounts: map[pb.Outcome]int{}}
	var sendBatch func(m *Machine)
	sendBatch = func(m *Machine) {
		if load.isStopped {
			return
		}
		requests, start := make([]*pb.Request, writesPerSecond/int(time.Second/interval)/(len(s.Machines)-1)), s.Elapsed()
		for index := range requests {
			requests[index] = newRequest()
			requests[index].RemainingMs = uint32(timeout.Milliseconds())
		}
		load.pendingCount += len(requests)
		m.Call(func(n *node.Node) {
			n.Execute(requests, gateway.ResponderFunc(func(response *pb.Response) {
				load.outcomeCounts[response.Outcome]++
				if load.pendingCount--; s.Elapsed()-start > timeout {
					load.lateCount++
				}
			}))
		})
		s.After(interval, func() { sendBatch(m) })
	}
	for _, m := range s.Machines {
		if m != s.leader {
			sendBatch(m)
		}
	}
	return load
}

// stopSurge requires the backlog to end within 3 s. It deletes the surge's keys, which the history lacks.
func (s *scenario) stopSurge(load *gatewayLoad) {
	load.isStopped = true
	s.True(s.RunUntil(func() bool { return load.pendingCount == 0 }, 3*time.Second), "%d requests are unanswered", load.pendingCount)
	for index := range 16 {
		s.executeUnrecorded(newDelete(fmt.Sprintf("p%02d#surge", index)))
	}
}

func TestOverloadThroughGatewaysKeepsGoodput(t *testing.T) {
	timeouts := map[string]time.Duration{"short timeout": time.Second, "default timeout": 10 * time.Second}
	runScenarios(t, timeouts, func(s *scenario, timeout time.Duration) {
		defer s.limitCore(s.leader)()
		term, load := s.FindRoute(leftKey).Term, s.startSurge(2*coreWritesPerSecond, timeout)
		s.RunFor(500 * time.Millisecond)
		clear(load.outcomeCounts)
		s.RunFor(2 * time.Second)
		s.GreaterOrEqual(load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED]/2, coreWritesPerSecond*9/10)
		s.stopSurge(load)
		s.Zero(load.lateCount + load.outcomeCounts[pb.Outcome_OUTCOME_UNKNOWN])
		s.Equal(term, s.FindRoute(leftKey).Term)
	}, withNodeCount(6), withUniformDisks)
}

// The excess waits in the coordinator's window, before any step has reached the gateway.
func TestShardReportsTheDemandOfQueuedTransactions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const stepsPerTransaction, stepsPerSecond = 4, 3 * coreWritesPerSecond
		defer s.limitCore(s.leader)()
		count := 0
		load := s.startRequests(stepsPerSecond/stepsPerTransaction, 10*time.Second, func() *pb.Request {
			count++
			return addOperations(newDelete(fmt.Sprint("y#", count)), newDelete(fmt.Sprint("z#", count)))
		})
		s.RunFor(2 * time.Second)
		s.InEpsilon(stepsPerSecond, s.getLeaderStatus(s.leader, s.parentID).Load.ArrivalsPerSecond, 0.25)
		load.isStopped = true
		s.WaitUntil("the backlog ends", func() bool { return load.pendingCount == 0 })
	}, withUniformDisks)
}

func TestOverloadedShardReportsItsDemandAndSplitsPromptly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.limitCore(s.leader)()
		load := s.startSurge(2*coreWritesPerSecond, 10*time.Second)
		s.RunFor(1500 * time.Millisecond)
		status, err := s.GetStatus(s.parentID)
		s.NoError(err)
		s.InEpsilon(2*coreWritesPerSecond, status.Load.ArrivalsPerSecond, 0.25)

		start := s.Elapsed()
		s.Split(splitKey, pb.Cut_CUT_LINK)
		s.WaitUntil("the children serve", func() bool { return s.FindRoute(leftKey).Shard.Id != s.parentID })
		s.Less(s.Elapsed()-start, 2*time.Second)
		s.stopSurge(load)
		s.Len(load.outcomeCounts, 1, "every write applies: %v", load.outcomeCounts)
	}, withNodeCount(6), withUniformDisks)
}

func TestKnownBugSlowSyncInOverloadOutlastsShortTimeouts(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withNodeCount(6), withUniformDisks})
	defer s.limitCore(s.leader)()
	load := s.startSurge(2*coreWritesPerSecond, 200*time.Millisecond)
	s.RunFor(500 * time.Millisecond)
	resumeFollower, resumeOther := s.follower.Stall("raftlog.before-sync"), s.other.Stall("raftlog.before-sync")
	s.RunFor(160 * time.Millisecond)
	resumeFollower()
	resumeOther()
	s.stopSurge(load)
	knownbugs.ExpectFailure(t, "SURGE-5", load.lateCount > 0, fmt.Sprint(load.lateCount, " writes were answered after their timeout"))
}
