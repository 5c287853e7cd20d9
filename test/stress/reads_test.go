package stress_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// The replies exceed what the transport queues for one peer.
func TestConcurrentLargeReadsSucceedThroughEveryNode(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{})
	loadRecords(t, connect(t, cluster))
	for nodeIndex := range cluster.Endpoints() {
		channel, err := cluster.DialNode(nodeIndex)
		require.NoError(t, err)
		var group errgroup.Group
		for index := range 64 {
			group.Go(func() error {
				_, err := pb.NewKVClient(channel).Get(t.Context(), &pb.GetRequest{Key: formatLargeKey(index)})
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.NoError(t, channel.Close())
	}
}

func TestPageEndsAmongDeletedRows(t *testing.T) {
	store := connect(t, harness.StartCluster(t, localcluster.Options{NodeCount: 1}))
	var group errgroup.Group
	for partition := range 300 {
		group.Go(func() error {
			ops := make([]client.Op, 100)
			for index := range ops {
				ops[index] = client.OpDelete(fmt.Sprint(partition, "#", index))
			}
			_, err := store.Txn(t.Context(), ops)
			return err
		})
	}
	require.NoError(t, group.Wait())
	page, err := store.ScanPage(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Empty(t, page.Records)
	require.NotEmpty(t, page.NextStart)
}
