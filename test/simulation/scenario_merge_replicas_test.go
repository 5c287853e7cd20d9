package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestReplicaCountChangesDuringMerge(t *testing.T) {
	type variant struct {
		failpoint, prefix string
		from, to          int
	}
	variants := map[string]variant{}
	for _, failpoint := range []string{"merge.begin.after", "merge.freeze.before", "merge.record.before"} {
		for _, v := range []variant{{failpoint, "", 3, 5}, {failpoint, rightKey, 3, 5}, {failpoint, "", 5, 3}} {
			variants[fmt.Sprintf("%s/%q from %d to %d", failpoint, v.prefix, v.from, v.to)] = v
		}
	}
	// The right parent may grow before its claim, and shards with different numbers of replicas do not merge.
	delete(variants, fmt.Sprintf("merge.begin.after/%q from 3 to 5", rightKey))
	runScenarios(t, variants, func(s *scenario, v variant) {
		s.SetAutomation(true)
		s.leader.setReplicas(uint32(v.from), "")
		s.RunFor(time.Second)
		s.waitForVoterCounts(v.from, v.from, v.from)
		s.StartWorkload()
		// One member waits at the step while placement tries to change the parents, and then the child.
		slow := s.ListFollowers(leftKey)[0]
		s.OnFailpoint(slow, v.failpoint, func(*Machine) {
			s.After(0, func() { s.leader.setReplicas(uint32(v.to), v.prefix) })
			slow.running.process.Sleep(3 * time.Second)
		})
		s.colocateAndMerge()
		s.waitForVoterCounts(v.to, v.to)
		s.requireWritePause(promisedWritePause)
	}, withMerges, withNodeCount(5))
}

// colocateAndMerge repeats the commands of `shard merge` until one shard is left.
func (s *scenario) colocateAndMerge() {
	s.WaitUntil("the shards merge", func() bool {
		s.mergeAtRandom(0)
		s.RunFor(200 * time.Millisecond)
		return s.FindRoute(leftKey).Shard.Id == s.FindRoute(rightKey).Shard.Id
	})
}

func TestRandomMergesWhileReplicaCountsChange(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		options := drawMergeOptions(seed)
		options.InitialVersion, options.NodeCount = ids.MaxClusterVersion, 5
		c := NewCluster(t, options)
		c.StartWorkload()
		c.repeat(6*time.Second, &c.isHealed, func() {
			drawElement(c, c.Machines).setReplicas(drawElement(c, []uint32{3, 5}), drawElement(c, []string{"", "", "p05"}))
		})
		injectRandomMerges(c)
		t.Logf("%v simulated: %+v", c.Elapsed().Round(time.Second), healAndCheck(t, c))
	})
}
