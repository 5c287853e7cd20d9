package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// startSecondProcess pauses s.follower. A process on a copy of its disk takes over the address, and does not reach uninformed.
func (s *scenario) startSecondProcess(uninformed *Machine) (returnToFirst func()) {
	resume := s.follower.Pause()
	newer := s.AddMachine()
	newer.Name, newer.Disk, newer.MaxClusterVersion = s.follower.Name, s.follower.Disk.Clone(), ids.ClusterVersion1
	s.follower.ID = 0
	s.Network.Block(newer, uninformed)
	newer.Start()
	s.RunFor(time.Second)
	newer.Call(func(n *node.Node) { n.ConfirmDisk() }) // 7744f2b needs only the leader's reply.
	s.RunFor(time.Second)
	return func() {
		newer.Kill()
		s.follower.ID, newer.ID = newer.ID, 0
		resume()
	}
}

func TestEarlierReleaseThatRunsOnTwoCopiesLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower", "restarted"} {
		runParallel(t, role, func(t *testing.T) {
			s := newScenario(t, *firstSeed, []scenarioOption{withFirstClusterVersion})
			informed, uninformed := s.leader, s.other
			s.installReleases(ids.MaxClusterVersion, informed, uninformed)
			s.RunFor(time.Second)
			if role == "follower" {
				s.transferLeader(s.parentID, uninformed)
			} else {
				s.transferLeader(s.parentID, informed)
			}
			if role == "restarted" {
				reboot(informed)
			}
			returnToFirst := s.startSecondProcess(uninformed)
			if role == "restarted" {
				informed.Start()
				s.RunFor(3 * time.Second)
			}

			s.Network.Isolate(uninformed)
			client := s.NewClient()
			client.Gateway = informed
			write := client.Submit(NewPut(leftKey, "1"))
			s.RunFor(5 * time.Second)
			isAcknowledged := write.Response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED
			informed.Kill()
			returnToFirst()
			s.Network.Heal()
			s.Equal("0", string(s.executeThrough(uninformed, NewGet(leftKey)).Records[0].Value))
			s.False(isAcknowledged, "each upgraded voter formed a majority with another process")
		})
	}
}

func TestRestartedEarlierReleaseCountsOnceBothVotersHaveHeardFromIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader, s.other)
		s.RunFor(time.Second)
		s.follower.Kill()
		s.Network.Block(s.follower, s.other)
		s.follower.Start()
		s.RunFor(3 * time.Second)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.Network.Heal()
		s.RunFor(3 * time.Second)
		s.other.Kill()
		s.put(leftKey, "2")
	}, withFirstClusterVersion)
}
