package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/rowcache"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
	"github.com/finchline/splitkv/internal/storage/writebuffer"
)

// Options configures an Engine. A zero size selects a default; a node takes
// its sizes from its budget.Budget. Memory is allocated only as it is used.
type Options struct {
	FS      vfs.FS
	Runtime env.Runtime
	Logger  *slog.Logger

	BlockCacheBytes int64
	RowCacheBytes   int64
	// TableIndexBytes bounds the filters and block indexes held in memory.
	// A lookup reads the pages that do not fit from the files.
	TableIndexBytes int64
	// MemoryBytes bounds all the node's memory tables.
	MemoryBytes int64
	// TableBytes is the size at which a memory table needs a Seal. By default it follows from MemoryBytes.
	TableBytes int64
	// MaxOpenFileCount bounds the table files that are open.
	MaxOpenFileCount int
	// IsPageCacheCold, if set, reports whether many reads wait for the disk.
	IsPageCacheCold func() bool
	// IsDiskContended, if set, reports whether new tables should be compressed.
	IsDiskContended func() bool
	// Deterministic turns off Pebble's background work, for a simulation.
	Deterministic bool
	// AlwaysCopiesTables makes a FileStream copy tables even if rewriting their rows would be
	// faster. It is for tests, whose stores are tiny and mostly garbage.
	AlwaysCopiesTables bool
	// OnFailure is called once, after an error that leaves the state of the
	// disk unknown. The node must stop.
	OnFailure func(error)
}

const (
	defaultBlockCacheBytes = 128 << 20 // serves the reads that the table index declines
	defaultRowCacheBytes   = 512 << 20
	defaultTableIndexBytes = 2 << 30 // covers about 200 GB of tables
	defaultMemoryBytes     = 1 << 30
	defaultOpenFileCount   = 1 << 16
	// One store may hold 3.5 tables.
	tablesPerNode = 5
)

// Engine holds the caches and budgets that a node's stores share.
type Engine struct {
	Pins *Pins

	options  Options
	files    *diskio.DeferredSyncFS
	shared   *database.Shared
	rowCache *rowcache.Cache
	memory   *writebuffer.Budget

	smallFlushes, largeFlushes flushLimiter
	cuts                       cutLimiter
	scanYielder, flushYielder  *env.Yielder

	flushedBytes atomic.Uint64
	areCoresBusy atomic.Bool
}

// NewEngine returns an engine with no open store.
func NewEngine(options Options) *Engine {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	options.TableBytes = cmp.Or(options.TableBytes, options.MemoryBytes/tablesPerNode)
	// The table index keeps every file open that requests read. Pebble opens its own, mostly for compactions.
	openFileCount := cmp.Or(options.MaxOpenFileCount, defaultOpenFileCount)
	pebbleFileCount := openFileCount / 8
	indexBytes := cmp.Or(options.TableIndexBytes, defaultTableIndexBytes)
	coreCount := runtime.GOMAXPROCS(0)
	if options.Deterministic {
		coreCount = 1
	}
	memory := &writebuffer.Budget{TableBytes: options.TableBytes, MemoryBytes: options.MemoryBytes}
	files := &diskio.DeferredSyncFS{FS: options.FS}
	return &Engine{
		Pins:    &Pins{runtime: options.Runtime, maxRetainedBytes: options.MemoryBytes / 2, byID: map[uint64]pin{}},
		options: options,
		files:   files,
		shared: &database.Shared{
			FS:               health.NewHaltingFS(files, options.OnFailure),
			Runtime:          options.Runtime,
			Logger:           options.Logger,
			BlockCache:       pebble.NewCache(cmp.Or(options.BlockCacheBytes, defaultBlockCacheBytes)),
			FileCache:        pebble.NewFileCache(coreCount, max(pebbleFileCount, coreCount)),
			Tables:           tablefile.NewFactory(options.IsDiskContended),
			TableLoader:      tableindex.NewLoader(options.FS, options.Runtime, indexBytes, openFileCount-pebbleFileCount),
			CompactionBudget: compaction.NewBudget(options.Runtime, coreCount),
			Deterministic:    options.Deterministic,
		},
		rowCache:     rowcache.New(cmp.Or(options.RowCacheBytes, defaultRowCacheBytes)),
		memory:       memory,
		smallFlushes: flushLimiter{runtime: options.Runtime, getLimit: func() int { return getSmallFlushLimit(coreCount, options.MemoryBytes) }},
		largeFlushes: flushLimiter{runtime: options.Runtime, getLimit: func() int {
			return getLargeFlushLimit(coreCount, memory.IsShort(), options.IsDiskContended != nil && options.IsDiskContended())
		}},
		cuts:        cutLimiter{runtime: options.Runtime},
		scanYielder: options.Runtime.NewYielder(), flushYielder: options.Runtime.NewYielder(),
	}
}

// Close releases the caches. All stores must be closed first.
func (e *Engine) Close() {
	e.shared.FileCache.Unref()
	e.shared.BlockCache.Unref()
}

// SetDamagedLinkHook makes onDamagedLink receive the path of each table
// that a checkpoint or a staging store failed to read, and that a store in service may share.
func (e *Engine) SetDamagedLinkHook(onDamagedLink func(path string)) {
	e.shared.OnDamagedLink.Store(&onDamagedLink)
}

// ScheduleCompactions starts those that the time or the disk's free space now
// call for. It does not block, and should be called several times a second.
func (e *Engine) ScheduleCompactions(diskFreeBytes int64) {
	e.shared.CompactionBudget.Update(diskFreeBytes)
}

// GetMemoryTableBytes returns the size of all the memory tables that await a flush.
func (e *Engine) GetMemoryTableBytes() int64 { return e.memory.GetUsedBytes() }

