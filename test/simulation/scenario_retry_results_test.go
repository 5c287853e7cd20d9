package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/storagetest"
	"github.com/finchline/splitkv/test/knownbugs"
)

// addRetryResults leaves the results of 1,000 clients in the parent.
func (s *scenario) addRetryResults() {
	for index := range 1000 {
		if write := s.sendOnce(s.leader, NewIncrement(formatPartition(index%partitionCount)+"count")); index%4 == 3 {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		}
	}
}

// splitWithRetryResults returns a split whose children inherit the results of addRetryResults.
func (s *scenario) splitWithRetryResults() *pb.Split {
	s.addRetryResults()
	split := s.completeSplit()
	s.RunFor(replica.MaintenanceInterval)
	return split
}

func (s *scenario) measureStoredRetryResults(shardID uint64) int {
	engine := storagetest.NewNode(1, s.follower.Disk.Clone()).Engine
	defer engine.Close()
	store, err := engine.Open(scenarioLayout.Store(catalog.NameStore(ids.ShardID(shardID), 0)))
	s.NoError(err)
	defer store.CloseUnused()
	state, err := replica.LoadState(store)
	s.NoError(err)
	return len(state.Retries.Encode())
}

func TestIdleChildDropsExpiredRetryResultsFromItsStore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		child := s.splitWithRetryResults().RightId
		s.Greater(s.measureStoredRetryResults(child), 4<<10)
		s.RunFor(requestTimeout + 3*replica.MaintenanceInterval)
		s.Less(s.measureStoredRetryResults(child), 1<<10)
	})
}

// freeBytesBelowCopies covers the estimated copies of addRetryResults for 2 children, but not for 16.
const freeBytesBelowCopies = smallReserveBytes + 2<<20

func TestLeaderRefusesSplitWhoseRetryResultsDoNotFit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.leader.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(s.newPartsCommand(16, pb.Cut_CUT_LINK))
		s.ErrorContains(err, "retry results")
		s.completeSplit()
	}, withNodeOptions(withSmallReserve))
}

func TestSplitAbortsIfRetryResultsDoNotFitOnAMajority(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.follower.FillDisk(freeBytesBelowCopies)()
		defer s.other.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		s.beginSplitInto(16, pb.Cut_CUT_LINK)
		s.RunFor(2 * time.Second)
		s.Zero(s.failpointCounts[s.leader]["cutover.record.before"])
		s.Contains(s.getLeaderStatus(s.leader, s.parentID).Split.AbortReason, "retry results")
	}, withNodeOptions(withSmallReserve))
}

func TestKnownBugChildStoresItsSiblingsRetryResults(t *testing.T) {
	s := newScenario(t, 1, nil)
	split := s.splitWithRetryResults()
	storedBytes := s.measureStoredRetryResults(split.LeftId) + s.measureStoredRetryResults(split.RightId)
	const maxResultBytes = 60
	knownbugs.ExpectFailure(t, "CRASH-2", storedBytes > 1000*maxResultBytes,
		fmt.Sprintf("two children store %d bytes for 1,000 results", storedBytes))
}
