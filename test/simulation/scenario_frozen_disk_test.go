package simulation

import (
	"testing"
	"time"
)

func TestReplicaOnFrozenDiskIsRebuilt(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second // six times the simulation's DeadNodeTimeout
	s := newScenario(t, 1, []scenarioOption{withNodeCount(4)})
	_, frozenID := s.follower.Node().Identity()
	isRebuilt := func() bool { return s.FindRoute(leftKey).Shard.FindReplicaOnNode(frozenID) == nil }
	release := s.follower.Stall("raftlog.")
	defer release()
	s.put(leftKey, "1")
	s.SetAutomation(true)
	s.False(s.RunUntil(isRebuilt, 4*time.Second), "a stall within the timeout must move nothing")
	s.True(s.RunUntil(isRebuilt, timeout), "the node with the frozen disk still has its replica")
	s.put(leftKey, "2")
}
