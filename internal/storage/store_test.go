package storage_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const storeDirectory = "/node/store"

// fixture is one store on a simulated node, and the log that it applies.
type fixture struct {
	*storagetest.Node
	t       require.TestingT
	log     storagetest.Log
	store   *storage.Store
	applied ids.Index
}

func formatState(index ids.Index) []byte { return fmt.Append(nil, "state ", index) }

func createFixture(t require.TestingT, seed uint64) *fixture {
	f := &fixture{Node: storagetest.NewNode(seed, sim.NewDisk()), t: t, log: storagetest.Log(seed)}
	var err error
	f.store, err = f.Engine.Create(storeDirectory, storagetest.MakeMark(0), formatState(0), nil)
	require.NoError(t, err)
	return f
}

// open opens directory on disk, and checks that its rows and state agree.
func (f *fixture) open(disk *sim.Disk, directory string) *fixture {
	opened := &fixture{Node: storagetest.NewNode(uint64(f.log), disk), t: f.t, log: f.log}
	var err error
	opened.store, err = opened.Engine.Open(directory)
	require.NoError(f.t, err)
	mark, state, err := opened.store.DurableState()
	require.NoError(f.t, err)
	opened.applied = mark.Index
	require.Equal(f.t, formatState(mark.Index), state)
	opened.requireRows()
	return opened
}

func (f *fixture) apply(entryCount int) {
	for range entryCount {
		f.applied++
		f.log.Apply(f.t, f.store, f.applied, keys.Range{})
	}
}

func (f *fixture) seal()        { f.store.Seal(formatState(f.applied)) }
func (f *fixture) requireRows() { f.log.RequireStore(f.t, f.store, f.applied, keys.Range{}) }

func (f *fixture) flush() {
	f.seal()
	f.WaitForDurable(f.t, f.store, f.applied)
}

func (f *fixture) close() {
	f.WaitForCallback(f.t, f.store.Close)
	f.Scheduler.RunFor(time.Second)
	require.Zero(f.t, f.Engine.Stats().MemoryTableBytes)
	require.Zero(f.t, f.Engine.Stats().TableIndex.ByteCount)
	f.Engine.Close()
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := createFixture(t, rapid.Uint64().Draw(t, "seed"))
		var snapshots []*storage.Snapshot
		closeAll := func() {
			for _, snapshot := range snapshots {
				f.log.RequireRows(t, snapshot, keys.Range{})
				snapshot.Close()
			}
			snapshots = nil
			f.close()
		}
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) { f.apply(rapid.IntRange(1, 10).Draw(t, "entryCount")) },
			"seal":  func(*rapid.T) { f.seal() },
			"run tasks": func(t *rapid.T) {
				f.Scheduler.RunFor(time.Duration(rapid.IntRange(1, 20).Draw(t, "duration")) * 200 * time.Microsecond)
			},
			"read": func(*rapid.T) { f.requireRows() },
			"hold snapshot": func(t *rapid.T) {
				snapshot, err := f.store.Snapshot()
				require.NoError(t, err)
				snapshots = append(snapshots, snapshot)
			},
			"read held snapshot": func(t *rapid.T) {
				if len(snapshots) == 0 {
					t.Skip()
				}
				f.log.RequireRows(t, snapshots[rapid.IntRange(0, len(snapshots)-1).Draw(t, "snapshot")], keys.Range{})
			},
			"lose power": func(t *rapid.T) {
				durable := f.store.DurableIndex()
				disk := f.Disk.CloneAfterPowerLoss(f.Scheduler.Rand())
				closeAll()
				f = f.open(disk, storeDirectory)
				require.GreaterOrEqual(t, f.applied, durable)
			},
		})
		closeAll()
	})
}

func TestPowerLossAtEverySyncKeepsASealedState(t *testing.T) {
	f := createFixture(t, 1)
	defer f.close()
	random := rand.New(rand.NewPCG(1, 1))
	var disks []*sim.Disk
	f.Disk.OnSync = func(string) error {
		for range 4 {
			disks = append(disks, f.Disk.CloneAfterPowerLoss(random))
		}
		return nil
	}
	for range 4 {
		previous := f.applied
		f.apply(10)
		f.flush()
		require.NotEmpty(t, disks)
		for _, disk := range disks {
			recovered := f.open(disk, storeDirectory)
			require.Contains(t, []ids.Index{previous, f.applied}, recovered.applied)
			recovered.close()
		}
		disks = nil
	}
}

