package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

const (
	secondsPerDay = 24 * 60 * 60
	maxArchiveLag = 10 * time.Second
)

func TestRestoresMatchHistoryUnderRandomFaults(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) { runRestores(t, drawOptions(seed), injectRandomFaults) })
}

func TestRestoresMatchHistoryUnderRandomMerges(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) { runRestores(t, drawMergeOptions(seed), injectRandomMerges) })
}

func runRestores(t *testing.T, options Options, injectFaults func(*Cluster)) {
	c := newArchivedCluster(t, options)
	c.startArchive(secondsPerDay, []uint32{5, secondsPerDay}[options.Seed%2])
	first := c.Now()
	c.StartWorkload()
	c.StartTxnWorkload()
	c.repeat(4*time.Second, &c.isHealed, func() {
		c.store.IsUnavailable.Store(c.drawChance(0.2))
		c.store.LosesReplies.Store(c.drawChance(0.2))
	})
	c.repeat(10*time.Millisecond, new(false), c.observeLogCopies)
	injectFaults(c.Cluster)
	last := c.Now()
	c.store.IsUnavailable.Store(false)
	c.store.LosesReplies.Store(false)
	c.Check()
	end := c.waitUntilArchived()
	c.checkRestores(first, last, 12)
	c.requireLatestStateIsFinal(end)
}

func (c *archivedCluster) moveAllReplicas(t *testing.T, key string) {
	shard, s := c.FindRoute(key).Shard, &scenario{Cluster: c.Cluster, Assertions: require.New(t), leader: c.FindLeader(key)}
	spares := slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool {
		return slices.ContainsFunc(shard.Replicas, func(member *pb.Replica) bool { return c.FindMachine(member.NodeID()) == m })
	})
	for index, member := range shard.Replicas {
		s.moveReplica(shard.Id, c.FindMachine(member.NodeID()), spares[index])
	}
}

func TestArchiveLagStaysShortThroughSplitsAndMoves(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 6, HasUniformDisks: true})
	c.startArchive(secondsPerDay, secondsPerDay)
	first, worstLag := c.Now(), time.Duration(0)
	c.StartWorkload()
	c.StartTxnWorkload()
	c.repeat(200*time.Millisecond, &c.isHealed, func() {
		if restorable := c.getRestorableTime(); restorable != 0 {
			worstLag = max(worstLag, c.Now().Sub(restorable))
		}
	})
	for _, key := range []string{"p04#", "p08#"} {
		c.Split(key, pb.Cut_CUT_LINK)
		c.WaitUntil("the child serves", func() bool { return string(c.FindRoute(key).GetShard().GetStart()) == key && c.FindLeader(key) != nil })
	}
	c.moveAllReplicas(t, "p08#")
	last := c.waitUntilArchived()
	c.Check()
	t.Logf("worst lag: %v", worstLag)
	require.Positive(t, worstLag)
	require.Less(t, worstLag, maxArchiveLag)
	require.Len(t, c.store.ListObjects("bases/"), 1)
	c.checkRestores(first, last, 20)
}

func (c *archivedCluster) putValue(key, value string) {
	require.Equal(c.t, pb.Outcome_OUTCOME_APPLIED, c.NewClient().Execute(NewPut(key, value)).Outcome)
}

func (c *archivedCluster) requireRestoredValue(at ids.Timestamp, key, expected string) {
	restored, err := c.restoreAt(at, keys.Range{})
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(restored.Records[key].GetValue()))
}

// writeLog writes several times the log that a node keeps without a hold.
func (c *archivedCluster) writeLog(key string) {
	for index := range 64 {
		c.putValue(key, fmt.Sprintf("%d %v %32768d", index, c.Elapsed(), 0))
		c.RunFor(20 * time.Millisecond)
	}
}

func TestArchiveCatchesUpFromRemovedReplicasAfterOutage(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 6})
	c.startArchive(secondsPerDay, secondsPerDay)
	c.store.IsUnavailable.Store(true)
	c.putValue("p09#a", "in the parent")
	c.Split("p08#", pb.Cut_CUT_LINK)
	c.RunFor(5 * time.Second)
	c.putValue("p09#b", "before the moves")
	c.moveAllReplicas(t, "p08#")
	c.writeLog("p01#a")
	c.RunFor(2 * time.Minute)
	for _, m := range c.Machines {
		m.LosePower(false)
		m.Start()
	}
	c.writeLog("p01#a")
	c.store.IsUnavailable.Store(false)
	c.waitUntilArchived()
	c.requireRestoredValue(0, "p09#a", "in the parent")
	c.requireRestoredValue(0, "p09#b", "before the moves")
	require.Len(t, c.store.ListObjects("bases/"), 1)

	c.writeLog("p01#a")
	c.RunFor(2 * time.Minute) // until spare segments are deleted
	for _, m := range c.Machines {
		require.Less(t, m.Node().Stats().LogBytes, int64(2<<20), "%s still holds archived entries", m.Name)
	}
}

