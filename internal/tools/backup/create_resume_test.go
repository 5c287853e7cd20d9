package backup

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

// openWithoutLock returns a resumed command that, as on S3, excludes no other.
func openWithoutLock(t *testing.T, directory string) *unfinishedBackup {
	unfinished, err := openUnfinishedBackup(t.Context(), directory, "", CreateOptions{Resume: true})
	require.NoError(t, err)
	require.NoError(t, unfinished.target.lock.Close())
	unfinished.target.lock = nil
	return unfinished
}

// hookedStore calls beforeStat before each Stat.
type hookedStore struct {
	objectstore.Store
	beforeStat func(name string)
}

func (s hookedStore) Stat(ctx context.Context, name string) (objectstore.Info, error) {
	s.beforeStat(name)
	return s.Store.Stat(ctx, name)
}

func TestSecondCommandCannotDamageFinishedBackup(t *testing.T) {
	directory := t.TempDir()
	writeCapture := func(command *unfinishedBackup, file string) {
		require.NoError(t, command.startOver(t.Context(), &capturedCluster{ID: 1}, time.Now()))
		require.NoError(t, os.WriteFile(filepath.Join(directory, file), nil, fileMode))
		require.NoError(t, command.addPiece(t.Context(), Piece{File: file}))
	}
	first := openWithoutLock(t, directory)
	writeCapture(first, "first.piece")
	// The second command starts over between the first one's last check of its token and its manifest.
	var second *unfinishedBackup
	first.target.Store = hookedStore{first.target.Store, func(string) {
		second = openWithoutLock(t, directory)
		writeCapture(second, "second.piece")
	}}
	_, err := first.finish(t.Context())
	require.NoError(t, err)

	require.ErrorIs(t, second.startOver(t.Context(), &capturedCluster{ID: 2}, time.Now()), fs.ErrExist)
	second.pieces = []Piece{{File: "second.piece"}}
	_, err = second.finish(t.Context())
	require.ErrorIs(t, err, fs.ErrExist)
	manifest, err := readManifest(t.Context(), objectstore.Directory(directory))
	require.NoError(t, err)
	require.Equal(t, "first.piece", manifest.Pieces[0].File)
	require.FileExists(t, filepath.Join(directory, "first.piece"))
}

func TestBackupWithLostPieceDoesNotFinish(t *testing.T) {
	command := openWithoutLock(t, t.TempDir())
	require.NoError(t, command.addPiece(t.Context(), Piece{File: "under-the-mount-point.piece"}))
	_, err := command.finish(t.Context())
	require.ErrorContains(t, err, "has lost piece")
}

// newFilledSource takes the first shard of cluster from a backup, after which it changes that shard's key "\x01".
func newFilledSource(t *testing.T, cluster *fakeCluster) *FilledSource {
	cluster.putValue("\x01", "in the earlier backup")
	directory, _ := createBackup(t, cluster)
	earlier, err := openBackup(t.Context(), directory)
	require.NoError(t, err)
	cluster.putValue("\x01", "current")
	return &FilledSource{Source: cluster, LostRoutes: []*pb.Route{{Shard: &pb.Shard{Id: 2, End: []byte("\x40")}}}, earlier: earlier}
}

func TestResumedBackupReadsShardThatHasReturned(t *testing.T) {
	cluster, directory := newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 200), t.TempDir()
	filled, options := newFilledSource(t, cluster), CreateOptions{Resume: true, PerShard: true}
	cluster.beforeRead = failAfter(1)
	_, err := Create(t.Context(), filled, directory, options, new(Progress))
	require.ErrorIs(t, err, errInterrupted)

	// A transaction of the returned home has since released its intents in the other shards.
	cluster.putValue("\x41", "released")
	cluster.putValue("\x81", "released")
	cluster.beforeRead = func() error { return nil }
	_, err = Create(t.Context(), cluster, directory, options, new(Progress))
	require.NoError(t, err)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	target := newFakeCluster()
	require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
	require.Equal(t, cluster.listContents(), target.listContents())
}

func TestResumedBackupKeepsLastCopyOfNewlyLostShard(t *testing.T) {
	first, second := keys.Range{End: []byte("m")}, keys.Range{Start: []byte("m")}
	served := Piece{Start: second.Start, Index: 7}
	unfinished := &unfinishedBackup{header: progressHeader{LostRanges: keys.RangeSet{first}}, pieces: []Piece{{End: first.End}, served}}
	unfinished.setLostRanges(keys.RangeSet{second})
	require.Equal(t, []Piece{served}, unfinished.pieces)
}

func TestFilledBackupLacksIdempotencyResults(t *testing.T) {
	filled := newFilledSource(t, newFakeCluster("\x40"))
	require.True(t, filled.earlier.Manifest.HasAllIdempotencyResults())
	manifest, err := Create(t.Context(), filled, t.TempDir(), CreateOptions{PerShard: true}, new(Progress))
	require.NoError(t, err)
	require.False(t, manifest.HasAllIdempotencyResults())
}

func TestFilledBackupHasTimeOfItsOldestRange(t *testing.T) {
	filled := newFilledSource(t, newFakeCluster("\x40"))
	filled.earlier.Manifest.StartedAt = time.Now().Add(-time.Hour).UTC()
	manifest, err := Create(t.Context(), filled, t.TempDir(), CreateOptions{PerShard: true}, new(Progress))
	require.NoError(t, err)
	require.Equal(t, filled.GetFillTime(), manifest.StartedAt)
}

func TestBackupDiscardsCaptureOfHalfRestoredKeys(t *testing.T) {
	cluster, directory := newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 200), t.TempDir()
	cluster.beforeRead = func() error { return status.Error(codes.FailedPrecondition, "keys are being restored") }
	_, err := Create(t.Context(), cluster, directory, CreateOptions{}, new(Progress))
	require.ErrorContains(t, err, "are being restored")
	require.Empty(t, cluster.captures)

	cluster.beforeRead = func() error { return nil }
	_, err = Create(t.Context(), cluster, directory, CreateOptions{Resume: true}, new(Progress))
	require.NoError(t, err)
}

// hungNodes pass the probe, and then write nothing.
type hungNodes struct{}

func (hungNodes) ProbeTarget(_ context.Context, _ ids.NodeID, request *pb.ProbeTargetRequest) error {
	return os.WriteFile(filepath.Join(request.Target.Location, request.File), nil, fileMode)
}

func (hungNodes) WritePiece(ctx context.Context, _ ids.NodeID, _ *pb.WritePieceRequest, _ func(*pb.WritePieceResponse) error) error {
	<-ctx.Done()
	return status.FromContextError(ctx.Err()).Err()
}

func TestCommandCopiesShardsOfNodeWhoseMountHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), nodeStallTimeout+time.Minute)
		defer cancel()
		manifest, err := Create(ctx, newFakeCluster("a", "b", "c", "d"), t.TempDir(), CreateOptions{Nodes: hungNodes{}}, new(Progress))
		require.NoError(t, err)
		require.Len(t, manifest.Pieces, 5)
		time.Sleep(2 * cleanupTimeout)
	})
}
