package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The writes take 40% of the bandwidth, and more of them arrive during one flush than the child may copy.
func TestKnownBugMergeAbortsUnderSteadyLoadOnSlowDisks(t *testing.T) {
	t.Parallel()
	isMergeAborted := func(diskBytesPerSecond float64) bool {
		s := newMergeScenario(newScenario(t, 1, []scenarioOption{
			withMerges, withUniformDisks, withDefaultMemoryTables, withNodeOptions(func(options *node.Options) {
				options.GetResourceSignals = func() signals.Resources { return signals.Resources{DiskBytesPerSecond: diskBytesPerSecond} }
			}),
		}))
		for _, m := range s.Machines {
			defer s.delayFlushes(m, 600*time.Millisecond)()
		}
		defer s.startBulkWrites(s.leader)()
		s.RunFor(time.Second)
		s.beginMerge()
		s.RunFor(5 * time.Second)
		if s.failpointCounts[s.leader]["merge.freeze.before"] > 0 {
			return false
		}
		return s.waitForStatus(s.leftID, "the merge ends", func(status *pb.ShardStatus) bool {
			return status.Split.GetState() != pb.Split_STATE_RUNNING
		}).Split.GetState() == pb.Split_STATE_ABORTED
	}
	if isMergeAborted(0) {
		t.Fatal("the merge aborts even while the bandwidth is unknown")
	}
	const diskBytesPerSecond = 2 << 20
	isAborted := isMergeAborted(diskBytesPerSecond)
	knownbugs.ExpectFailure(t, "LOAD-56", isAborted, fmt.Sprintf("on disks of %d bytes/s, aborted=%t", diskBytesPerSecond, isAborted))
}