func TestFullDiskDelaysFlushAndLosesNothing(t *testing.T) {
	f := createFixture(t, 2)
	defer f.close()
	var durable, sealed []ids.Index
	f.store.SetHooks(storage.Hooks{OnDurable: func(mark storage.Mark) { durable = append(durable, mark.Index) }})
	f.Disk.SetFreeBytes(100)
	for !f.store.IsBacklogged() {
		if f.apply(1); f.store.NeedsSeal() {
			f.seal()
			sealed = append(sealed, f.applied)
		}
	}
	f.Scheduler.RunFor(10 * time.Second)
	require.Empty(t, durable)
	require.GreaterOrEqual(t, f.store.Pressure(), 1.0)
	f.requireRows()

	f.Disk.SetFreeBytes(sim.DiskBytes)
	f.Scheduler.RunFor(10 * time.Second)
	require.Equal(t, sealed, durable)
	require.False(t, f.store.IsBacklogged())
	require.Zero(t, f.store.Pressure())
	require.NoError(t, f.Failure)
	f.requireRows()
}

// pressureObserver records a store's pressure when each flush has written its files.
type pressureObserver struct {
	store     *storage.Store
	pressures []float64
}

func (o *pressureObserver) AfterIngest() {}

func (o *pressureObserver) BeforeIngest(storage.Flush) {
	o.pressures = append(o.pressures, o.store.Pressure())
}

func TestPressureFallsBeforeAFlushEnds(t *testing.T) {
	f := createFixture(t, 2)
	defer f.close()
	observer := &pressureObserver{store: f.store}
	f.store.SetFlushObserver(observer, nil)
	for f.store.Pressure() < 1 {
		if f.apply(1); f.store.NeedsSeal() {
			f.seal()
		}
	}
	pressure := f.store.Pressure()
	f.flush()
	require.Less(t, observer.pressures[0], pressure-0.9)
	require.Zero(t, f.store.Pressure())
}

func TestFailedSyncStopsTheNodeAndKeepsTheStoreReadable(t *testing.T) {
	for _, name := range []string{"ingest-", "MANIFEST", "store"} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, 3)
			defer f.close()
			f.apply(10)
			f.flush()
			f.Disk.OnSync = func(path string) error {
				if strings.HasPrefix(f.Disk.PathBase(path), name) {
					return syscall.EIO
				}
				return nil
			}
			f.apply(10)
			f.seal()
			f.Scheduler.RunFor(time.Second)
			require.ErrorContains(t, f.Failure, syscall.EIO.Error())
			require.Equal(t, ids.Index(10), f.store.DurableIndex())
			f.open(f.Disk.Clone(), storeDirectory).close()
		})
	}
}

func TestCheckpointOpensAtTheDurableState(t *testing.T) {
	f := createFixture(t, 4)
	defer f.close()
	f.apply(10)
	f.flush()
	f.apply(5)
	index, err := f.store.WriteCheckpoint("/node/checkpoint")
	require.NoError(t, err)
	require.Equal(t, ids.Index(10), index)
	checkpoint := f.open(f.Disk.CloneAfterPowerLoss(f.Scheduler.Rand()), "/node/checkpoint")
	defer checkpoint.close()
	require.Equal(t, ids.Index(10), checkpoint.applied)
}

func TestCloseWaitsForSnapshots(t *testing.T) {
	f := createFixture(t, 5)
	defer f.Engine.Close()
	f.apply(10)
	f.flush()
	snapshot, err := f.store.Snapshot()
	require.NoError(t, err)
	closed := false
	f.store.Close(func() { closed = true })
	f.Scheduler.RunFor(time.Second)
	require.False(t, closed)
	_, err = f.store.Snapshot()
	require.ErrorIs(t, err, storage.ErrClosed)
	f.log.RequireRows(t, snapshot, keys.Range{})
	snapshot.Close()
	f.WaitUntil(t, func() bool { return closed })
}

func TestApplyRejectsBadEffectsWhole(t *testing.T) {
	f := createFixture(t, 6)
	defer f.close()
	f.apply(3)
	valid := slices.Clip(f.log.MakeEffects(100, keys.Range{}))
	require.NotEmpty(t, valid)
	reserved := storage.AppendEffect(valid, keys.StateKey(), nil, []byte("x"))
	for _, effects := range [][]byte{append(valid, 5, 5, 'd'), reserved} {
		require.Error(t, f.store.Apply(effects, storagetest.MakeMark(4)))
		f.requireRows()
	}
}

func TestCreateRefusesAnExistingStore(t *testing.T) {
	f := createFixture(t, 7)
	f.apply(10)
	f.flush()
	f.close()
	node := storagetest.NewNode(7, f.Disk)
	defer node.Engine.Close()
	_, err := node.Engine.Create(storeDirectory, storage.Mark{}, nil, nil)
	require.ErrorContains(t, err, "exists")
	f.open(f.Disk, storeDirectory).close()
}

