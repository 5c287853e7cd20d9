package data_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

func TestStalledBackupPinsNoFiles(t *testing.T) {
	const recordCount = 96 // of 512 KiB each, which is more than a stream's window holds
	cluster := startCluster(t, 1)
	store, layout, ctx := connect(t, cluster.Endpoints()...), catalog.Layout(cluster.NodeDirectory(0)), harness.NewContext(t)
	for index := range recordCount {
		_, err := store.Put(ctx, strconv.Itoa(index), make([]byte, 512<<10))
		require.NoError(t, err)
	}
	// readDuringDeletion stalls read at its first message, until startDeletion has removed directory.
	readDuringDeletion := func(read func(*gatedSource) error, directory string, startDeletion func()) error {
		source := newGatedSource(cluster)
		close(source.mayRead)
		var group errgroup.Group
		group.Go(func() error {
			defer source.signalReading()
			return read(source)
		})
		<-source.reading
		require.DirExists(t, directory)
		startDeletion()
		require.Eventually(t, func() bool {
			_, err := os.Stat(directory)
			return os.IsNotExist(err)
		}, harness.Timeout, 10*time.Millisecond, directory)
		close(source.mayFinish)
		return group.Wait()
	}

	source, shard := &backup.ClusterSource{Admin: cluster.Admin()}, waitForRoute(t, cluster, "0").Shard
	nodeID := shard.Replicas[0].NodeID()
	capture, err := source.CaptureCluster(ctx)
	require.NoError(t, err)
	err = readDuringDeletion(func(source *gatedSource) error {
		request := &pb.ReadShardRequest{CaptureId: capture.CaptureId, ShardId: shard.Id}
		return source.ReadShard(ctx, nodeID, request, func(*pb.ReadShardResponse) error { return nil })
	}, filepath.Join(layout.Captures(), strconv.FormatUint(capture.CaptureId, 10)), func() {
		_, err := source.RetainCapture(ctx, nodeID, &pb.RetainCaptureRequest{CaptureId: capture.CaptureId, Discard: true})
		require.NoError(t, err)
	})
	require.Equal(t, codes.NotFound, status.Code(err), "%v", err)

	directory := t.TempDir()
	require.NoError(t, readDuringDeletion(func(source *gatedSource) error {
		_, err := backup.Create(ctx, source, directory, backup.CreateOptions{PerShard: true}, new(backup.Progress))
		return err
	}, layout.Store(catalog.NameStore(shard.ShardID(), 0)), func() { splitAt(t, cluster, "5") }))
	require.Len(t, scanAll(t, restoreIntoNewCluster(t, directory)), recordCount)
}