// IsTableIndexShort reports whether many recent lookups have read filters or block indexes that do not fit in memory.
func (e *Engine) IsTableIndexShort() bool { return e.shared.TableLoader.GetStats().IsShort }

// EngineStats holds gauges and cumulative counters for all of a node's stores.
type EngineStats struct {
	MemoryTableBytes       int64
	RowCacheBytes          int64
	RowCacheHitCount       uint64
	RowCacheMissCount      uint64
	BlockCacheBytes        int64
	BlockCacheHitCount     uint64
	BlockCacheMissCount    uint64
	TableIndex             tableindex.Stats
	PebbleGetCount         uint64 // reads that the table index declined
	FlushedBytes           uint64
	CompactedBytes         uint64
	RunningCompactionCount int
}

// Stats returns the current statistics.
func (e *Engine) Stats() EngineStats {
	rows, blocks := e.rowCache.Stats(), e.shared.BlockCache.Metrics()
	return EngineStats{
		MemoryTableBytes:       e.memory.GetUsedBytes(),
		RowCacheBytes:          rows.Bytes,
		RowCacheHitCount:       rows.HitCount,
		RowCacheMissCount:      rows.MissCount,
		BlockCacheBytes:        blocks.Size,
		BlockCacheHitCount:     uint64(blocks.Hits),
		BlockCacheMissCount:    uint64(blocks.Misses),
		TableIndex:             e.shared.TableLoader.GetStats(),
		PebbleGetCount:         e.shared.PebbleGetCount.Load(),
		FlushedBytes:           e.flushedBytes.Load(),
		CompactedBytes:         e.shared.CompactedBytes.Load(),
		RunningCompactionCount: e.shared.CompactionBudget.GetRunningCount(),
	}
}

// Create makes a durable store in directory, which must not hold one. The
// store starts with the rows of seedTables, which NewTableWriter has written
// with disjoint key ranges. The files are hard-linked and remain in place.
func (e *Engine) Create(directory string, mark Mark, state []byte, seedTables []string) (*Store, error) {
	return e.openStore(directory, database.Mode{Create: true}, func(db *database.DB) error {
		statePath, err := e.writeStateTable(db, stateRecord{mark, state}.encode)
		if err != nil {
			return err
		}
		paths := []string{statePath}
		for index, seedPath := range seedTables {
			path := makeTemporaryPath(db, fmt.Sprint("seed-", index))
			if err := db.FS.Link(seedPath, path); err != nil {
				return err
			}
			paths = append(paths, path)
		}
		return db.Ingest(paths)
	})
}

// NewTableWriter creates or replaces the table file at path.
func (e *Engine) NewTableWriter(path string) (*tablefile.Writer, error) {
	return e.shared.Tables.Create(e.shared.FS, path)
}

// VerifyFile is tablefile.Verify.
func (e *Engine) VerifyFile(path string, spans []keys.Span) error {
	return tablefile.Verify(e.shared.FS, e.options.Logger, path, spans)
}

// ReadMark returns the durable mark of the store in directory. It changes no file.
func (e *Engine) ReadMark(directory string) (Mark, error) {
	encoded, err := e.shared.ReadCheckpointState(directory)
	if err != nil {
		return Mark{}, err
	}
	record, err := decodeStateRecord(encoded)
	return record.mark, err
}

// VerifyDirectory checks every block of the closed store in directory, until isCanceled. It changes no file.
func (e *Engine) VerifyDirectory(directory string, isCanceled func() bool) error {
	return e.shared.VerifyDirectory(directory, isCanceled)
}

// Open opens the store or checkpoint in directory. If its files are missing
// or damaged, the error satisfies IsCorruption.
func (e *Engine) Open(directory string) (*Store, error) {
	return e.openStore(directory, database.Mode{}, removeTemporaryFiles)
}

// OpenStaged is like Open, but starts with compactions paused.
func (e *Engine) OpenStaged(directory string) (*Store, error) {
	return e.openStore(directory, database.Mode{PauseCompactions: true}, removeTemporaryFiles)
}

// openStore opens the database, calls prepare, and then loads the state.
func (e *Engine) openStore(directory string, mode database.Mode, prepare func(*database.DB) error) (_ *Store, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open store %s: %w", directory, err)
		}
	}()
	db, err := e.shared.Open(directory, mode)
	if err != nil {
		return nil, err
	}
	if err := prepare(db); err != nil {
		db.CloseUnused()
		return nil, err
	}
	return e.newStore(db)
}

// newStore takes over db.
func (e *Engine) newStore(db *database.DB) (*Store, error) {
	mark, err := readMark(db)
	if err != nil {
		db.CloseUnused()
		return nil, err
	}
	s := &Store{
		engine: e, db: db, queue: ioQueue{queue: env.NewQueue(e.options.Runtime)},
		mark: mark, durable: mark, buffer: writebuffer.New[seal](e.memory), namespace: e.rowCache.NewNamespace(),
	}
	s.garbage.ctx, s.garbage.cancel = context.WithCancel(context.Background())
	s.publishFilesLocked(e.rowCache.NewGeneration())
	db.Start(s.renewIndex)
	return s, nil
}

// temporaryPrefix starts the names of table files that await ingestion.
const temporaryPrefix = "ingest-"

func makeTemporaryPath(db *database.DB, name string) string {
	return db.FS.PathJoin(db.GetDirectory(), temporaryPrefix+name)
}

func removeTemporaryFiles(db *database.DB) error {
	names, err := db.FS.List(db.GetDirectory())
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, db.FS.Remove(db.FS.PathJoin(db.GetDirectory(), name)))
		}
	}
	return err
}
