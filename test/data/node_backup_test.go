package data_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

func runOnEachLocation(t *testing.T, test func(t *testing.T, location string)) {
	t.Run("directory", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("s3", func(t *testing.T) { test(t, objectstoretest.NewLocation(t)) })
}

// hookedNodes counts the shards that pass through the command, and lets a test change the requests to nodes.
type hookedNodes struct {
	*backup.ClusterSource
	streamCount atomic.Int64
	beforeProbe func(ids.NodeID, *pb.ProbeTargetRequest)
	beforeWrite func(*pb.WritePieceRequest) error
}

func (n *hookedNodes) ReadShard(ctx context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error) error {
	n.streamCount.Add(1)
	return n.ClusterSource.ReadShard(ctx, node, request, visit)
}

func (n *hookedNodes) ProbeTarget(ctx context.Context, node ids.NodeID, request *pb.ProbeTargetRequest) error {
	if n.beforeProbe != nil {
		n.beforeProbe(node, request)
	}
	return n.ClusterSource.ProbeTarget(ctx, node, request)
}

func (n *hookedNodes) WritePiece(ctx context.Context, node ids.NodeID, request *pb.WritePieceRequest, visit func(*pb.WritePieceResponse) error) error {
	if n.beforeWrite != nil {
		if err := n.beforeWrite(request); err != nil {
			return err
		}
	}
	return n.ClusterSource.WritePiece(ctx, node, request, visit)
}

func (n *hookedNodes) createBackup(t *testing.T, location string) error {
	_, err := backup.Create(harness.NewContext(t), n, location, backup.CreateOptions{Nodes: n, Resume: true}, new(backup.Progress))
	return err
}

func TestNodesWriteAndResumeBackup(t *testing.T) {
	runOnEachLocation(t, func(t *testing.T, location string) {
		cluster := startCluster(t, 3, "order/8")
		path, _ := writeImportFile(t, 20_000)
		harness.RunOn(t, cluster, "import", path).RequireSuccess(t)
		expected := clearVersions(scanAll(t, connect(t, cluster.Endpoints()...)))
		target, err := objectstore.Open(location)
		require.NoError(t, err)

		nodes := &hookedNodes{ClusterSource: &backup.ClusterSource{Admin: cluster.Admin()}}
		nodes.beforeWrite = func(request *pb.WritePieceRequest) error {
			if len(request.Shard.Start) == 0 {
				return nil
			}
			assert.Eventually(t, func() bool {
				progress, _ := objectstore.ReadObject(t.Context(), target, "progress.jsonl")
				return bytes.Contains(progress, []byte(".piece"))
			}, harness.Timeout, 10*time.Millisecond)
			return io.ErrUnexpectedEOF
		}
		require.ErrorIs(t, nodes.createBackup(t, location), io.ErrUnexpectedEOF)
		nodes.beforeWrite = func(request *pb.WritePieceRequest) error {
			assert.NotEmpty(t, request.Shard.Start, "the first piece is finished")
			return nil
		}
		require.NoError(t, nodes.createBackup(t, location))
		require.Zero(t, nodes.streamCount.Load())

		names, err := objectstore.ListNames(t.Context(), target, "", "")
		require.NoError(t, err)
		require.Len(t, names, 3, "two pieces and the manifest")
		require.Equal(t, expected, clearVersions(scanAll(t, restoreIntoNewCluster(t, location))))
		harness.RunOn(t, cluster, "backup", location).RequireFailure(t, 5, "is not empty")
	})
}

func TestCommandCopiesShardsOfNodesWithoutAccess(t *testing.T) {
	cluster, otherDirectory := startCluster(t, 1, "order/8"), t.TempDir()
	path, _ := writeImportFile(t, 1000)
	harness.RunOn(t, cluster, "import", path).RequireSuccess(t)
	source := &backup.ClusterSource{Admin: cluster.Admin()}
	require.NoError(t, os.WriteFile(filepath.Join(otherDirectory, pb.BackupTokenFile), []byte("other"), 0o600))
	for _, nodes := range []*hookedNodes{
		{ClusterSource: source, beforeProbe: func(_ ids.NodeID, request *pb.ProbeTargetRequest) { request.Target.Location = otherDirectory }},
		{ClusterSource: source, beforeWrite: func(request *pb.WritePieceRequest) error { request.Target.Location = otherDirectory; return nil }},
	} {
		directory := t.TempDir()
		require.NoError(t, nodes.createBackup(t, directory))
		require.EqualValues(t, 2, nodes.streamCount.Load())
		require.Contains(t, harness.Run(t, "restore", directory, "--verify-only").RequireSuccess(t), "1,000 records")
	}
	entries, err := os.ReadDir(otherDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "a node writes only where the caller has put its token")
}
