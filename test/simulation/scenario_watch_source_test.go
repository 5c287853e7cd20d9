package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// maxSourceChangeLag is far below the timeouts of a watch's queries.
const maxSourceChangeLag = 250 * time.Millisecond

func (s *scenario) establishWatches(gateways ...*Machine) (watchers []*Watcher) {
	for _, gateway := range gateways {
		watchers = append(watchers, s.establishWatch(gateway, &pb.WatchRequest{}))
	}
	return watchers
}

func (s *scenario) requirePromptEvents(gateway *Machine, value string, watchers []*Watcher) {
	s.executeThrough(gateway, NewPut(leftKey, value))
	deadline := s.Elapsed() + maxSourceChangeLag
	for _, w := range watchers {
		s.requireEventWithin(deadline-s.Elapsed(), w, pb.WatchEvent_KIND_PUT, leftKey, value)
	}
}

func TestWatchLeavesARemovedReplicaPromptly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		watchers, target := s.establishWatches(s.Machines...), s.spare
		for round, source := range []*Machine{s.follower, s.leader, s.other} {
			s.moveReplica(s.parentID, source, target)
			s.requirePromptEvents(target, fmt.Sprint("round", round), watchers)
			target = source
		}
		checkWatchers(s.Cluster, watchers...)
	}, withNodeCount(4), withUniformDisks)
}

func TestWatchLeavesAKilledLeaderPromptly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		watchers := s.establishWatches(s.follower, s.other, s.spare)
		s.requirePromptEvents(s.follower, "before", watchers)
		s.RunFor(20 * time.Millisecond)
		s.leader.Kill()
		s.requirePromptEvents(s.follower, "after", watchers)
		checkWatchers(s.Cluster, watchers...)
	}, withNodeCount(4), withUniformDisks)
}

func TestCursorSurvivesMovesOfAllReplicasAwayAndBack(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withNodeCount(4), withLogHoldBytes(1 << 30)})
	w := s.establishWatch(s.leader, &pb.WatchRequest{})
	w.Disconnect()
	s.put(leftKey, "1")
	for _, m := range []*Machine{s.follower, s.other, s.leader} {
		s.moveReplica(s.parentID, m, s.spare)
		s.moveReplica(s.parentID, s.spare, m)
	}
	w.Connect()
	s.RunUntil(func() bool { return w.Err != nil || len(w.Events) > 0 }, time.Minute)
	s.NoError(w.Err)
	s.NotEmpty(w.Events)
	checkWatchers(s.Cluster, w)
}
