package data_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

// observedStore counts the records that a restore's command sends itself.
type observedStore struct {
	*client.Client
	sentCount    atomic.Int64
	beforeRoutes func(start []byte)
}

func (s *observedStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if s.sentCount.Add(int64(len(request.Load.GetConditionalRecords()))); request.GetRoutes != nil && s.beforeRoutes != nil {
		s.beforeRoutes(request.GetRoutes.Start)
	}
	s.Client.Submit(request, timeout, done)
}

func TestNodesRestoreTheirOwnShards(t *testing.T) {
	source := startCluster(t, 1)
	path, _ := writeImportFile(t, 40_000)
	harness.RunOn(t, source, "import", path).RequireSuccess(t)
	directory, expected := createBackup(t, source), clearVersions(scanAll(t, connect(t, source.Endpoints()...)))
	for name, killsNode := range map[string]bool{"healthy": false, "killed node": true} {
		t.Run(name, func(t *testing.T) {
			ctx, target := harness.NewContext(t), startCluster(t, 3, "order/2", "order/4", "order/6", "order/8")
			store, killNode := &observedStore{Client: connect(t, target.Endpoints()...)}, sync.OnceFunc(func() { assert.NoError(t, target.Kill(2)) })
			store.beforeRoutes = func(start []byte) {
				if killsNode && "order/2" <= string(start) && string(start) < "order/4" {
					killNode()
				}
			}
			readers := backup.NewNodeReaders(ctx, target.Admin(), func(message string) { t.Log(message) })
			verified, err := backup.VerifyWithNodes(ctx, directory, readers, new(backup.Progress))
			require.NoError(t, err)
			var progress backup.Progress
			require.NoError(t, verified.Restore(ctx, store, &progress))
			require.Equal(t, expected, clearVersions(scanAll(t, store.Client)))
			require.EqualValues(t, len(expected), progress.RecordCount.Load())
			require.Equal(t, progress.TotalBytes.Load(), progress.ByteCount.Load())
			require.Less(t, store.sentCount.Load(), int64(len(expected)))
		})
	}
}

func TestNodeReadsOnlyPiecesThatTheCallerCanRead(t *testing.T) {
	ctx, cluster := harness.NewContext(t), startCluster(t, 1)
	path, _ := writeImportFile(t, 1000)
	harness.RunOn(t, cluster, "import", path).RequireSuccess(t)
	directory := createBackup(t, cluster)
	verified, err := backup.Verify(ctx, directory, new(backup.Progress))
	require.NoError(t, err)
	entry, err := json.Marshal(verified.Manifest.Pieces[0])
	require.NoError(t, err)
	for expectedCode, entry := range map[codes.Code][]byte{codes.FailedPrecondition: entry, codes.InvalidArgument: []byte(`{"file":"manifest.json"}`)} {
		source := &pb.PieceSource{Location: directory, ManifestEntry: entry}
		stream, err := cluster.Admin().VerifyPiece(ctx, &pb.VerifyPieceRequest{Source: source})
		if err == nil {
			_, err = stream.Recv()
		}
		require.Equal(t, expectedCode, status.Code(err), err)
		_, err = cluster.Admin().LoadSection(ctx, &pb.LoadSectionRequest{Source: source, Section: &pb.PieceSection{}, Mark: &pb.LoadMarkRequest{}})
		require.Equal(t, expectedCode, status.Code(err), err)
	}

	require.NoError(t, os.Truncate(filepath.Join(directory, verified.Manifest.Pieces[0].File), 100_000))
	target := startCluster(t, 1)
	harness.RunOn(t, target, "restore", directory).RequireFailure(t, 9, "backup is corrupt")
	require.Empty(t, scanAll(t, connect(t, target.Endpoints()...)))
}
