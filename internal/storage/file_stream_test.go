package storage_test

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// writeStreamFiles writes the files of stream to directory, and returns their names.
func writeStreamFiles(fs vfs.FS, stream *storage.FileStream, directory string) (names []string, err error) {
	defer stream.Close()
	err = fs.MkdirAll(directory, 0o700)
	for isLast := false; !isLast && err == nil; {
		var files []storage.StreamedFile
		files, isLast, err = stream.PrepareFiles(math.MaxInt)
		for _, file := range files {
			data := make([]byte, file.ByteCount)
			for part := range slices.Chunk(data, 10_000) {
				if err := stream.ReadContent(part); err != nil {
					return nil, err
				}
			}
			err = errors.Join(err, diskio.WriteFile(fs, path.Join(directory, file.Name), data, vfs.WriteCategoryUnspecified))
			names = append(names, file.Name)
		}
	}
	return names, err
}

func writeStream(t *testing.T, node *storagetest.Node, stream *storage.FileStream, directory string) []string {
	names, err := writeStreamFiles(node.Disk, stream, directory)
	require.NoError(t, err)
	return names
}

// openStream writes the files of stream to a directory, and opens that.
func openStream(t *testing.T, node *storagetest.Node, stream *storage.FileStream) (store *storage.Store, fileCount int) {
	directory := fmt.Sprint("/received-", stream.GetIndex())
	names := writeStream(t, node, stream, directory)
	store, err := node.Engine.OpenExport(directory, names)
	require.NoError(t, err)
	return store, len(names)
}

func TestFileStreamHoldsTheStateAtItsStart(t *testing.T) {
	t.Run("rows", func(t *testing.T) { checkStateAtStart(t, false) })
	t.Run("tables", func(t *testing.T) { checkStateAtStart(t, true) })
}

func checkStateAtStart(t *testing.T, mayCopyTables bool) {
	f := createFixture(t, 1)
	defer f.close()
	f.apply(20)
	f.flush()
	f.apply(10)
	applied, err := f.store.StreamFiles(formatState(f.applied), mayCopyTables)
	require.NoError(t, err)
	durable, err := f.store.StreamDurableFiles(mayCopyTables)
	require.NoError(t, err)
	expectedIndexes := []ids.Index{f.applied, f.applied - 10}
	f.apply(10)
	f.flush()
	for position, stream := range []*storage.FileStream{applied, durable} {
		received, _ := openStream(t, f.Node, stream)
		f.log.RequireStore(t, received, expectedIndexes[position], keys.Range{})
		f.WaitForCallback(t, received.Close)
	}
}

func TestFileStreamOfManyStepsLosesNoRow(t *testing.T) {
	node := storagetest.NewNode(1, sim.NewDisk())
	defer node.Engine.Close()
	workload := storagetest.NewWorkload(1, 13<<20, 0)
	store, err := node.Engine.Create(storeDirectory, storage.Mark{}, nil, workload.WriteSeedTables(t, node.Engine, "/"))
	require.NoError(t, err)
	stream, err := store.StreamFiles(nil, false)
	require.NoError(t, err)
	received, fileCount := openStream(t, node, stream)
	require.Greater(t, fileCount, 6)
	snapshot, err := received.Snapshot()
	require.NoError(t, err)
	rowCount := 0
	require.NoError(t, snapshot.Scan(keys.Range{}.RecordSpan(), func(key, _ []byte) bool {
		require.Equal(t, storagetest.AppendSeedKey(nil, rowCount), key)
		rowCount++
		return true
	}))
	require.Equal(t, workload.SeedRowCount, rowCount)
	snapshot.Close()
	node.WaitForCallback(t, received.Close)
	node.WaitForCallback(t, store.Close)
}

func TestFileStreamMatchesItsEstimateAfterContentionEnds(t *testing.T) {
	for _, isCompressed := range []bool{false, true} {
		t.Run(fmt.Sprint("compressed=", isCompressed), func(t *testing.T) {
			runtime := env.NewSystem()
			defer runtime.Close()
			var isContended atomic.Bool
			isContended.Store(isCompressed)
			engine := storage.NewEngine(storage.Options{
				FS: vfs.NewMem(), Runtime: runtime, IsDiskContended: isContended.Load, OnFailure: func(err error) { t.Error(err) },
			})
			defer engine.Close()
			store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
			require.NoError(t, err)
			defer storagetest.WaitForCallback(store.Close)
			var rows []byte
			for row := range 256 {
				rows = storage.AppendEffect(rows, fmt.Appendf(nil, "d%03d", row), make([]byte, 16<<10), nil)
			}
			flushEffects(t, store, rows, 1)
			isContended.Store(false)

			stream, err := store.StreamFiles(nil, false)
			require.NoError(t, err)
			defer stream.Close()
			streamedBytes := 0
			for isLast := false; !isLast; {
				var files []storage.StreamedFile
				files, isLast, err = stream.PrepareFiles(math.MaxInt)
				require.NoError(t, err)
				for _, file := range files {
					streamedBytes += file.ByteCount
				}
			}
			require.InEpsilon(t, store.EstimateLiveBytes(), streamedBytes, 1.0/8)
		})
	}
}

// listRewrittenFiles streams a store of 8 MiB. maxTableBytes is firstLimitBytes for the first file, and then laterLimitBytes.
func listRewrittenFiles(t *testing.T, firstLimitBytes, laterLimitBytes int) (allFiles []storage.StreamedFile) {
	runtime := env.NewSystem()
	defer runtime.Close()
	engine := storage.NewEngine(storage.Options{FS: vfs.NewMem(), Runtime: runtime, OnFailure: func(err error) { t.Error(err) }})
	defer engine.Close()
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.NoError(t, err)
	defer storagetest.WaitForCallback(store.Close)
	const rowCount, valueBytes = 8 << 10, 1 << 10
	var rows []byte
	for row := range rowCount {
		rows = storage.AppendEffect(rows, fmt.Appendf(nil, "d%05d", row), make([]byte, valueBytes), nil)
	}
	flushEffects(t, store, rows, 1)

	stream, err := store.StreamFiles(nil, false)
	require.NoError(t, err)
	defer stream.Close()
	streamedBytes := 0
	for isLast, maxTableBytes := false, firstLimitBytes; !isLast; {
		var files []storage.StreamedFile
		files, isLast, err = stream.PrepareFiles(maxTableBytes)
		require.NoError(t, err)
		for _, file := range files {
			allFiles, streamedBytes, maxTableBytes = append(allFiles, file), streamedBytes+file.ByteCount, laterLimitBytes
		}
	}
	require.Greater(t, streamedBytes, rowCount*valueBytes)
	return allFiles
}

func TestRewrittenTablesFollowTheirLimit(t *testing.T) {
	files := listRewrittenFiles(t, 2<<20, 512<<10)
	require.Less(t, files[0].ByteCount, 2<<20*4/3)
	for _, file := range files[1:] {
		require.Less(t, file.ByteCount, 512<<10*4/3)
	}
}

func TestSmallLimitDoesNotFragmentLargeStore(t *testing.T) {
	require.Less(t, len(listRewrittenFiles(t, 4<<10, 4<<10)), 300)
}
