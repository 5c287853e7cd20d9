package simulation

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/tools/pointintime"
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

// unmountableStore is one machine's view of a shared store. A node uses no store whose header it cannot open.
type unmountableStore struct {
	objectstore.Store
	isUnmounted func() bool
}

func (s unmountableStore) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	if s.isUnmounted() {
		return nil, objectstoretest.ErrUnavailable
	}
	return s.Store.Open(ctx, name, offset)
}

func TestVotersCloseGapWhenOutageEndsFirstOnNewLeader(t *testing.T) {
	t.Parallel()
	isUnmounted := map[string]bool{}
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 4, Configure: func(options *node.Options) {
		store, _ := options.OpenObjectStore("")
		options.OpenObjectStore = func(string) (objectstore.Store, error) {
			return unmountableStore{store, func() bool { return isUnmounted[options.Machine] }}, nil
		}
	}})
	c.startArchive(secondsPerDay, secondsPerDay)
	shard, former := c.FindRoute("p02#").Shard, c.FindLeader("p02#")
	target := c.Machines[slices.IndexFunc(c.Machines, func(m *Machine) bool { return shard.FindReplicaOnNode(m.ID) == nil })]
	for _, m := range c.Machines {
		isUnmounted[m.Name] = true
	}
	c.RunFor(5 * time.Second)
	c.putValue("p02#a", "during")
	c.RunFor(2 * maxRestoreError)
	during := c.Now()
	c.RunFor(2 * maxRestoreError)
	c.putValue("p02#a", "after")
	s := &scenario{Cluster: c.Cluster, Assertions: require.New(t), leader: former}
	s.moveReplica(shard.Id, former, target)
	s.transferLeader(shard.Id, target)
	isUnmounted[target.Name] = false
	c.RunFor(70 * time.Second)
	_, err := c.restoreAt(during, keys.Range{})
	require.ErrorIs(t, err, pointintime.ErrGap)
	getGaps := func() []*pb.ArchivePosition_Span {
		return c.FindLeader("p02#").Node().GetArchiveStatus().Shards[0].Position.Gaps
	}
	openGaps := getGaps()

	former.Kill()
	c.writeLog("p01#a")
	for _, m := range c.listRunningMachines() {
		if m != target {
			m.LosePower(false)
			m.Start()
			c.RunFor(5 * time.Second)
		}
	}
	c.writeLog("p01#a")
	clear(isUnmounted)
	c.RunFor(2 * maxArchiveLag)
	c.requireRestoredValue(during, "p02#a", "during")
	require.Len(t, openGaps, 1)
	require.Empty(t, getGaps())
}

func TestGapThatNoNodeCanCloseHoldsNoLogAndExpires(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, Configure: func(options *node.Options) { options.Config.LogHoldBytes = 256 << 10 }})
	c.startArchive(30, secondsPerDay)
	c.store.IsUnavailable.Store(true)
	c.writeLog("p01#a")
	c.store.IsUnavailable.Store(false)
	getPosition := func() *pb.ArchivePosition { return c.FindLeader("p01#").Node().GetArchiveStatus().Shards[0].Position }
	c.RunFor(70 * time.Second)
	position := getPosition()
	require.NotEmpty(t, position.Gaps)
	shard := c.FindRoute("p01#").Shard.ShardID()
	for _, m := range c.Machines {
		for _, extent := range m.Node().ListLogExtents() {
			if extent.Shard == shard {
				require.EqualValues(t, position.Index, position.GetCompleteIndex(shard, extent.After), m.Name)
			}
		}
	}
	c.RunFor(40 * time.Second)
	require.Empty(t, getPosition().Gaps)
}
