package catalog

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// fixture is a catalog and its log in a simulated process.
type fixture struct {
	*Catalog
	t         *testing.T
	scheduler *sim.Scheduler
	disk      *sim.Disk
}

func openFixture(t *testing.T, seed uint64, disk *sim.Disk) fixture {
	scheduler := sim.NewScheduler(seed)
	log, err := raftlog.Open(raftlog.Options{
		FS: disk, Directory: "/log", Runtime: scheduler.NewProcess("node"),
		Logger: slog.New(slog.DiscardHandler), SegmentBytes: 64 << 10,
	})
	require.NoError(t, err)
	loaded, err := Load(log, ids.MaxClusterVersion)
	require.NoError(t, err)
	return fixture{loaded, t, scheduler, disk}
}

func (f fixture) updateDurably(edit func(*Batch)) {
	isDurable := false
	f.Update(func() { isDurable = true }, edit)
	require.True(f.t, f.scheduler.RunUntil(func() bool { return isDurable }, time.Second))
}

func newRecord(shard ids.ShardID, state statepb.Catalog_State) *statepb.Catalog {
	return &statepb.Catalog{State: state, Shard: &pb.Shard{Id: uint64(shard)}, Directory: NameStore(shard, 0)}
}

func TestPowerLossKeepsAllOrNoneOfAnUpdate(t *testing.T) {
	cutover := ids.EntryID{Term: 3, Index: 40}
	countsByState := map[statepb.Catalog_State]int{}
	for seed := range uint64(50) {
		f := openFixture(t, seed, sim.NewDisk())
		f.updateDurably(func(batch *Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.NodeId = 7 })
			batch.Create(newRecord(2, statepb.Catalog_STATE_ACTIVE), ids.EntryID{Term: 1, Index: 1})
		})
		var crashed *sim.Disk
		f.disk.OnSync = func(string) error {
			crashed = f.disk.CloneAfterPowerLoss(f.scheduler.Rand())
			return nil
		}
		f.updateDurably(func(batch *Batch) {
			batch.Edit(2, func(record *statepb.Catalog) { record.State = statepb.Catalog_STATE_FROZEN })
			batch.Create(newRecord(4, statepb.Catalog_STATE_PENDING), cutover)
			batch.Create(newRecord(3, statepb.Catalog_STATE_PENDING), cutover)
		})

		duringSync := openFixture(t, seed, crashed)
		afterSync := openFixture(t, seed, f.disk.CloneAfterPowerLoss(f.scheduler.Rand()))
		require.Equal(t, statepb.Catalog_STATE_FROZEN, afterSync.Get(2).State)
		countsByState[duringSync.Get(2).State]++
		for _, restarted := range []fixture{duringSync, afterSync} {
			require.EqualValues(t, 7, restarted.Identity().NodeId)
			if restarted.Get(2).State == statepb.Catalog_STATE_ACTIVE {
				require.Equal(t, []ids.ShardID{2}, restarted.Shards())
			} else {
				require.Equal(t, []ids.ShardID{2, 3, 4}, restarted.Shards())
				require.Equal(t, cutover, restarted.log.Group(4).LastEntry())
			}
		}
	}
	require.Len(t, countsByState, 2, "the seeds must cover both results")
}

func TestCreateNeverForgetsAVote(t *testing.T) {
	voted := raftlog.HardState{Term: 5, Vote: 2}
	for startTerm, expected := range map[ids.Term]raftlog.HardState{
		4: {Term: 5, Vote: 2, Commit: 9},
		5: {Term: 5, Vote: 2, Commit: 9},
		6: {Term: 6, Commit: 9},
	} {
		f := openFixture(t, 1, sim.NewDisk())
		f.updateDurably(func(batch *Batch) { batch.Write(raftlog.Write{Shard: 2, HardState: &voted}) })
		f.updateDurably(func(batch *Batch) {
			batch.Create(newRecord(2, statepb.Catalog_STATE_ACTIVE), ids.EntryID{Term: startTerm, Index: 9})
		})
		require.Equal(t, expected, f.log.Group(2).HardState(), "start term %d", startTerm)
	}
}

