package backup

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// hookedCluster calls hook before each capture and scan.
type hookedCluster struct {
	*fakeCluster
	hook func()
}

func (c hookedCluster) CaptureCluster(ctx context.Context) (*pb.CaptureClusterResponse, error) {
	c.hook()
	return c.fakeCluster.CaptureCluster(ctx)
}

func (c hookedCluster) ScanSnapshotPage(ctx context.Context, start, end, _ string, limit int) (client.Page, error) {
	c.hook()
	return c.ScanPage(ctx, start, end, limit)
}

func TestSecondBackupIntoOneDirectoryIsRefused(t *testing.T) {
	source, directory := newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 20), t.TempDir()
	_, err := Create(t.Context(), hookedCluster{source, func() {
		for _, resume := range []bool{false, true} {
			_, err := Create(t.Context(), source, directory, CreateOptions{Resume: resume}, new(Progress))
			require.ErrorIs(t, err, ErrInUse)
		}
	}}, directory, CreateOptions{}, new(Progress))
	require.NoError(t, err)
	_, err = Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
}

func TestSecondExportIntoOneFileIsRefused(t *testing.T) {
	source, path := newFakeCluster(), filepath.Join(t.TempDir(), "export")
	require.NoError(t, ExportFile(t.Context(), hookedCluster{source, func() {
		assert.ErrorIs(t, ExportFile(t.Context(), source, keys.Range{}, path, true, new(Progress)), ErrInUse)
	}}, keys.Range{}, path, false, new(Progress)))
}

func TestBackupResumesAfterKillDuringItsFirstWrite(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"splitkv-backup.lock", progressFileName + ".tmp"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, fileMode))
	}
	_, err := Create(t.Context(), newFakeCluster(), directory, CreateOptions{Resume: true}, new(Progress))
	require.NoError(t, err)
}

func TestLockWaitsForExitingProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	first, err := openLockedFile(path, 0)
	require.NoError(t, err)
	defer func(original func(context.Context, time.Time) error) { waitUntil = original }(waitUntil)
	waitUntil = func(context.Context, time.Time) error { return first.Close() }
	second, err := openLockedFile(path, 0)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
