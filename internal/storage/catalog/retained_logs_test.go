package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

func TestLogIsRetainedOnlyOnMarkedDisk(t *testing.T) {
	for version, expectedCount := range map[ids.ClusterVersion]int{ids.ClusterVersion2: 0, ids.ClusterVersion3: 1} {
		f := openFixture(t, 1, sim.NewDisk())
		f.updateDurably(func(batch *Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.SetDiskVersion(version) })
			batch.Write(raftlog.Write{Shard: 2, Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1))}}})
		})
		f.updateDurably(func(batch *Batch) {
			batch.RetainLog(2, &statepb.RetainedLog{ThroughIndex: 1})
			batch.Write(raftlog.Write{Shard: 2, Clear: true})
		})
		restarted := openFixture(t, 1, f.disk.CloneAfterPowerLoss(f.scheduler.Rand()))
		require.Len(t, restarted.ListRetainedLogs(), expectedCount)
	}
}
