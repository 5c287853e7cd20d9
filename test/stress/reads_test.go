package stress_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/flow/budget"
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

// With more threads than cores, a collection waits for threads that do not run, while the others allocate.
func TestCopiesOfLargeRecordsStayWithinCollectorLimit(t *testing.T) {
	cluster := harness.StartCluster(t, localcluster.Options{
		NodeCount:     1,
		Binary:        harness.WrapBinary(t, fmt.Sprint("export GOMAXPROCS=", min(8*runtime.NumCPU(), 64))),
		NodeArguments: []string{"--memory-limit", fmt.Sprint(budget.MinMemoryBytes)},
	})
	loadRecords(t, connect(t, cluster))
	for name, readRecord := range map[string]func(context.Context, pb.KVClient, []byte) (isServed bool){
		"scans": func(ctx context.Context, kv pb.KVClient, key []byte) bool {
			_, err := kv.Scan(ctx, &pb.ScanRequest{Start: key, Limit: pb.MaxScanLimit})
			return err == nil
		},
		"batches": func(ctx context.Context, kv pb.KVClient, key []byte) bool {
			_, err := kv.BatchGet(ctx, &pb.BatchGetRequest{Keys: slices.Repeat([][]byte{key}, 2)})
			return err == nil
		},
		"conflicts": func(ctx context.Context, kv pb.KVClient, key []byte) bool {
			response, _ := kv.Put(ctx, &pb.PutRequest{Key: key, Condition: &pb.Condition{Kind: pb.Condition_KIND_ABSENT}})
			return response.GetOutcome() == pb.Outcome_OUTCOME_CONFLICT
		},
	} {
		const minServedCount = 1000
		var servedCount atomic.Int64
		callers := &extremeClient{ctx: harness.NewContext(t), endpoints: cluster.Endpoints(), random: rand.New(rand.NewPCG(*seed, 0))}
		callers.runCopies(8, func(c *extremeClient) {
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			c.callGRPC(500, func(kv pb.KVClient, index int) {
				defer cancel()
				for ctx.Err() == nil && servedCount.Load() < minServedCount {
					if readRecord(ctx, kv, formatLargeKey(index)) {
						servedCount.Add(1)
					} else {
						time.Sleep(200 * time.Millisecond)
					}
				}
			})
		})
		peakBytes := getPeakRSSBytes(t, cluster)
		t.Logf("peak RSS %d MiB after %s", peakBytes>>20, name)
		require.Less(t, peakBytes, uint64(budget.MinMemoryBytes/5*4), name)
		require.GreaterOrEqual(t, servedCount.Load(), int64(minServedCount), name)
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
