package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/node"
)

func TestShardWithoutQuorumDoesNotPinNodesLog(t *testing.T) {
	const logRetainBytes, valueBytes, writeCount = 128 << 10, 64 << 10, 100
	// The large tail is over a quarter of the log, so it is not rewritten.
	runScenarios(t, map[string]int{"small tail": 1, "large tail": 1 << 20}, func(s *scenario, tailBytes int) {
		split := s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.transferLeader(split.LeftId, s.leader)
		s.executeThrough(s.leader, NewPut(leftKey, "committed"))
		partition := s.Network.Drop(matchShards(split.LeftId))
		s.sendOnce(s.leader, NewPut(leftKey, string(make([]byte, tailBytes))))

		for range writeCount {
			s.executeThrough(s.leader, NewPut(rightKey, string(make([]byte, valueBytes))))
			s.RunFor(100 * time.Millisecond)
		}
		s.Less(s.leader.Node().Stats().LogBytes, int64(writeCount*valueBytes/2))
		partition.Release()
	}, withNodeOptions(func(options *node.Options) { options.Config.LogRetainBytes = logRetainBytes }))
}
