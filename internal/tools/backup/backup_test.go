package backup

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/client"
)

// newFilledCluster holds binary keys and values, of which some expire.
func newFilledCluster(t testing.TB, random *rand.Rand, recordCount int) *fakeCluster {
	cluster := newFakeCluster("\x40", "\x80")
	for index := range recordCount {
		record := client.Record{Key: newRandomKey(random), Value: []byte(newRandomKey(random) + "\n\"")}
		if index%3 == 0 {
			record.ExpiresAt = time.UnixMicro(4e15 + random.Int64N(1e9))
		}
		require.NoError(t, cluster.Load(t.Context(), []client.Record{record}))
	}
	return cluster
}

func createBackup(t testing.TB, source Source) (string, *Manifest) {
	directory := filepath.Join(t.TempDir(), "backup")
	manifest, err := Create(t.Context(), source, directory, CreateOptions{}, new(Progress))
	require.NoError(t, err)
	return directory, manifest
}

func TestRestoreMatchesSourceThatSplitsAndBreaksStreams(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		source := newFilledCluster(t, random, 200)
		const deletedKeyVersion = 1 << 40
		source.lastVersions["\x40"] = deletedKeyVersion
		faultCount := 0
		source.beforeRead = func() error {
			if faultCount++; faultCount > 8 {
				return nil
			}
			if source.split(newRandomKey(random)); random.IntN(2) == 0 {
				return status.Error(codes.Aborted, "the replica closed")
			}
			return nil
		}
		var progress Progress
		directory := t.TempDir()
		manifest, err := Create(t.Context(), source, directory, CreateOptions{PerShard: true}, &progress)
		require.NoError(t, err)
		require.Greater(t, len(manifest.Pieces), 3)
		require.EqualValues(t, len(source.records), progress.RecordCount.Load())

		verified, err := Verify(t.Context(), directory, new(Progress))
		require.NoError(t, err)
		// The last shard gets no record, and the others split during the restore.
		target := newFakeCluster("\x10", "\xff\xff\xff")
		splitCount := 0
		target.beforeLoad = func() error {
			if splitCount++; splitCount < 5 {
				target.split(newRandomKey(random))
			}
			return nil
		}
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.Equal(t, source.listContents(), target.listContents())
		for start, lastVersion := range target.lastVersions {
			require.Greater(t, lastVersion, uint64(deletedKeyVersion), "shard at %q", start)
		}

		target.beforeLoad = func() error { panic("a refused restore must write nothing") }
		require.ErrorIs(t, verified.Restore(t.Context(), target, new(Progress)), ErrNotEmpty)
	}
}

func TestVerifyDetectsEveryChangedByteAndTruncation(t *testing.T) {
	directory, manifest := createBackup(t, newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 20))
	path := filepath.Join(directory, manifest.Pieces[2].File)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, original)
	for index := range original {
		changed := bytes.Clone(original)
		changed[index] ^= 1
		for _, damaged := range [][]byte{changed, original[:index]} {
			require.NoError(t, os.WriteFile(path, damaged, fileMode))
			_, err := Verify(t.Context(), directory, new(Progress))
			require.ErrorIs(t, err, ErrCorrupt, "byte %d", index)
		}
	}
	require.NoError(t, os.Remove(path))
	_, err = Verify(t.Context(), directory, new(Progress))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestManifestChecks(t *testing.T) {
	source := newFakeCluster("g", "p")
	directory, manifest := createBackup(t, source)
	data, err := os.ReadFile(filepath.Join(directory, manifestName))
	require.NoError(t, err)

	_, err = decodeManifest(bytes.Replace(data, []byte(`"last_version": 0`), []byte(`"last_version": 1`), 1))
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = decodeManifest([]byte(`{"pieces": "another type", "format_version": 5}`))
	require.ErrorContains(t, err, "backup has format version 5")
	for index := range manifest.Pieces {
		incomplete := Manifest{Pieces: slices.Delete(slices.Clone(manifest.Pieces), index, index+1)}
		require.ErrorContains(t, incomplete.checkTiling(), "do not tile")
	}

	_, err = Create(t.Context(), source, directory, CreateOptions{}, new(Progress))
	require.ErrorIs(t, err, os.ErrExist)
	_, err = Verify(t.Context(), t.TempDir(), new(Progress))
	require.ErrorContains(t, err, "holds no finished backup")
}

func FuzzDecodeManifest(f *testing.F) {
	directory, _ := createBackup(f, newFakeCluster("g"))
	data, err := os.ReadFile(filepath.Join(directory, manifestName))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := decodeManifest(data); err == nil {
			require.Len(t, manifest.Pieces, 2, "only the original passes its checksum")
		}
	})
}

func TestBackupAcceptsRootOfNewVolume(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	_, err := Create(t.Context(), newFakeCluster(), directory, CreateOptions{}, new(Progress))
	require.NoError(t, err)
	_, err = Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
}
