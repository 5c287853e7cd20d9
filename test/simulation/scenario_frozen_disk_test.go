package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugReplicaOnFrozenDiskIsNotRebuilt(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second // six times the simulation's DeadNodeTimeout
	s := newScenario(t, 1, []scenarioOption{withNodeCount(4)})
	_, frozenID := s.follower.Node().Identity()
	isRebuilt := func() bool { return s.FindRoute(leftKey).Shard.FindReplicaOnNode(frozenID) == nil }
	release := s.follower.Stall("raftlog.")
	s.put(leftKey, "1")
	s.SetAutomation(true)
	hasFailed := !s.RunUntil(isRebuilt, timeout)

	s.follower.Kill()
	release()
	s.True(s.RunUntil(isRebuilt, timeout), "the replica of a killed node must be rebuilt")
	knownbugs.ExpectFailure(t, "HANG-93", hasFailed, fmt.Sprintf("%v after its disk froze, the node still has its replica: %t", timeout, hasFailed))
}
