package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// The survivor's feed has nothing of the first rebuilt directory.
func TestSecondRebuildFromOneFeedReusesNoNumber(t *testing.T) {
	self := &pb.Node{Id: 1}
	view := &directorypb.LocalView{Node: self, Page: &directorypb.Page{Through: 1, Entries: []*directorypb.Entry{{Revision: 1, Node: self}}}}
	var heads [2]directorypb.Head
	var recordCounts [2]int
	for index := range heads {
		system := newShard(ids.SystemShard, []ids.NodeID{1})
		system.Generation = uint64(index+1) * ids.RecoveryEpochStride
		records := RebuildRecords([]*directorypb.LocalView{view}, system)
		require.NoError(t, heads[index].UnmarshalVT(records[0].Value))
		recordCounts[index] = len(records)
	}
	const minGap = 10_000
	require.Greater(t, heads[1].LastShardId, heads[0].LastShardId+minGap)
	require.Greater(t, heads[1].LastSplitId, heads[0].LastSplitId+minGap)
	require.Greater(t, heads[1].Revision, heads[0].Revision+minGap)
	require.Equal(t, recordCounts[0]+nodeIDGap, recordCounts[1], "each skipped node ID has a record")
}
