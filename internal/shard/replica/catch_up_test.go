package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

func TestEvictedBacklogIsReadWholeOnlyIfThePoolHasRoom(t *testing.T) {
	const entryCount, entryBytes, poolBytes = 40, 100 << 10, 8 << 20
	scheduler, isDurable := sim.NewScheduler(1), false
	log, err := raftlog.Open(raftlog.Options{FS: sim.NewDisk(), Directory: "/log", Runtime: scheduler.NewProcess("node"), CacheBytes: 1})
	require.NoError(t, err)
	write := raftlog.Write{Shard: 2}
	for index := range uint64(entryCount) {
		write.Entries = append(write.Entries, &raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: make([]byte, entryBytes)})
	}
	log.Append(func() { isDurable = true }, write)
	require.True(t, scheduler.RunUntil(func() bool { return isDurable && log.Group(2).IsEvicted(1) }, time.Second))

	pool := budget.NewPool(poolBytes)
	reader := raftLog{log.Group(2), &Replica{shared: &Shared{Budget: &budget.Budget{UnappliedEntries: pool}}}, new(error)}
	countReadEntries := func() int {
		entries, err := reader.Entries(1, entryCount+1, 16<<20)
		require.NoError(t, err)
		return len(entries)
	}
	require.Equal(t, entryCount, countReadEntries())
	usedBytes, _ := pool.GetUsage()
	require.Zero(t, usedBytes)

	pool.NewAccount().Add(poolBytes * 3 / 4)
	require.Equal(t, 2, countReadEntries())
}
