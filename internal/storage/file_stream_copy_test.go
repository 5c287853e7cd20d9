package storage_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

// threadedNode has an engine that compacts.
type threadedNode struct {
	t          *testing.T
	fs         vfs.FS
	engine     *storage.Engine
	storeCount int
}

func newThreadedNode(t *testing.T, options storage.Options) *threadedNode {
	runtime := env.NewSystem()
	t.Cleanup(runtime.Close)
	options.FS, options.Runtime, options.OnFailure = vfs.NewMem(), runtime, func(err error) { t.Error(err) }
	n := &threadedNode{t: t, fs: options.FS, engine: storage.NewEngine(options)}
	t.Cleanup(n.engine.Close)
	return n
}

func (n *threadedNode) addStore(open func(directory string) (*storage.Store, error)) *storage.Store {
	n.storeCount++
	store, err := open(fmt.Sprint("/store-", n.storeCount))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { storagetest.WaitForCallback(store.Close) })
	return store
}

func (n *threadedNode) createStore() *storage.Store {
	return n.addStore(func(directory string) (*storage.Store, error) {
		return n.engine.Create(directory, storagetest.MakeMark(0), nil, nil)
	})
}

func (n *threadedNode) cutStore(parent *storage.Store, r keys.Range) *storage.Store {
	return n.addStore(func(directory string) (child *storage.Store, err error) {
		storagetest.WaitForCallback(func(done func()) {
			parent.PostIO(func() { child, err = parent.CutByLink(directory, r.Spans()); done() })
		})
		return child, err
	})
}

// receiveStore returns the bytes of the copied tables too.
func (n *threadedNode) receiveStore(stream *storage.FileStream) (store *storage.Store, copiedBytes int64) {
	store = n.addStore(func(directory string) (*storage.Store, error) {
		names, err := writeStreamFiles(n.fs, stream, directory)
		require.NoError(n.t, err)
		for _, name := range names {
			require.NoError(n.t, n.engine.VerifyFile(path.Join(directory, name), keys.Range{}.Spans()))
			if info, _ := n.fs.Stat(path.Join(directory, name)); strings.HasSuffix(name, ".sst") {
				copiedBytes += info.Size()
			}
		}
		return n.engine.OpenExport(directory, names)
	})
	return store, copiedBytes
}

func (n *threadedNode) openStream(store *storage.Store) *storage.FileStream {
	stream, err := store.StreamFiles(nil, true)
	require.NoError(n.t, err)
	return stream
}

// Each copy is the source of the next, so it must also survive writes, compactions and cuts.
func TestCopiedTablesMatchModelThroughCutsAndCompactions(t *testing.T) {
	for log := range storagetest.Log(8) {
		t.Run(fmt.Sprint("seed=", log), func(t *testing.T) {
			t.Parallel()
			n := newThreadedNode(t, storage.Options{
				TableBytes: 4 << 10, AlwaysCopiesTables: true, IsDiskContended: func() bool { return log%2 == 0 },
			})
			random, store := rand.New(rand.NewPCG(uint64(log), 0)), n.createStore()
			var applied ids.Index
			var r keys.Range
			applyEntries := func() {
				for range 1 + random.IntN(100) {
					applied++
					storagetest.WaitForAdmission(store)
					if log.Apply(t, store, applied, r); store.NeedsSeal() {
						store.Seal(nil)
					}
				}
			}
			for round := 1; round <= 6; round++ {
				if applyEntries(); round%2 == 0 {
					store.Seal(nil)
					require.Eventually(t, func() bool { return store.DurableIndex() == applied }, time.Minute, time.Millisecond)
					r = keys.Range{Start: storagetest.FormatPartition(2 * round), End: storagetest.FormatPartition(storagetest.PartitionCount - 3*round)}
					store = n.cutStore(store, r)
					store.ResumeCompactions()
				}
				stream := n.openStream(store)
				applyEntries()
				applied = stream.GetIndex()
				store, _ = n.receiveStore(stream)
				log.RequireStore(t, store, applied, r)
				requireNoKeyOutside(t, store, r)
			}
			require.Positive(t, n.engine.Stats().CompactedBytes)
		})
	}
}

func requireNoKeyOutside(t *testing.T, store *storage.Store, r keys.Range) {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	key, err := snapshot.FindKeyOutside(r.Spans())
	require.NoError(t, err)
	require.Nil(t, key)
}

const rowsPerPartition = 200