// Whatever file is deleted or damaged, a store reports corruption or serves
// the rows of a sealed state.
func TestDamageIsDetectedAndNeverServed(t *testing.T) {
	f := createFixture(t, 8)
	for range 2 {
		f.apply(10)
		f.flush()
	}
	f.close()
	names, err := f.Disk.List(storeDirectory)
	require.NoError(t, err)
	detectedCount := 0
	for _, name := range append(names, "") {
		path := f.Disk.PathJoin(storeDirectory, name)
		info, err := f.Disk.Stat(path)
		require.NoError(t, err)
		for offset := int64(-1); offset < info.Size() && (offset < 0 || name != ""); offset += 23 {
			disk := f.Disk.Clone()
			if offset < 0 {
				require.NoError(t, disk.RemoveAll(path))
			} else {
				require.NoError(t, disk.CorruptByte(path, offset))
			}
			if err := readWholeStore(t, disk, f.log); err != nil {
				assert.True(t, storage.IsCorruption(err), "%s at offset %d: %v", name, offset, err)
				detectedCount++
			}
		}
	}
	require.Greater(t, detectedCount, 100)
}

func readWholeStore(t *testing.T, disk *sim.Disk, log storagetest.Log) error {
	node := storagetest.NewNode(0, disk)
	defer node.Engine.Close()
	store, err := node.Engine.Open(storeDirectory)
	if err != nil {
		return err
	}
	defer node.WaitForCallback(t, store.Close)
	var reported error
	store.SetHooks(storage.Hooks{OnCorruption: func(err error) { reported = err }})
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	err = snapshot.Scan(keys.Span{End: keys.StateKey()}, func(_, _ []byte) bool { return true })
	for index := 0; err == nil && index < storagetest.PartitionCount; index++ {
		node.Scheduler.RunFor(time.Second) // loads the filters that were requested
		partition := storagetest.FormatPartition(index)
		if _, err = snapshot.Get(keys.AppendRecordKey(nil, partition)); err == nil {
			_, err = snapshot.Get(keys.AppendIdempotencyKey(nil, partition, []byte("order")))
		}
	}
	if err != nil {
		require.True(t, node.Scheduler.RunUntil(func() bool { return reported != nil }, time.Second), "not reported: %v", err)
		return err
	}
	log.RequireRows(t, snapshot, keys.Range{})
	return nil
}

func TestLoadedTablesAreReadWithoutPebble(t *testing.T) {
	node := storagetest.NewNode(10, sim.NewDisk())
	defer node.Engine.Close()
	workload := storagetest.NewWorkload(10, 300<<10, 0)
	store, err := node.Engine.Create(storeDirectory, storage.Mark{}, nil, workload.WriteSeedTables(t, node.Engine, "/"))
	require.NoError(t, err)
	defer node.WaitForCallback(t, store.Close)
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	readAll := func() (pebbleGetCount uint64) {
		before := node.Engine.Stats().PebbleGetCount
		for index := range workload.SeedRowCount {
			value, err := snapshot.Get(workload.DrawNewKey())
			require.NoError(t, err)
			require.Nil(t, value)
			key := storagetest.AppendSeedKey(nil, index)
			value, err = snapshot.Get(key)
			require.NoError(t, err)
			require.Len(t, value, storagetest.RowBytes-len(key))
		}
		return node.Engine.Stats().PebbleGetCount - before
	}
	require.Zero(t, readAll())
}

func TestLargeStoreLoadsItsTablesWithoutReads(t *testing.T) {
	for seedBytes, isLarge := range map[int64]bool{storagetest.RowBytes * 2: false, 300 << 10: true} {
		node := storagetest.NewNode(12, sim.NewDisk())
		workload := storagetest.NewWorkload(12, seedBytes, 0)
		store, err := node.Engine.Create(storeDirectory, storage.Mark{}, nil, workload.WriteSeedTables(t, node.Engine, "/"))
		require.NoError(t, err)
		store.SetHooks(storage.Hooks{})
		node.Scheduler.RunFor(time.Second)
		require.Equal(t, isLarge, node.Engine.Stats().TableIndex.ByteCount > 0)
		node.WaitForCallback(t, store.Close)
		require.Zero(t, node.Engine.Stats().TableIndex.ByteCount)
		node.Engine.Close()
	}
}

func TestLinkCutSharesTheLoadedTables(t *testing.T) {
	f := createFixture(t, 11)
	f.apply(50)
	f.flush()
	f.WaitForCallback(t, func(done func()) { require.NoError(t, f.store.LoadTableIndex(done)) })
	before := f.Engine.Stats()
	require.Positive(t, before.TableIndex.ByteCount)

	parent := f.store
	f.WaitForCallback(t, func(done func()) {
		parent.PostIO(func() {
			var err error
			f.store, err = parent.CutByLink("/node/child", keys.Range{}.Spans())
			require.NoError(t, err)
			done()
		})
	})
	f.WaitForCallback(t, parent.Close)
	f.requireRows()
	require.Equal(t, before.PebbleGetCount, f.Engine.Stats().PebbleGetCount)
	require.Equal(t, before.TableIndex.ByteCount, f.Engine.Stats().TableIndex.ByteCount)
	f.close()
}

