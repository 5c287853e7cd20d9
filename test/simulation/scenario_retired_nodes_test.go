package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

// recoverWithout blocks all links between group and the other machines, and runs request on those.
func (s *scenario) recoverWithout(group []*Machine, request *pb.RecoverShardsRequest) *pb.RecoverShardsResponse {
	others := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return slices.Contains(group, m) })
	for _, m := range group {
		for _, other := range others {
			s.Network.Block(m, other)
			s.Network.Block(other, m)
		}
	}
	report, err := RecoveryNetwork{Coordinator: others[0]}.RecoverShards(request)
	s.NoError(err)
	others[0].Call(func(n *node.Node) {
		n.Directory().SetAutomation(&pb.SetAutomationRequest{}, func(*pb.SetAutomationResponse, error) {})
	})
	return report
}

// listServedRequests sends each of retired reads and writes with generation.
func (s *scenario) listServedRequests(retired []*Machine, generation uint64) (served []string) {
	for range 3 {
		for _, m := range retired {
			for _, request := range []*pb.Request{NewPut("z#key", "lost"), NewGet("z#key")} {
				if request.Generation = generation; s.sendUnrecorded(m, request).GetOutcome() == pb.Outcome_OUTCOME_APPLIED {
					served = append(served, fmt.Sprintf("%s served {%v}", m.Name, request))
				}
			}
		}
	}
	return served
}

func (s *scenario) requireNoService(retired []*Machine, generation uint64) {
	s.Empty(s.listServedRequests(retired, generation))
}

// requireNoEarlyAnswer sends m a read and a write, and requires that neither is served within 1.5 s.
func (s *scenario) requireNoEarlyAnswer(m *Machine) {
	isEarly := true
	for _, request := range []*pb.Request{NewPut("z#key", "lost"), NewGet("z#key")} {
		m.Send(request, func(response *pb.Response) {
			s.False(isEarly && response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED, "%s served {%v}", m.Name, request)
		})
	}
	s.RunFor(1500 * time.Millisecond)
	isEarly = false
}

func TestRebootedRetiredNodesThatReachNoLiveNodeServeNothing(t *testing.T) {
	runScenarios(t, nameVariants("majority", "all voters", "all voters, restarted again"), func(s *scenario, variant string) {
		retired, request, shard := []*Machine{s.leader, s.other}, newRecoveryOfAll(), s.parentID
		if request.AllowEmpty = variant != "majority"; request.AllowEmpty {
			split := s.Split("z", pb.Cut_CUT_LINK)
			s.waitForChildren(split)
			s.moveReplica(split.LeftId, s.follower, s.spare) // The recorded writes need a survivor.
			retired, shard = append(retired, s.follower), split.RightId
		}
		for _, m := range retired {
			reboot(m)
		}
		s.recoverWithout(retired, request)
		for _, m := range retired {
			m.Start()
		}
		if s.RunFor(5 * time.Second); variant == "all voters, restarted again" {
			for _, m := range retired {
				m.Kill()
				m.Start()
			}
			s.RunFor(5 * time.Second)
		}
		s.requireNoService(retired, 0)
		if request.AllowEmpty {
			s.Contains(s.findUnavailableReason(s.leader, shard), "cannot tell whether 'shard recover' has retired it")
		}
	}, withNodeCount(6))
}

func TestRetiredNodesThatWereNotPoweredOffWaitForTheirNotice(t *testing.T) {
	runScenarios(t, nameVariants("restarted", "resumed"), func(s *scenario, variant string) {
		retired := []*Machine{s.leader, s.other}
		var starts []func()
		for _, m := range retired {
			if variant == "resumed" {
				starts = append(starts, m.Pause())
			} else {
				m.Kill()
				starts = append(starts, m.Start)
			}
		}
		s.recoverWithout(retired, newRecoveryOfAll())
		for _, start := range starts {
			start()
		}
		s.requireNoEarlyAnswer(s.leader)
		retiredID := s.leader.ID
		s.Network.Heal()
		s.WaitUntil("the retired node exits", func() bool { return s.leader.ID != retiredID })
	}, withNodeCount(6))
}

