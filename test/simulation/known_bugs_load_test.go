package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

var reliefSeedCount = flag.Uint64("relief-seeds", 0, "the number of seeds of TestKnownBugReliefOfMildOverloadFailsWrite")

// Only some seeds fail a write, and each takes several CPU-seconds.
func TestKnownBugReliefOfMildOverloadFailsWrite(t *testing.T) {
	if *reliefSeedCount == 0 {
		t.Skip("needs -relief-seeds, such as 20")
	}
	hasFailed, observation := false, ""
	for seed := uint64(1); seed <= *reliefSeedCount && !hasFailed; seed++ {
		s := newScenario(t, seed, []scenarioOption{
			withNodeCount(9), withLargeFiles, withUniformDisks,
			withNodeOptions(func(o *node.Options) { o.Config.LogRetainBytes = 8 << 20 }),
		})
		s.SetAutomation(true)
		s.SetCapacity(Capacity{NetworkBytesPerSecond: 2 * surgeByteRate / 1.1})
		load := s.startSteadyLoad(surgeRate)
		hasFailed = s.RunUntil(func() bool {
			s.forgetPackets()
			return len(load.outcomeCounts) > 1
		}, 30*time.Second)
		observation = fmt.Sprintf("the outcomes of seed %d were %v", seed, load.outcomeCounts)
	}
	knownbugs.ExpectFailure(t, "LOAD-12", hasFailed, observation)
}