func TestArchiveHasNoGapWhenAllReplicasMoveAwayAndBack(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 6})
	c.startArchive(secondsPerDay, secondsPerDay)
	c.store.IsUnavailable.Store(true)
	c.putValue("p02#a", "during")
	c.RunFor(2 * maxRestoreError)
	during := c.Now()
	for range 2 {
		c.moveAllReplicas(t, "p02#")
		c.RunFor(10 * time.Second) // until the removed replicas are destroyed
	}
	c.store.IsUnavailable.Store(false)
	c.waitUntilArchived()
	c.requireRestoredValue(0, "p02#a", "during")
	c.requireRestoredValue(during, "p02#a", "during")
	require.Len(t, c.store.ListObjects("bases/"), 1)
}

func TestBaseFollowsGapPromptlyDespiteSplits(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, Configure: func(options *node.Options) { options.Config.LogHoldBytes = 256 << 10 }})
	c.startArchive(secondsPerDay, secondsPerDay)
	c.store.IsUnavailable.Store(true)
	c.putValue("p09#a", "during")
	c.writeLog("p01#a")
	c.store.IsUnavailable.Store(false)
	start := c.Elapsed()
	for _, key := range []string{"p04#", "p08#"} {
		c.RunFor(5 * time.Second)
		c.Split(key, pb.Cut_CUT_LINK)
	}
	c.waitUntilArchived()
	require.Less(t, c.Elapsed()-start, 3*maxArchiveLag)
	c.requireRestoredValue(0, "p09#a", "during")
}

func TestOutageBeyondLogLimitLeavesGapAndNewBase(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, Configure: func(options *node.Options) { options.Config.LogHoldBytes = 256 << 10 }})
	c.startArchive(secondsPerDay, secondsPerDay)
	c.putValue("p02#a", "before")
	c.RunFor(time.Second)
	before := c.waitUntilArchived()
	c.store.IsUnavailable.Store(true)
	c.putValue("p02#a", "during")
	c.writeLog("p01#a")
	during := c.Now()
	c.RunFor(2 * maxArchiveLag)
	status := c.FindLeader("p01#").Node().GetArchiveStatus()
	require.Greater(t, status.LagSeconds, 2*maxArchiveLag.Seconds())
	require.Contains(t, status.Error, objectstoretest.ErrUnavailable.Error())

	c.store.IsUnavailable.Store(false)
	c.waitUntilArchived()
	c.requireRestoredValue(before, "p02#a", "before")
	c.requireRestoredValue(0, "p02#a", "during")
	_, err := c.restoreAt(during, keys.Range{})
	require.ErrorIs(t, err, piece.ErrCorrupt)
	require.ErrorContains(t, err, "has a gap between")
}

func TestArchiveKeepsOnlyItsRetention(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	c := newArchivedCluster(t, Options{Seed: *firstSeed})
	c.startArchive(uint32(retention.Seconds()), 20)
	first := c.Now()
	c.writeLog("p01#a")
	oldFiles := slices.Concat(c.store.ListObjects("bases/"), c.store.ListObjects("pieces/"), c.store.ListObjects("log/"))
	c.Split("p08#", pb.Cut_CUT_LINK)
	var times []ids.Timestamp
	for index := range 18 {
		c.putValue("p09#a", fmt.Sprint(index))
		c.RunFor(retention / 6)
		if times = append(times, c.Now().Add(-maxRestoreError)); index >= 5 {
			c.requireRestoredValue(times[index-5], "p09#a", fmt.Sprint(index-5))
		}
	}
	for _, file := range oldFiles {
		require.NotContains(t, c.store.ListObjects(""), file)
	}
	require.Less(t, len(c.store.ListObjects("log/")), 10, "the segments of idle shards replace each other")
	_, err := c.restoreAt(first, keys.Range{})
	require.ErrorIs(t, err, pointintime.ErrNotArchived)
}

