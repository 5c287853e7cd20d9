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
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/rowcache"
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
	// Reads of the tables that do not fit are several times slower.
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
	options       Options
	fs            *haltingFS
	blockCache    *pebble.Cache
	fileCache     *pebble.FileCache
	rowCache      *rowcache.Cache
	memory        *writebuffer.Budget
	compactions   *compaction.Budget
	writerOptions sstable.WriterOptions
	tableLoader   *tableindex.Loader

	smallFlushes, largeFlushes flushLimiter

	pebbleGetCount atomic.Uint64
	flushedBytes   atomic.Uint64
	compactedBytes atomic.Uint64
}

// NewEngine returns an engine with no open store.
func NewEngine(options Options) *Engine {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	options.TableBytes = cmp.Or(options.TableBytes, options.MemoryBytes/tablesPerNode)
	// Pebble and the table index each open their own.
	openFileCount := cmp.Or(options.MaxOpenFileCount, defaultOpenFileCount) / 2
	indexBytes := cmp.Or(options.TableIndexBytes, defaultTableIndexBytes)
	coreCount := runtime.GOMAXPROCS(0)
	if options.Deterministic {
		coreCount = 1
	}
	return &Engine{
		options:       options,
		fs:            &haltingFS{FS: options.FS, onFailure: options.OnFailure},
		blockCache:    pebble.NewCache(cmp.Or(options.BlockCacheBytes, defaultBlockCacheBytes)),
		fileCache:     pebble.NewFileCache(coreCount, max(openFileCount, coreCount)),
		rowCache:      rowcache.New(cmp.Or(options.RowCacheBytes, defaultRowCacheBytes)),
		memory:        &writebuffer.Budget{TableBytes: options.TableBytes, MemoryBytes: options.MemoryBytes},
		compactions:   compaction.NewBudget(options.Runtime, coreCount),
		writerOptions: newWriterOptions(),
		tableLoader:   tableindex.NewLoader(options.FS, options.Runtime, indexBytes, openFileCount),
		smallFlushes:  flushLimiter{runtime: options.Runtime, freeCount: max(coreCount/2, 4)},
		largeFlushes:  flushLimiter{runtime: options.Runtime, freeCount: max(coreCount/4, 1)},
	}
}

// Close releases the caches. All stores must be closed first.
func (e *Engine) Close() {
	e.fileCache.Unref()
	e.blockCache.Unref()
}

// ScheduleCompactions starts those that the time or the disk's free space now
// call for. It does not block, and should be called several times a second.
func (e *Engine) ScheduleCompactions(diskFreeBytes int64) { e.compactions.Update(diskFreeBytes) }

// GetMemoryTableBytes returns the size of all the memory tables that await a flush.
func (e *Engine) GetMemoryTableBytes() int64 { return e.memory.GetUsedBytes() }

// EngineStats holds gauges and cumulative counters for all of a node's stores.
type EngineStats struct {
	MemoryTableBytes       int64
	RowCacheBytes          int64
	RowCacheHitCount       uint64
	RowCacheMissCount      uint64
	BlockCacheBytes        int64
	BlockCacheHitCount     uint64
	BlockCacheMissCount    uint64
	TableIndexBytes        int64
	PebbleGetCount         uint64 // reads that the table index declined
	FlushedBytes           uint64
	CompactedBytes         uint64
	RunningCompactionCount int
}

// Stats returns the current statistics.
func (e *Engine) Stats() EngineStats {
	rows, blocks := e.rowCache.Stats(), e.blockCache.Metrics()
	return EngineStats{
		MemoryTableBytes:       e.memory.GetUsedBytes(),
		RowCacheBytes:          rows.Bytes,
		RowCacheHitCount:       rows.HitCount,
		RowCacheMissCount:      rows.MissCount,
		BlockCacheBytes:        blocks.Size,
		BlockCacheHitCount:     uint64(blocks.Hits),
		BlockCacheMissCount:    uint64(blocks.Misses),
		TableIndexBytes:        e.tableLoader.ByteCount(),
		PebbleGetCount:         e.pebbleGetCount.Load(),
		FlushedBytes:           e.flushedBytes.Load(),
		CompactedBytes:         e.compactedBytes.Load(),
		RunningCompactionCount: e.compactions.GetRunningCount(),
	}
}

// Create makes a durable store in directory, which must not hold one. The
// store starts with the rows of seedTables, which TableWriters have written
// with disjoint key ranges. The files are hard-linked and remain in place.
func (e *Engine) Create(directory string, mark Mark, state []byte, seedTables []string) (*Store, error) {
	return e.openStore(directory, openMode{create: true}, func(s *Store) error {
		statePath, err := s.writeStateTable(stateRecord{mark, state})
		if err != nil {
			return err
		}
		paths := []string{statePath}
		for index, seedPath := range seedTables {
			path := s.makeTemporaryPath(fmt.Sprint("seed-", index))
			if err := e.fs.Link(seedPath, path); err != nil {
				return err
			}
			paths = append(paths, path)
		}
		return s.db.Ingest(context.Background(), paths)
	})
}

// Open opens the store or checkpoint in directory. If its files are missing
// or damaged, the error satisfies IsCorruption.
func (e *Engine) Open(directory string) (*Store, error) {
	return e.openStore(directory, openMode{}, (*Store).removeTemporaryFiles)
}

// OpenStaged is like Open, but starts with compactions paused.
func (e *Engine) OpenStaged(directory string) (*Store, error) {
	return e.openStore(directory, openMode{pauseCompactions: true}, (*Store).removeTemporaryFiles)
}

type openMode struct{ create, pauseCompactions bool }

func (e *Engine) newStore(directory string, mode openMode) *Store {
	s := &Store{
		engine:    e,
		directory: directory,
		queue:     ioQueue{queue: env.NewQueue(e.options.Runtime)},
		buffer:    writebuffer.New[seal](e.memory),
		namespace: e.rowCache.NewNamespace(),
	}
	s.garbage.ctx, s.garbage.cancel = context.WithCancel(context.Background())
	s.compactions = e.compactions.NewScheduler(mode.pauseCompactions, s.completeCompaction)
	return s
}

// openStore opens the database, calls prepare, and then loads the state.
func (e *Engine) openStore(directory string, mode openMode, prepare func(*Store) error) (_ *Store, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open store %s: %w", directory, err)
		}
	}()
	if e.fs.halted.Load() {
		return nil, errHalted // pebble.Open would retry its manifest forever
	}
	if !mode.create {
		// Pebble would create the directory before it reports it as empty.
		if _, err := e.fs.Stat(directory); err != nil {
			return nil, err
		}
	}
	s := e.newStore(directory, mode)
	if s.db, err = pebble.Open(directory, s.newPebbleOptions(mode.create)); err != nil {
		return nil, cmp.Or(e.findDamagedOptionsFile(directory), err)
	}
	if err = prepare(s); err == nil {
		s.durable, err = readStateRecord(s.db)
	}
	if err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	s.referenceCount.Store(1)
	s.mark = s.durable.mark
	s.publishFilesLocked(e.rowCache.NewGeneration())
	s.opened.Store(true)
	s.updateFileStats()
	return s, nil
}

// temporaryPrefix starts the names of table files that await ingestion.
const temporaryPrefix = "ingest-"

func (s *Store) makeTemporaryPath(name string) string {
	return s.engine.fs.PathJoin(s.directory, temporaryPrefix+name)
}

func (s *Store) removeTemporaryFiles() error {
	names, err := s.engine.fs.List(s.directory)
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, s.engine.fs.Remove(s.engine.fs.PathJoin(s.directory, name)))
		}
	}
	return err
}
