package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// parallelCallStagger is the delay between the calls of a real runtime's RunParallel.
const parallelCallStagger = 10 * time.Millisecond

// delayMergeSyncs adds syncDelay to each sync of the log of m, and of its build of a merge's child.
// Pebble syncs under its own locks, so the build sleeps at its end. Only the syncs of its last step overlap.
func (s *scenario) delayMergeSyncs(m *Machine, syncDelay time.Duration) {
	m.SlowDown(Slowdown{LogSyncDelay: syncDelay})
	var buildDelay time.Duration
	nextDelay := syncDelay
	s.OnEachFailpoint(m, "", func(_ *Machine, failpoint string) {
		switch {
		case failpoint == "merge.build.before":
			buildDelay = 0
		case failpoint == "merge.sync.before":
			buildDelay, nextDelay = buildDelay+syncDelay, parallelCallStagger
		case failpoint == "merge.sync.after":
			nextDelay = syncDelay
		case strings.HasPrefix(failpoint, syncPointPrefix+scenarioLayout.Stores()):
			buildDelay += nextDelay
		case failpoint == "merge.record.before":
			m.running.process.Sleep(buildDelay)
		}
	})
}

func TestStopAtMergeBesideSlowDiskPausesWritesBriefly(t *testing.T) {
	type variant struct{ role, failpoint string }
	variants := map[string]variant{"follower/before the merge": {role: "follower"}}
	for _, role := range []string{"leader", "follower"} {
		for _, failpoint := range []string{"merge.begin.after", "merge.freeze.after"} {
			variants[role+"/"+failpoint] = variant{role, failpoint}
		}
	}
	runScenarios(t, variants, func(base *scenario, v variant) {
		s := newMergeScenario(base)
		stopped, gateway := s.follower, s.leader
		if v.role == "leader" {
			stopped, gateway = gateway, stopped
		}
		s.StartWorkloadThrough([]*Machine{gateway})
		s.delayMergeSyncs(s.other, 100*time.Millisecond)
		if s.RunFor(time.Second); v.failpoint == "" {
			stopped.Stop(func() {})
			s.RunFor(2 * time.Second)
		} else {
			s.OnFailpoint(s.leader, v.failpoint, func(*Machine) { s.After(0, func() { stopped.Stop(func() {}) }) })
		}
		s.completeMerge()
		s.RunFor(3 * time.Second)
		s.False(stopped.IsRunning())
		s.requireWritePause(promisedWritePause)
	}, withMerges, withUniformDisks)
}

func TestNodeReportsReplayOfMergedParents(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		resume := s.other.Stall("merge.build.before")
		s.completeMerge()
		s.WaitUntil("the node reports the parent", func() bool { return uint64(s.other.Node().FindReplayingAncestor()) == s.leftID })
		resume()
		s.waitForFailpoint(s.other, "merge.record.after")
		s.Zero(s.other.Node().FindReplayingAncestor())
	})
}

// The merge ends either way, and the keys take writes once the disks have space again.
func TestDisksFillDuringMerge(t *testing.T) {
	type variant struct {
		failpoint    string
		machineCount int
		freeBytes    int64
	}
	variants := map[string]variant{}
	for _, failpoint := range []string{"merge.begin.after", "merge.freeze.before", "merge.build.before", "merge.link.after", "merge.record.before"} {
		for machineCount := 1; machineCount <= 3; machineCount++ {
			for _, freeBytes := range []int64{0, 8 << 10, 400 << 20} {
				variants[fmt.Sprintf("%s/%d nodes/%d bytes", failpoint, machineCount, freeBytes)] = variant{failpoint, machineCount, freeBytes}
			}
		}
	}
	runScenarios(t, variants, func(base *scenario, v variant) {
		s := newMergeScenario(base)
		s.StartWorkloadThrough([]*Machine{s.other})
		var releases []func()
		for _, m := range []*Machine{s.leader, s.follower, s.other}[:v.machineCount] {
			s.OnFailpoint(m, v.failpoint, func(*Machine) { releases = append(releases, m.FillDisk(v.freeBytes)) })
		}
		s.beginMerge()
		s.RunFor(4 * time.Second)
		s.NotEmpty(releases)
		if v.machineCount == 1 {
			s.requireWritePause(promisedWritePause)
		}
		for _, release := range releases {
			release()
		}
		s.startAll()
		s.mergeUntilDone(splitKey)
		s.waitForRetirement(s.Machines...)
	}, withMerges)
}