func TestStoppedArchiveHoldsNoLogAndRestartsWithNewBase(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed})
	c.putValue("p02#a", "first")
	c.startArchive(secondsPerDay, secondsPerDay)
	before := c.waitUntilArchived()
	c.setArchive(nil)
	c.RunFor(maxArchiveLag)
	files := c.store.ListObjects("")
	c.putValue("p02#a", "second")
	c.writeLog("p01#a")
	c.writeLog("p01#a")
	stopped := c.Now()
	require.Equal(t, files, c.store.ListObjects(""))
	require.Less(t, c.Machines[0].Node().Stats().LogBytes, int64(2<<20))

	c.startArchive(secondsPerDay, secondsPerDay)
	c.requireRestoredValue(before, "p02#a", "first")
	c.requireRestoredValue(0, "p02#a", "second")
	_, err := c.restoreAt(stopped, keys.Range{})
	require.ErrorContains(t, err, "has a gap between")
}

func TestDamagedOrMissingArchiveFileFailsRestore(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed})
	c.putValue("p02#a", "in the base")
	c.startArchive(secondsPerDay, secondsPerDay)
	for index := range 8 {
		if c.putValue(fmt.Sprintf("p0%d#%d", 1+index%2*8, index), fmt.Sprintf("%32768d", index)); index == 3 {
			c.Split("p08#", pb.Cut_CUT_LINK)
		}
		c.RunFor(time.Second)
	}
	at := c.waitUntilArchived()
	expected, err := c.restoreAt(at, keys.Range{})
	require.NoError(t, err)
	failureCount := 0
	for _, file := range c.store.ListObjects("") {
		data, err := objectstore.ReadObject(t.Context(), c.store, file)
		require.NoError(t, err)
		flipped := bytes.Clone(data)
		flipped[len(data)/2] ^= 1
		for _, damaged := range [][]byte{flipped, data[:len(data)/2], {}, nil} {
			if require.NoError(t, c.store.Delete(t.Context(), file)); damaged != nil {
				require.NoError(t, objectstore.WriteObject(t.Context(), c.store, file, damaged))
			}
			if restored, err := c.restoreAt(at, keys.Range{}); err == nil { // Segments may overlap.
				require.Equal(t, expected.Records, restored.Records, file)
			} else {
				require.True(t, errors.Is(err, piece.ErrCorrupt) || errors.Is(err, pointintime.ErrNotArchived), "%s: %v", file, err)
				failureCount++
			}
		}
		require.NoError(t, objectstore.WriteObject(t.Context(), c.store, file, data))
	}
	require.GreaterOrEqual(t, failureCount, 4*6)
}

func TestRestoreHoldsWholeTransactionsDespiteClockSkew(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 9, SplitKeys: [][]byte{[]byte("p07#")}})
	// The shards share no node, so only requests and responses relate their times.
	for key, offset := range map[string]time.Duration{"p01#": 90 * time.Millisecond, "p08#": -90 * time.Millisecond} {
		for _, member := range c.FindRoute(key).Shard.Replicas {
			require.Zero(t, c.FindMachine(member.NodeID()).clockOffset)
			c.FindMachine(member.NodeID()).SetClockOffset(offset)
		}
	}
	c.startArchive(secondsPerDay, secondsPerDay)
	first := c.Now()
	c.StartTxnWorkload()
	c.RunFor(3 * time.Second)
	last := c.waitUntilArchived()
	c.Check()
	c.checkRestores(first, last, 40)
}

func TestRestoreReplaysRangeDelete(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, SplitKeys: [][]byte{[]byte("c")}})
	for _, key := range []string{"a", "b", "c", "d"} {
		c.putValue(key, "in the base")
	}
	c.startArchive(secondsPerDay, secondsPerDay)
	c.putValue("e", "in the log")
	c.RunFor(maxRestoreError)
	before := c.waitUntilArchived()
	client := c.NewClient()
	for _, start := range []string{"b", "c"} {
		request := &pb.Request{DeleteRange: &pb.DeleteRangeRequest{Start: []byte(start), End: []byte("z"), IdempotencyKey: []byte(start)}}
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, client.Execute(request).Outcome)
	}
	c.putValue("d", "after the delete")
	c.waitUntilArchived()
	for at, expected := range map[ids.Timestamp][]string{before: {"a", "b", "c", "d", "e"}, 0: {"a", "d"}} {
		restored, err := c.restoreAt(at, keys.Range{})
		require.NoError(t, err)
		require.Equal(t, expected, slices.DeleteFunc(slices.Sorted(maps.Keys(restored.Records)), func(key string) bool {
			return strings.Contains(key, markerInfix)
		}))
	}
}
