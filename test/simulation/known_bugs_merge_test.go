package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
