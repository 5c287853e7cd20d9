package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
	"github.com/finchline/splitkv/test/knownbugs"
)

// countTombstones returns the number of retired shards in the durable catalog of m.
func (s *scenario) countTombstones(m *Machine) int {
	log, err := raftlog.Open(raftlog.Options{
		FS:        m.Disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(0, 0))),
		Directory: catalog.Layout(dataDirectory).Log(), Runtime: sim.NewScheduler(0).NewProcess("inspector"),
	})
	s.NoError(err)
	return len(slices.DeleteFunc(log.Shards(), func(shard ids.ShardID) bool {
		var record statepb.Catalog // Some groups of the log hold other metadata.
		return record.UnmarshalVT(log.Group(shard).Metadata()) != nil || record.State != statepb.Catalog_STATE_RETIRED
	}))
}

func TestKnownBugRetiredShardsLeaveTombstones(t *testing.T) {
	const cycleCount, idleDuration = 3, 10 * time.Minute
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withMerges, withUniformDisks})
	for range cycleCount {
		s.waitForLeader(s.Merge(splitKey).LeftId, s.Machines...)
		s.RunFor(time.Second)
		s.waitForLeader(s.Split(splitKey, pb.Cut_CUT_LINK).RightId, s.Machines...)
		s.RunFor(time.Second)
	}
	s.RunFor(idleDuration)
	tombstoneCount := s.countTombstones(s.leader)
	knownbugs.ExpectFailure(t, "MERGE-1", tombstoneCount > 0,
		fmt.Sprintf("%d merges and %d splits left %d tombstones after %v", cycleCount, cycleCount, tombstoneCount, idleDuration))
}

// delayMergeSyncs adds syncDelay to each sync of the log of m, and of its build of a merge's child.
// Pebble syncs under its own locks, so the build sleeps for the sum at its end.
func (s *scenario) delayMergeSyncs(m *Machine, syncDelay time.Duration) {
	m.SlowDown(Slowdown{LogSyncDelay: syncDelay})
	var buildDelay time.Duration
	s.OnEachFailpoint(m, "", func(_ *Machine, failpoint string) {
		switch {
		case failpoint == "merge.build.before":
			buildDelay = 0
		case strings.HasPrefix(failpoint, syncPointPrefix+catalog.Layout(dataDirectory).Stores()):
			buildDelay += syncDelay
		case failpoint == "merge.record.before":
			m.running.process.Sleep(buildDelay)
		}
	})
}

func TestKnownBugStopAtMergeBesideSlowDiskPausesWrites(t *testing.T) {
	t.Parallel()
	s := newMergeScenario(newScenario(t, 1, []scenarioOption{withMerges, withUniformDisks}))
	s.StartWorkloadThrough([]*Machine{s.leader})
	s.delayMergeSyncs(s.other, 100*time.Millisecond)
	s.RunFor(time.Second)
	s.OnFailpoint(s.leader, "merge.freeze.after", func(*Machine) { s.After(0, func() { s.follower.Stop(func() {}) }) })
	s.completeMerge()
	s.RunFor(5 * time.Second)
	pause, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "MERGE-2", pause > promisedWritePause, fmt.Sprint("the longest write took ", pause))
}
