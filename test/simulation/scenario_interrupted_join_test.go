package simulation

import (
	"testing"
	"time"
)

// interruptJoin returns a stopped machine that the cluster of one node has registered, and that has not stored its ID.
func (s *scenario) interruptJoin() *Machine {
	joiner := s.AddMachine()
	emptyDisk := joiner.Disk.Clone()
	joiner.Start()
	releaseLog := joiner.Stall("raftlog.before-sync")
	s.RunFor(2 * time.Second)
	s.Len(s.leader.Node().Directory().ListRegisteredNodes(), 2)
	s.False(joiner.IsRunning())
	joiner.RestoreDisk(emptyDisk)
	releaseLog()
	return joiner
}

func TestSoleVoterServesAfterPowerLossDuringFirstJoin(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joiner := s.interruptJoin()
		for range 2 { // The second time, only the registry shows that the first ID is unused.
			s.rebootAll()
			s.startAll()
			s.requireValue(leftKey, "")
			s.WaitUntil("the node has joined", joiner.IsRunning)
			s.RunFor(2 * time.Second)
		}
		s.growFromOneNode()
	}, withNodeCount(1))
}

func TestCopyFromInterruptedJoinWaitsOnceClusterHasGrown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joiner := s.interruptJoin()
		backup := s.leader.Disk.Clone()
		s.growFromOneNode()
		s.follower.Kill()
		s.other.Kill()
		s.leader.RestoreDisk(backup)
		s.leader.Start()
		joiner.Start()
		s.False(s.RunUntil(func() bool { return s.getLeaderStatus(s.leader, s.parentID) != nil }, 5*time.Second))
		s.startAll()
		s.requireValue(leftKey, "1")
	}, withNodeCount(1))
}
