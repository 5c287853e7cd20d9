package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
)

// The writes take 40% of the bandwidth, and more of them arrive during one flush than the child may copy at first.
func TestMergeCompletesUnderSteadyLoadOnSlowDisks(t *testing.T) {
	runScenario(t, func(base *scenario) {
		s := newMergeScenario(base)
		for _, m := range s.Machines {
			defer s.delayFlushes(m, 600*time.Millisecond)()
		}
		defer s.startBulkWrites(s.leader)()
		s.RunFor(time.Second)
		s.beginMerge()
		s.RunFor(5 * time.Second)
		s.NotZero(s.failpointCounts[s.leader]["merge.freeze.before"])
		s.requireWritePause(promisedWritePause)
	}, withMerges, withUniformDisks, withDefaultMemoryTables, withNodeOptions(func(options *node.Options) {
		options.GetResourceSignals = func() signals.Resources { return signals.Resources{DiskBytesPerSecond: 2 << 20} }
	}))
}
