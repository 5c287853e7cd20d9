package data_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var archivedRate = flag.Int("archived-rate", 60_000, "writes a second of BenchmarkArchiveDuringOnSale")

// BenchmarkArchiveDuringOnSale runs an on-sale on six nodes, through a split and the move of every replica of a child. Use -benchtime 1x.
func BenchmarkArchiveDuringOnSale(b *testing.B) {
	b.Run("none", func(b *testing.B) { measureArchivedOnSale(b, "") })
	b.Run("directory", func(b *testing.B) { measureArchivedOnSale(b, b.TempDir()) })
	b.Run("s3", func(b *testing.B) { measureArchivedOnSale(b, objectstoretest.NewLocation(b)) })
}

func measureArchivedOnSale(b *testing.B, location string) {
	cluster := startCluster(b, 6)
	harness.RunOn(b, cluster, "cluster", "freeze").RequireSuccess(b)
	if location != "" {
		harness.RunOn(b, cluster, "archive", "start", location).RequireSuccess(b)
	}
	onSale, startSeconds := make(chan harness.Result, 1), sumCPUSeconds(b, cluster)
	go func() {
		onSale <- harness.RunOn(b, cluster, "bench", "onsale", "--rate", fmt.Sprint(*archivedRate), "--duration", "24s", "--split-at", "8s", "--shard-size", "32MiB", "-o", "json")
	}()
	var mover sync.WaitGroup
	mover.Go(func() {
		time.Sleep(14 * time.Second)
		moveBusiestShard(b, cluster)
	})
	var worstLag time.Duration
	for restorable := time.Now(); len(onSale) == 0; time.Sleep(200 * time.Millisecond) {
		restorable = *cmp.Or(getArchiveStatus(b, cluster).RestorableThrough, &restorable)
		worstLag = max(worstLag, time.Since(restorable))
	}
	mover.Wait()
	b.ReportMetric(sumCPUSeconds(b, cluster)-startSeconds, "node-cpu-s")
	b.Log((<-onSale).RequireSuccess(b))
	if location == "" {
		return
	}
	b.ReportMetric(worstLag.Seconds(), "worst-lag-s")
	summary := decodeObject(b, harness.Run(b, "restore", location, "--as-of", "latest", "--verify-only", "-o", "json").RequireSuccess(b))
	b.ReportMetric(summary["seconds"].(float64), "replay-s")
	b.ReportMetric(summary["record_count"].(float64), "records")
}

func moveBusiestShard(b *testing.B, cluster *localcluster.Cluster) {
	listing, err := cluster.Admin().ListShards(b.Context(), &pb.ListShardsRequest{})
	require.NoError(b, err)
	shard := slices.MaxFunc(listing.Shards, func(first, second *pb.ShardStatus) int {
		return cmp.Compare(first.Load.GetWritesPerSecond(), second.Load.GetWritesPerSecond())
	}).Route.Shard
	for node, members := ids.NodeID(1), shard.Replicas; len(members) > 0; node++ {
		if shard.FindReplicaOnNode(node) == nil {
			harness.RunOn(b, cluster, "shard", "move", fmt.Sprint(shard.Id), "--from", fmt.Sprint(members[0].NodeId), "--to", fmt.Sprint(node)).RequireSuccess(b)
			members = members[1:]
		}
	}
}