// makeRows returns the effects that give every row a value that starts with version.
func makeRows(version byte) (effects []byte) {
	for row := range storagetest.PartitionCount * rowsPerPartition {
		start := keys.Range{Start: storagetest.FormatPartition(row / rowsPerPartition)}.RecordSpan().Start
		effects = storage.AppendEffect(effects, fmt.Appendf(start, "#%05d", row), []byte{version}, make([]byte, 256))
	}
	return effects
}

func listRows(t *testing.T, store *storage.Store) (rows []string) {
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.Scan(keys.Range{}.RecordSpan(), func(key, value []byte) bool {
		stored, err := snapshot.Get(key)
		require.NoError(t, err)
		rows = append(rows, string(slices.Concat(key, value, stored)))
		return true
	}))
	return rows
}

func TestChildOfLinkCutSendsOnlyItsOwnBlocks(t *testing.T) {
	n := newThreadedNode(t, storage.Options{})
	parent := n.createStore()
	flushEffects(t, parent, makeRows(1), 1)
	r := keys.Range{Start: storagetest.FormatPartition(10), End: storagetest.FormatPartition(15)}
	child := n.cutStore(parent, r)
	received, copiedBytes := n.receiveStore(n.openStream(child))
	require.InEpsilon(t, parent.FileBytes()/8, copiedBytes, 0.1)
	rows := listRows(t, received)
	require.Len(t, rows, 5*rowsPerPartition)
	require.Equal(t, listRows(t, child), rows)
	require.Zero(t, n.engine.Stats().PebbleGetCount, "the table index must accept a copied span")
}

func TestStoreOfMostlyGarbageIsRewritten(t *testing.T) {
	n := newThreadedNode(t, storage.Options{})
	store := n.createStore()
	defer store.DeferCompactions()()
	for version := range byte(5) {
		flushEffects(t, store, makeRows(version), ids.Index(version+1))
	}
	received, copiedBytes := n.receiveStore(n.openStream(store))
	require.Zero(t, copiedBytes)
	require.Equal(t, listRows(t, store), listRows(t, received))
}

func TestStreamOnBusyCoresSamplesNoGarbage(t *testing.T) {
	n := newThreadedNode(t, storage.Options{})
	n.engine.SetCoresBusy(true)
	store := n.createStore()
	defer store.DeferCompactions()()
	for version := range byte(5) {
		flushEffects(t, store, makeRows(version), ids.Index(version+1))
	}
	received, copiedBytes := n.receiveStore(n.openStream(store))
	require.Positive(t, copiedBytes)
	require.Equal(t, listRows(t, store), listRows(t, received))
}

func TestConcurrentStreamsCopyTablesWithoutHoldingThem(t *testing.T) {
	n := newThreadedNode(t, storage.Options{MemoryBytes: 6 << 20, TableBytes: 4 << 20})
	store := n.createStore()
	flushEffects(t, store, makeRows(1), 1)
	getHeapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	startBytes := getHeapBytes()
	for range 4 {
		stream := n.openStream(store)
		defer stream.Close()
		for isLast, err := false, error(nil); !isLast; {
			_, isLast, err = stream.PrepareFiles(32 << 20)
			require.NoError(t, err)
		}
	}
	require.Less(t, getHeapBytes()-startBytes, store.FileBytes())
	_, copiedBytes := n.receiveStore(n.openStream(store))
	require.Positive(t, copiedBytes)
}

func TestStreamOfABadTableFailsOrHoldsEveryRow(t *testing.T) {
	f := createFixture(t, 1)
	for range 3 {
		f.apply(10)
		f.flush()
	}
	f.close()
	failureCount := 0
	for _, fault := range storagetest.ListFileFaults(t, f.Disk, storeDirectory) {
		if !strings.Contains(fault.Description, ".sst") {
			continue
		}
		source := f.open(f.Disk.Clone(), storeDirectory)
		stream, err := source.store.StreamFiles(formatState(f.applied), true)
		require.NoError(t, err)
		fault.Apply(t, source.Disk)
		if names, err := writeStreamFiles(source.Disk, stream, copyDirectory); err == nil {
			require.NoError(t, f.readCopy(t, source.Disk.Clone(), newExportOpener(names)), fault.Description)
		} else {
			require.True(t, storage.IsCorruption(err), "%s: %v", fault.Description, err)
			failureCount++
		}
		source.close()
	}
	require.GreaterOrEqual(t, failureCount, 9)
}
