package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// The survivor shares no running replica with one of the lost voters, and so does not track it.
func TestSurvivorKeepsParentUntilItHasTheChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill()
		split := s.completeSplit()
		for _, child := range split.ListChildIDs() {
			s.moveReplica(uint64(child), s.follower, s.spare)
		}
		s.waitForParentDeletion(s.leader, s.follower)
		s.Network.Drop(isSnapshot)
		s.other.Start()
		s.RunFor(time.Second) // The survivor learns the routes, and hears the children's leaders.
		s.loseMachines(s.leader, s.spare)
		s.RunFor(shortRetireTimeout + 10*time.Second)
		s.NotEmpty(s.listStores(s.other, s.parentID))
		s.Heal()
	}, withNodeCount(4), withShortRetireTimeout)
}

// deleteParentForLackOfSpace makes m refuse the children's snapshots until it has deleted their parent.
func (s *scenario) deleteParentForLackOfSpace(m *Machine) {
	defer m.FillDisk(16 << 20)()
	s.waitForParentDeletion(m)
}

func TestParentYieldsItsSpaceToSnapshotsOfItsChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putLargeRows()
		s.other.Kill()
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
		defer s.other.FillDisk(largeRowCount * largeRowBytes / 2)()
		s.other.Start()
		s.waitForParentDeletion(s.other)
		s.Equal(statepb.Catalog_STATE_RETIRED, s.readCatalogState(s.other, s.parentID))
	}, withNodeOptions(withSmallReserve), withShortRetireTimeout)
}

// The child has the replica IDs of its left parent.
func TestLaggingRightParentWithOtherReplicaIDBuildsTheChild(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		getReplicaID := func(key string) uint64 { return s.FindRoute(key).Shard.FindReplicaOnNode(s.other.ID).ReplicaId }
		s.NotEqual(getReplicaID(leftKey), getReplicaID(rightKey))
		s.Network.Drop(isSnapshot)
		lagging := s.Network.Drop(matchShards(s.rightID).to(s.other))
		s.completeMerge()
		s.RunFor(10 * time.Second)
		lagging.Release()
		s.waitForFailpoint(s.other, "merge.record.after")
	})
}
