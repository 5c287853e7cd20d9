package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/leadership"
)

var readFaults = map[string]func(*Machine) (undo func()){
	"hung":   func(m *Machine) func() { return m.Stall("read.") },
	"100 ms": func(m *Machine) func() { return m.SlowDown(Slowdown{ReadDelay: 100 * time.Millisecond}) },
}

func TestLeaderWithSlowReadsHandsOverOnceAndRecovers(t *testing.T) {
	runScenarios(t, readFaults, func(s *scenario, impair func(*Machine) func()) {
		s.startSteadyWrites(s.follower)
		term, undo := s.getTerm(), impair(s.leader)
		s.RunFor(2 * time.Second)
		s.Contains(getUnhealthyReason(s.leader), "its disk")
		start := s.Elapsed()
		s.executeOnce(s.follower, NewGet(leftKey))
		s.Less(s.Elapsed()-start, 90*time.Millisecond)

		s.isQuiescing = true
		s.RunFor(15 * time.Second)
		s.NotEmpty(getUnhealthyReason(s.leader), "the disk is still slow, although no request reads it")
		undo()
		s.RunFor(15 * time.Second)
		s.Empty(getUnhealthyReason(s.leader))
		s.Equal(term+1, s.getTerm())
	}, withUniformDisks)
}

func TestEvenlySlowReadsCauseNoHandover(t *testing.T) {
	runScenarios(t, readFaults, func(s *scenario, impair func(*Machine) func()) {
		s.repeat(50*time.Millisecond, &s.isQuiescing, func() { s.follower.Send(NewGet(leftKey), func(*pb.Response) {}) })
		s.RunFor(time.Second)
		term := s.getTerm()
		for _, m := range s.Machines {
			defer impair(m)()
		}
		s.False(s.RunUntil(func() bool {
			return slices.ContainsFunc(s.Machines, func(m *Machine) bool { return getUnhealthyReason(m) != "" })
		}, 6*time.Second))
		s.Equal(term, s.getTerm())
	}, withUniformDisks)
}

func TestShardWhoseReadsHangEverywhereNamesItsCause(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startSteadyWrites(s.follower)
		for _, m := range s.Machines {
			defer m.Stall("read.")()
		}
		s.sendOnce(s.leader, NewGet(leftKey))
		s.RunFor(time.Second)
		status, err := s.GetStatus(s.parentID)
		s.NoError(err)
		s.Equal(leadership.StallDescriptions[leadership.FetchStall], status.UnavailableReason)
	})
}

func TestFollowerWithHungReadsReturnsThem(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		defer s.follower.Stall("read.")()
		start := s.Elapsed()
		response := s.waitForResponse(s.sendOnce(s.follower, newFollowerGet(leftKey)))
		s.Equal(pb.Failure_REASON_UNAVAILABLE, response.Failure.GetReason())
		s.Less(s.Elapsed()-start, 3*time.Second)
		s.Equal("1", string(s.executeOnce(s.follower, newFollowerGet(leftKey)).Records[0].Value))
	}, withUniformDisks)
}
