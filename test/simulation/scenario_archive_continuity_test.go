package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestBaseFollowsWhenStoreReturnsToSnapshot(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := newArchivedCluster(t, Options{Seed: *firstSeed})
		c.startArchive(secondsPerDay, secondsPerDay)
		snapshot := c.store.ListObjects("")
		c.putValue("p02#a", string(make([]byte, 32<<10))) // No later segment replaces this one.
		c.waitUntilArchived()
		c.putValue("p02#b", "lost by the store")
		c.RunFor(5 * time.Second)
		for _, file := range c.store.ListObjects("") {
			if !slices.Contains(snapshot, file) {
				require.NoError(t, c.store.Delete(t.Context(), file))
			}
		}
		for _, m := range c.Machines {
			if isRestarted {
				m.Kill()
				m.Start()
			}
		}
		c.RunFor(5 * time.Second)
		c.waitUntilArchived()
		c.requireRestoredValue(0, "p02#b", "lost by the store")
		require.Len(t, c.store.ListObjects("bases/"), 2)
	}
}

func TestFormerReplicaReportsLogUntilItIsArchived(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 6})
	c.startArchive(secondsPerDay, secondsPerDay)
	former := c.FindLeader("p02#")
	c.store.IsUnavailable.Store(true)
	c.putValue("p02#a", "during")
	c.moveAllReplicas(t, "p02#")
	c.RunFor(10 * time.Second) // until the removed replicas are destroyed
	getLoad := func() *pb.NodeLoad { return former.Node().GetLoad() }
	require.EqualValues(t, 1, getLoad().UnarchivedLogCount)
	c.store.IsUnavailable.Store(false)
	c.WaitUntil("the archive has the log", func() bool { return getLoad().UnarchivedLogCount == 0 })
	c.waitUntilArchived()
	require.Len(t, c.store.ListObjects("bases/"), 1)
}

func TestBaseFollowsLossOfParentsLogDuringOutage(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed})
	c.startArchive(secondsPerDay, secondsPerDay)
	snapshot := c.store.ListObjects("")
	c.putValue("p02#a", string(make([]byte, 32<<10))) // No later segment replaces this one.
	c.putValue("p09#a", "lost by the store")
	c.waitUntilArchived()
	c.RunFor(5 * time.Second)
	for _, file := range c.store.ListObjects("") {
		if !slices.Contains(snapshot, file) {
			require.NoError(t, c.store.Delete(t.Context(), file))
		}
	}
	c.store.IsUnavailable.Store(true)
	c.Split("p08#", pb.Cut_CUT_LINK)
	c.RunFor(5 * time.Second)
	c.store.IsUnavailable.Store(false)
	c.RunFor(10 * time.Second)
	c.waitUntilArchived()
	c.requireRestoredValue(0, "p09#a", "lost by the store")
	require.Len(t, c.store.ListObjects("bases/"), 3)
}