// This is the strict form of the test above. See journal/bug-loss-80-retired-majority-serves.md.
func TestKnownBugRetiredNodesThatReachNoLiveNodeServeAgain(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"restarted", "resumed", "never stopped"} {
		runParallel(t, variant, func(t *testing.T) {
			s := newScenario(t, 1, []scenarioOption{withNodeCount(6)})
			retired := []*Machine{s.leader, s.other}
			var starts []func()
			for _, m := range retired {
				switch variant {
				case "restarted":
					m.Kill()
					starts = append(starts, m.Start)
				case "resumed":
					starts = append(starts, m.Pause())
				}
			}
			s.recoverWithout(retired, newRecoveryOfAll())
			for _, start := range starts {
				start()
			}
			served := s.listServedRequests(retired, 0)
			knownbugs.ExpectFailure(t, "LOSS-80", len(served) > 0, fmt.Sprintf("the retired nodes served %d requests", len(served)))
		})
	}
}

func TestResumedSoleVoterWaitsForNoticeOfRetirement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.leader.Kill()
		s.other.Kill()
		s.recoverWithout([]*Machine{s.leader, s.other}, newRecoveryOfAll())
		s.executeUnrecordedThrough(s.follower, NewGet("z#key"))
		resume := s.follower.Pause()
		s.RunFor(5 * time.Second)
		s.Network.Isolate(s.follower)
		resume()
		s.requireNoEarlyAnswer(s.follower)
		s.executeUnrecordedThrough(s.follower, NewGet("z#key"))
	}, withNodeCount(6))
}

func TestRetiredNodesThatNeverStoppedRefuseClientWithRecoveredRoute(t *testing.T) {
	runScenario(t, func(s *scenario) {
		retired := []*Machine{s.leader, s.other}
		shard := findRecovery(s.recoverWithout(retired, newRecoveryOfAll()), leftKey).NewShardId
		s.requireNoService(retired, s.follower.Node().Routes().Get(ids.ShardID(shard)).Shard.Generation)
	})
}

func TestOnlyRetiredNodesLackTheRecoveryEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.recoverWithout([]*Machine{s.leader, s.other}, newRecoveryOfAll())
		joined := s.AddMachine()
		s.Network.Isolate(s.leader)
		s.Network.Isolate(s.other)
		joined.Start()
		s.RunFor(5 * time.Second)
		s.Network.Isolate(joined)
		joined.Kill()
		joined.Start()
		s.WaitUntil("the node has started", joined.IsRunning)
		for m, expected := range map[*Machine]uint64{s.follower: 1, joined: 1, s.leader: 0, s.other: 0} {
			s.Equal(expected, m.Node().GetRecoveryEpoch(), m.Name)
		}
	})
}

func TestClusterRestartsWithoutOneOfThreeNodes(t *testing.T) {
	runScenarios(t, nameVariants("marked as dead", "just failed", "resumed"), func(s *scenario, variant string) {
		if s.other.Kill(); variant == "marked as dead" {
			s.RunFor(15 * time.Second)
		}
		starts := []func(){s.leader.Start, s.follower.Start}
		if variant == "resumed" {
			starts = []func(){s.leader.Pause(), s.follower.Pause()}
		} else {
			s.leader.Kill()
			s.follower.Kill()
		}
		s.RunFor(time.Minute)
		for _, start := range starts {
			start()
		}
		start := s.Elapsed()
		s.put(leftKey, "1")
		s.Less(s.Elapsed()-start, 4*time.Second)
	})
}

func TestRebootedNodesServeWithoutHalfOfTheClusterOnceOneIsConfirmed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.rebootAll()
		for _, m := range []*Machine{s.leader, s.follower, s.other} {
			m.Start()
		}
		s.RunFor(5 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "run 'splitkv node confirm-disk'")
		s.follower.confirmMembership()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
	}, withNodeCount(6))
}

func TestLargeClusterRestartsWithoutAlmostAThirdOfItsNodes(t *testing.T) {
	runScenarios(t, map[string]bool{"restarted": false, "rebooted": true}, func(s *scenario, isReboot bool) {
		for _, m := range s.Machines {
			if m.Kill(); isReboot {
				reboot(m)
			}
		}
		absentCount := 0
		for _, m := range s.Machines {
			// Rebooted voters need each other, to check their disks.
			if isNeeded := m == s.leader || m == s.follower || isReboot && m == s.other; !isNeeded && absentCount < 7 {
				absentCount++
			} else {
				m.Start()
			}
		}
		start := s.Elapsed()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.Less(s.Elapsed()-start, 4*time.Second)
	}, withNodeCount(24))
}

// confirmMembership ends m's membership check, as an operator can.
func (m *Machine) confirmMembership() { m.Call(func(n *node.Node) { n.ConfirmDisk() }) }
