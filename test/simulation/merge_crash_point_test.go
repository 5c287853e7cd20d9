package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// withMerges gives the cluster two shards that meet at splitKey, and a version at which they can merge.
func withMerges(o *Options) {
	o.InitialVersion, o.SplitKeys = ids.ClusterVersion(ids.FeatureMerge), [][]byte{[]byte(splitKey)}
}

// mergeScenario has its left parent led by leader, and its right one by follower.
type mergeScenario struct {
	*scenario
	leftID, rightID uint64
}

func newMergeScenario(s *scenario) *mergeScenario {
	m := &mergeScenario{scenario: s, leftID: s.FindRoute(leftKey).Shard.Id, rightID: s.FindRoute(rightKey).Shard.Id}
	s.transferLeader(m.leftID, s.leader)
	s.transferLeader(m.rightID, s.follower)
	return m
}

func (s *mergeScenario) findRole(role string) *Machine {
	return map[string]*Machine{"left leader": s.leader, "right leader": s.follower, "follower": s.other}[role]
}

var mergeRoles = []string{"left leader", "right leader", "follower"}

// mergeUntilDone repeats the command, which a crash may lose, until the boundary is gone.
func (c *Cluster) mergeUntilDone(boundary string) {
	c.waitForSuccess("the merge completes", func() error {
		command := c.NewMergeCommand(boundary)
		if command == nil {
			return nil
		}
		c.drawRunningMachine().SendCommand(command, func(*peerpb.CommandResult) {})
		return errors.New("the boundary remains")
	})
}

// runMerge calls onFailpoint at each failpoint of one machine, every sync included, from a merge's start to its parents' deletion.
func runMerge(t *testing.T, role string, onFailpoint func(m *Machine, failpoint string)) *scenario {
	s := newMergeScenario(newScenario(t, *firstSeed, []scenarioOption{withMerges}))
	s.StartWorkload()
	s.RunFor(500 * time.Millisecond)
	cancel := s.OnEachFailpoint(s.findRole(role), "", func(m *Machine, failpoint string) {
		if !strings.HasPrefix(failpoint, syncPointPrefix) || strings.Contains(failpoint, scenarioLayout.Store("4-0")) {
			onFailpoint(m, failpoint)
		}
	})
	s.mergeUntilDone(splitKey)
	s.RunFor(500 * time.Millisecond)
	cancel()
	return s.scenario
}

// TestCrashAtEachStepOfMerge cuts the power at the first and the last occurrence of each failpoint: that of one machine, and that of all.
func TestCrashAtEachStepOfMerge(t *testing.T) {
	t.Parallel()
	for _, role := range mergeRoles {
		counts := map[string]int{}
		runMerge(t, role, func(_ *Machine, failpoint string) { counts[failpoint]++ })
		failpoints := slices.Sorted(maps.Keys(counts))
		require.Subset(t, failpoints, []string{
			"merge.begin.after", "merge.freeze.before", "merge.link.after", "merge.sync.before", "merge.record.after", "destroy.record.after",
			syncPointPrefix + scenarioLayout.Store("4-0"),
		})
		for _, failpoint := range failpoints {
			for _, occurrence := range slices.Compact([]int{1, counts[failpoint]}) {
				name := fmt.Sprintf("%s/%s/%d", role, strings.ReplaceAll(failpoint, "/", "_"), occurrence)
				runParallel(t, name, func(t *testing.T) { crashMergeAt(t, role, failpoint, occurrence, false) })
				if role == "follower" && strings.HasPrefix(failpoint, "merge.") {
					runParallel(t, name+"/all", func(t *testing.T) { crashMergeAt(t, role, failpoint, occurrence, true) })
				}
			}
		}
	}
}

func crashMergeAt(t *testing.T, role, target string, occurrence int, crashesAll bool) {
	s := runMerge(t, role, func(m *Machine, failpoint string) {
		if failpoint != target {
			return
		}
		if occurrence--; occurrence != 0 {
			return
		}
		for _, crashed := range m.cluster.Machines {
			if crashed == m {
				m.cluster.After(promisedWritePause, m.Start)
			} else if crashesAll {
				crashed.LosePower(false)
				crashed.Start()
			}
		}
		m.LosePower(false)
	})
	require.LessOrEqual(t, occurrence, 0, "the failpoint was not reached")
	if s.RunFor(promisedWritePause); !crashesAll {
		s.requireWritePause(maxWritePause)
	}
	require.Equal(t, 1, s.Check().CompletedMergeCount)
}

func TestAnyOneFaultPausesMergeBriefly(t *testing.T) {
	type variant struct{ fault, role, failpoint string }
	variants := map[string]variant{}
	for fault := range singleFaults {
		for _, role := range mergeRoles {
			for _, failpoint := range []string{"merge.begin.after", "merge.freeze.before", "merge.build.before", "merge.record.after"} {
				variants[fmt.Sprintf("%s/%s/%s", fault, role, failpoint)] = variant{fault, role, failpoint}
			}
		}
	}
	runScenarios(t, variants, func(base *scenario, v variant) {
		s := newMergeScenario(base)
		m, isInjected := s.findRole(v.role), false
		s.StartWorkloadThrough(slices.DeleteFunc(slices.Clone(s.Machines), func(other *Machine) bool { return other == m }))
		s.OnFailpoint(m, v.failpoint, func(*Machine) {
			singleFaults[v.fault](s.scenario, m)
			isInjected = true
		})
		s.leader.SendCommand(s.NewMergeCommand(splitKey), func(*peerpb.CommandResult) {})
		s.WaitUntil("the fault is injected", func() bool { return isInjected })
		// A merge waits up to 2 s for a live replica that is not ready.
		s.RunFor(2*time.Second + maxWritePause)
		pause, _ := s.History.MeasureWritePause()
		s.t.Logf("longest write: %v", pause)
		s.requireWritePause(maxWritePause)
	}, withMerges)
}

func drawMergeOptions(seed uint64) Options {
	options := drawOptions(seed)
	options.InitialVersion = ids.ClusterVersion(ids.FeatureMerge)
	options.SplitKeys = [][]byte{[]byte("p04#"), []byte("p08#"), []byte("p12#"), []byte(formatRangePartition(1)), keys.Partition([]byte(FormatTxnKey(6, "")))}
	slices.SortFunc(options.SplitKeys, slices.Compare)
	withNodeOptions(func(options *node.Options) { options.DirectoryConfig.Merge.Delay = time.Second })(&options)
	return options
}

func injectRandomMerges(c *Cluster) {
	c.startMerges(time.Second)
	injectRandomFaults(c)
}

func TestRandomMerges(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := NewCluster(t, drawMergeOptions(seed))
		if c.StartWorkload(); seed%2 == 0 {
			c.StartTxnWorkload()
		}
		c.StartRangeWorkload()
		injectRandomMerges(c)
		t.Logf("%v simulated: %+v", c.Elapsed().Round(time.Second), healAndCheck(t, c))
	})
}

func TestRandomMergesUnderCorrelatedFaults(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := NewCluster(t, drawMergeOptions(seed))
		c.StartWorkload()
		c.startMerges(500 * time.Millisecond)
		c.startOperator(1500 * time.Millisecond)
		c.startTransientFaults(4 * time.Second)
		c.startCorrelatedFaults()
		c.RunFor(faultDuration)
		healAndCheck(t, c)
	})
}