func TestCreateKeepsCommitIndexAndDescriptorOfKeptLog(t *testing.T) {
	f, start := openFixture(t, 1, sim.NewDisk()), ids.EntryID{Term: 1, Index: 1}
	f.updateDurably(func(batch *Batch) {
		batch.Create(newRecord(2, statepb.Catalog_STATE_DAMAGED), start)
		batch.Edit(2, func(record *statepb.Catalog) { record.Shard.Generation = 4 })
		batch.Write(raftlog.Write{
			Shard: 2, Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2))}}, HardState: &raftlog.HardState{Term: 1, Commit: 2},
		})
	})
	f.updateDurably(func(batch *Batch) { batch.Create(newRecord(2, statepb.Catalog_STATE_ACTIVE), start) })
	require.EqualValues(t, 2, f.log.Group(2).HardState().Commit)
	require.EqualValues(t, 4, f.Get(2).Shard.Generation)
}

func TestEditIsVisibleAtOnceAndLeavesEarlierRecordsUnchanged(t *testing.T) {
	f := openFixture(t, 1, sim.NewDisk())
	require.Nil(t, f.Get(2))
	f.Update(nil, func(batch *Batch) { batch.Edit(2, func(record *statepb.Catalog) { record.ReplicaId = 1 }) })
	earlier := f.Get(2)
	f.Update(nil, func(batch *Batch) { batch.Edit(2, func(record *statepb.Catalog) { record.ReplicaId++ }) })
	require.EqualValues(t, 1, earlier.ReplicaId)
	require.EqualValues(t, 2, f.Get(2).ReplicaId)
}

func TestLoadRefusesNewerAndMalformedRecords(t *testing.T) {
	newerIdentity, _ := (&statepb.Identity{FormatVersion: statepb.MaxIdentityFormat + 1}).MarshalVT()
	marked := &statepb.Identity{}
	marked.SetDiskVersion(ids.DevelopmentClusterVersion)
	newerDisk, _ := marked.MarshalVT()
	newerRecord, _ := (&statepb.Catalog{FormatVersion: formatVersion + 1}).MarshalVT()
	for _, test := range []struct {
		write   raftlog.Write
		message string
	}{
		{raftlog.Write{Shard: identityGroup, Metadata: newerIdentity}, "catalog has format version 4"},
		{raftlog.Write{Shard: identityGroup, Metadata: newerDisk}, "the data directory needs cluster version 5"},
		{raftlog.Write{Shard: 2, Metadata: newerRecord}, "catalog has format version 2"},
		{raftlog.Write{Shard: 2, Metadata: []byte{0xff}}, "decode catalog record of shard 2"},
	} {
		f := openFixture(t, 1, sim.NewDisk())
		f.updateDurably(func(batch *Batch) { batch.Write(test.write) })
		_, err := Load(f.log, ids.MaxClusterVersion)
		require.ErrorContains(t, err, test.message)
	}
}

func TestCompactedTombstonesOutlastRestartsAndCheckpoints(t *testing.T) {
	const firstShard, shardCount = shardsPerPage - 500, 3000
	states := []statepb.Catalog_State{statepb.Catalog_STATE_RETIRED, statepb.Catalog_STATE_REMOVED, statepb.Catalog_STATE_UNSPECIFIED}
	f, lastShard := openFixture(t, 1, sim.NewDisk()), ids.ShardID(firstShard+shardCount)
	for shard := ids.ShardID(firstShard); shard < lastShard; shard++ {
		f.updateDurably(func(batch *Batch) {
			if state := states[shard%3]; state != statepb.Catalog_STATE_UNSPECIFIED {
				batch.Create(newRecord(shard, state), ids.EntryID{Term: 1, Index: 1})
				batch.CompactTombstone(shard)
			}
			batch.DeleteSuccessor(shard)
			batch.AddSuccessor(&pb.Shard{Id: uint64(shard + 1), Generation: 1})
		})
	}
	require.Less(t, f.log.UsedBytes(), int64(256<<10))
	for _, f := range []fixture{f, openFixture(t, 1, f.disk.CloneAfterPowerLoss(f.scheduler.Rand()))} {
		require.Empty(t, f.Shards())
		require.Len(t, f.log.Shards(), 3, "two pages and a successor")
		require.Len(t, f.ListDescriptors(), 1)
		require.Nil(t, f.Get(lastShard))
		for shard := ids.ShardID(firstShard); shard < lastShard; shard++ {
			require.Equal(t, states[shard%3], f.Get(shard).GetState())
		}
	}
}
