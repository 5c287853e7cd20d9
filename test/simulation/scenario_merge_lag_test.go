package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

var withDefaultMemoryTables = withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 0 })

func TestOneFaultBesideCatchUpPausesMergeBriefly(t *testing.T) {
	runScenarios(t, map[string]string{"left": leftKey, "right": rightKey}, func(base *scenario, key string) {
		s := newMergeScenario(base)
		s.other.Kill()
		for index := range 48 {
			s.executeThrough(s.leader, NewPut(fmt.Sprint(key[:3], "-", index, "#"), strings.Repeat("x", 64<<10)))
		}
		for _, m := range []*Machine{s.leader, s.follower} {
			s.Network.Congest(m, s.other, Congestion{BytesPerSecond: 400 << 10})
		}
		s.other.Start()
		s.RunFor(200 * time.Millisecond)
		s.completeMerge()
		s.follower.Kill()
		start := s.Elapsed()
		s.executeThrough(s.leader, NewPut(leftKey, "sold"))
		s.Less(s.Elapsed()-start, promisedWritePause)
	}, withMerges, withUniformDisks, withDefaultMemoryTables)
}

// The node would write those rows before it has the child.
func TestMergeWaitsForFlushOfEveryLiveNode(t *testing.T) {
	runScenarios(t, map[string]string{"left": leftKey, "right": rightKey}, func(base *scenario, key string) {
		s := newMergeScenario(base)
		resume := s.other.Stall("flush.write.before")
		s.put(key, strings.Repeat("x", 600<<10))
		s.beginMerge()
		s.waitForStatus(s.leftID, "the merge aborts", isAborted)
		s.RunFor(time.Second)
		s.leader.SendCommand(s.NewMergeCommand(splitKey), func(*peerpb.CommandResult) {})
		s.RunFor(5 * time.Second)
		s.Zero(s.failpointCounts[s.leader]["merge.freeze.before"])
		resume()
		s.waitForRetirement(s.Machines...)
	}, withMerges, withUniformDisks, withDefaultMemoryTables)
}
