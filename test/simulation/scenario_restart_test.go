package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func isCurrentIn(status *pb.ShardStatus, m *Machine) bool {
	return slices.ContainsFunc(status.Replicas, func(r *pb.ReplicaStatus) bool { return r.NodeId == uint64(m.ID) && r.Current })
}

// requireSuccessor stops the leader as SIGTERM does.
func (s *scenario) requireSuccessor(expected *Machine) {
	isStopped := false
	s.leader.Stop(func() { isStopped = true })
	s.WaitUntil("the leader has stopped", func() bool { return isStopped })
	s.Same(expected, s.waitForLeader(s.parentID, s.follower, s.other))
}

func runWithEachFollower(t *testing.T, script func(s *scenario, chosen, other *Machine), options ...scenarioOption) {
	runScenarios(t, map[string]int{"first": 0, "second": 1}, func(s *scenario, index int) {
		followers := []*Machine{s.follower, s.other}
		script(s, followers[index], followers[1-index])
	}, options...)
}

// A follower that has just caught up has applied the log, but would refuse writes until its flushes end.
func TestFollowerWithFlushBacklogIsNeitherCurrentNorSuccessor(t *testing.T) {
	runWithEachFollower(t, func(s *scenario, backlogged, other *Machine) {
		resumeFlushes := backlogged.Stall("flush.")
		isStopped := false
		s.repeat(20*time.Millisecond, &isStopped, func() { s.sendOnce(s.leader, NewGet(leftKey)) })
		for backlogged.Node().GetLoad().StoragePressure == 0 {
			s.put(leftKey, string(make([]byte, 512)))
		}
		s.RunFor(500 * time.Millisecond)
		status, err := s.GetStatus(s.parentID)
		s.NoError(err)
		s.True(isCurrentIn(status, other))
		s.False(isCurrentIn(status, backlogged))
		s.requireSuccessor(other)
		isStopped = true
		resumeFlushes()
		s.waitForStatus(s.parentID, "the follower is current", func(status *pb.ShardStatus) bool { return isCurrentIn(status, backlogged) })
	})
}

func TestIdleShardReportsFlushBacklogUntilItEnds(t *testing.T) {
	runWithEachFollower(t, func(s *scenario, backlogged, _ *Machine) {
		resumeFlushes := backlogged.Stall("flush.")
		for backlogged.Node().GetLoad().StoragePressure == 0 {
			s.put(leftKey, string(make([]byte, 512)))
		}
		s.RunFor(10 * time.Second)
		status, err := s.GetStatus(s.parentID)
		s.NoError(err)
		s.False(isCurrentIn(status, backlogged))
		resumeFlushes()
		s.waitForStatus(s.parentID, "the follower is current", func(status *pb.ShardStatus) bool { return isCurrentIn(status, backlogged) })
	})
}

func TestBusyShardHandsOverToFollowerWithMoreCPUHeadroom(t *testing.T) {
	runWithEachFollower(t, func(s *scenario, slow, fast *Machine) {
		slow.CPUUtilization, fast.CPUUtilization = 0.2, 0.1
		for range 12 {
			for range 600 {
				// These reads stay out of the history: its checker cannot order so many concurrent requests.
				s.leader.Send(NewGet(leftKey), func(*pb.Response) {})
			}
			s.RunFor(100 * time.Millisecond)
		}
		s.requireSuccessor(fast)
	})
}