func TestSizeQuantilesDivideTheRows(t *testing.T) {
	for _, seedBytes := range []int64{100 << 10, 20 << 20} {
		node := storagetest.NewNode(9, sim.NewDisk())
		workload := storagetest.NewWorkload(9, seedBytes, 0)
		store, err := node.Engine.Create(storeDirectory, storage.Mark{}, nil, workload.WriteSeedTables(t, node.Engine, "/"))
		require.NoError(t, err)
		require.InEpsilon(t, seedBytes, store.DiskBytes(), 0.2)
		quantiles, err := store.ListSizeQuantiles(5)
		require.NoError(t, err)
		formatKey := func(percent int) string {
			return string(keys.UserKey(storagetest.AppendSeedKey(nil, workload.SeedRowCount*percent/100)))
		}
		require.Len(t, quantiles, 4)
		for index, key := range quantiles {
			require.Greater(t, string(key), formatKey(20*index+18))
			require.Less(t, string(key), formatKey(20*index+22))
		}
		node.WaitForCallback(t, store.Close)
		node.Engine.Close()
	}

	f := createFixture(t, 9)
	defer f.close()
	quantiles, err := f.store.ListSizeQuantiles(2)
	require.NoError(t, err)
	require.Empty(t, quantiles)
}

func TestVerificationSkipsTableThatACompactionIsWriting(t *testing.T) {
	f := createFixture(t, 9)
	f.apply(10)
	f.flush()
	names, err := f.Disk.List(storeDirectory)
	require.NoError(t, err)
	const unfinishedName = "000999.sst"
	file, err := f.Disk.Create(f.Disk.PathJoin(storeDirectory, unfinishedName), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Repeat([]byte("a block without a footer"), 10))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	spans := keys.Range{}.Spans()
	require.NoError(t, f.store.VerifyFiles(spans))
	require.NoError(t, f.store.VerifyLink("/node/replaced/"+unfinishedName, spans))

	liveName := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	require.NoError(t, f.Disk.CorruptByte(f.Disk.PathJoin(storeDirectory, liveName), 0))
	require.True(t, storage.IsCorruption(f.store.VerifyFiles(spans)))
	require.True(t, storage.IsCorruption(f.store.VerifyLink("/node/replaced/"+liveName, spans)))
	f.close()
}

// hintFS counts the reads that no hint has announced.
type hintFS struct {
	vfs.FS
	unannouncedCount *int
}

type hintFile struct {
	vfs.File
	unannouncedCount *int
	hints            map[[2]int64]bool
}

func (h hintFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return hintFile{file, h.unannouncedCount, map[[2]int64]bool{}}, nil
}

func (f hintFile) Prefetch(offset, length int64) error {
	f.hints[[2]int64{offset, length}] = true
	return nil
}

func (f hintFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.hints[[2]int64{offset, int64(len(buffer))}] {
		*f.unannouncedCount++
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPrefetchStartsTheReadsOfAColdStore(t *testing.T) {
	files := hintFS{sim.NewDisk(), new(int)}
	scheduler := sim.NewScheduler(1)
	engine := storage.NewEngine(storage.Options{
		FS: files, Runtime: scheduler.NewProcess("node"), Deterministic: true, IsPageCacheCold: func() bool { return true },
	})
	defer engine.Close()
	writer, err := engine.NewTableWriter("/seed")
	require.NoError(t, err)
	var storeKeys [][]byte
	for index := range 100 {
		storeKeys = append(storeKeys, fmt.Appendf(nil, "d%03d", index))
		require.NoError(t, writer.Add(storeKeys[index], make([]byte, 1<<10)))
	}
	require.NoError(t, writer.Close())
	store, err := engine.Create(storeDirectory, storage.Mark{}, nil, []string{"/seed"})
	require.NoError(t, err)
	defer store.CloseUnused()
	require.NoError(t, store.LoadTableIndex(func() {}))
	scheduler.RunFor(time.Second)
	snapshot, err := store.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()

	*files.unannouncedCount = 0
	snapshot.Prefetch(storeKeys)
	for _, key := range storeKeys {
		value, err := snapshot.Get(key)
		require.NoError(t, err)
		require.Len(t, value, 1<<10)
	}
	require.Zero(t, *files.unannouncedCount)
}
