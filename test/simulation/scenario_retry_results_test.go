package simulation

import (
	"testing"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestIdleChildDropsExpiredRetryResultsFromItsStore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for index := range 1000 {
			if write := s.sendOnce(s.leader, NewIncrement(formatPartition(index%partitionCount)+"count")); index%4 == 3 {
				s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
			}
		}
		directory := scenarioLayout.Store(catalog.NameStore(ids.ShardID(s.completeSplit().RightId), 0))
		measureStoredState := func() int {
			engine := storagetest.NewNode(1, s.follower.Disk.Clone()).Engine
			defer engine.Close()
			store, err := engine.Open(directory)
			s.NoError(err)
			defer store.CloseUnused()
			_, state, err := store.DurableState()
			s.NoError(err)
			return len(state)
		}
		s.RunFor(replica.MaintenanceInterval)
		s.Greater(measureStoredState(), 16<<10)
		s.RunFor(requestTimeout + 3*replica.MaintenanceInterval)
		s.Less(measureStoredState(), 1<<10)
	})
}
