// Package database owns the table files of one store: a Pebble database that only
// ingests finished files, with its compactions, its table index and its health.
package database

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// Shared is what the databases of one node have in common.
type Shared struct {
	FS               *health.HaltingFS
	Runtime          env.Runtime
	Logger           *slog.Logger
	BlockCache       *pebble.Cache
	FileCache        *pebble.FileCache
	Tables           *tablefile.Factory
	TableLoader      *tableindex.Loader
	CompactionBudget *compaction.Budget
	// Deterministic turns off Pebble's background work, for a simulation.
	Deterministic bool
	// OnDamagedLink, if set, receives the path of a table that a database which is not in service failed to read.
	OnDamagedLink atomic.Pointer[func(path string)]

	// PebbleGetCount counts the reads that a table index declined.
	PebbleGetCount, CompactedBytes atomic.Uint64

	largeStateMutex sync.Mutex

	// emptyOnce sets the files that WriteEmpty copies.
	emptyOnce  sync.Once
	emptyFiles vfs.FS
	emptyErr   error
}

// Mode says how to open a DB.
type Mode struct {
	Create, PauseCompactions bool
	// SkipParentSync leaves the sync of the directory's parent to the caller.
	SkipParentSync bool
}

// DB is safe for concurrent use. After Close, it stays open for each View and each running Use.
type DB struct {
	*Shared
	Compactions *compaction.Scheduler
	Health      health.Monitor

	directory string
	pebble    *pebble.DB
	// referenceCount counts the owner, each View and each running Use.
	referenceCount atomic.Int64
	onCompaction   atomic.Pointer[func()] // nil until Start
	// readError is the latest error in reading a table that no diagnosis has seen.
	readError    atomic.Pointer[error]
	isDiagnosing atomic.Bool
	stats        fileStats
	stateBytes   atomic.Int64 // see SetStateBytes
	lastIndex    sharedIndex
	// droppedTableCount counts the inputs of the compactions of deleteOnlyReason that have begun.
	droppedTableCount atomic.Int64
	// levelZeroHiddenBytes is the size of the spans that each table of level 0 deletes. Only CompactDeletedSpans uses it.
	levelZeroHiddenBytes map[pebble.TableNum]int64

	mu          sync.Mutex
	ingestCount uint64 // ingestions begun
	onClosed    func() // set by Close
}

func (s *Shared) newDB(directory string, mode Mode) *DB {
	d := &DB{Shared: s, directory: directory}
	d.referenceCount.Store(1)
	d.Compactions = s.CompactionBudget.NewScheduler(mode.PauseCompactions, func() {
		if onCompaction := d.onCompaction.Load(); onCompaction != nil {
			d.UpdateStats()
			(*onCompaction)()
		}
	})
	return d
}

// Open opens or creates the database in directory.
func (s *Shared) Open(directory string, mode Mode) (_ *DB, err error) {
	if s.FS.IsHalted() {
		return nil, health.ErrHalted // pebble.Open would retry its manifest forever
	}
	if !mode.Create {
		// Pebble would create the directory before it reports it as empty.
		if _, err := s.FS.Stat(directory); err != nil {
			return nil, err
		}
	}
	d := s.newDB(directory, mode)
	options := d.newPebbleOptions(mode.Create)
	files := &openingFS{FS: options.FS}
	if options.FS = files; mode.SkipParentSync {
		files.unsyncedDirectory = s.FS.PathDir(directory)
	}
	var hasManifestWriter atomic.Bool
	options.EventListener.ManifestCreated = func(pebble.ManifestCreateInfo) { hasManifestWriter.Store(true) }
	if d.pebble, err = pebble.Open(directory, options); err != nil {
		return nil, cmp.Or(files.finishOpen(), s.classifyOpenError(directory, err))
	}
	// Pebble starts a MANIFEST only if it finds the empty WAL of the last Open, which
	// a crash or an error may have interrupted. Until it has, its checkpoints get an empty one.
	if !hasManifestWriter.Load() {
		err = d.pebble.Flush()
	}
	if err = cmp.Or(files.finishOpen(), err); err != nil {
		d.CloseUnused()
		return nil, err
	}
	return d, nil
}

// Inspect passes read the database that the files in directory describe. It changes
// no file, and another DB may have them open. read must create no View.
func (s *Shared) Inspect(directory string, read func(*DB) error) (err error) {
	d := s.newDB(directory, Mode{PauseCompactions: true})
	options := d.newPebbleOptions(false)
	options.FS, options.ReadOnly = unlockedFS{tablefile.CheckedFS{FS: s.FS}}, true
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // the read returns it too
	if d.pebble, err = pebble.Open(directory, options); err != nil {
		return fmt.Errorf("open %s: %w", directory, s.classifyOpenError(directory, err))
	}
	defer d.CloseUnused()
	return read(d)
}

// unlockedFS takes no lock, and so creates no LOCK file.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Start makes d keep its statistics, and call onCompaction after each compaction.
func (d *DB) Start(onCompaction func()) {
	d.onCompaction.Store(&onCompaction)
	d.UpdateStats()
}

// GetDirectory returns the directory that holds the files.
func (d *DB) GetDirectory() string { return d.directory }

// Ingest moves table files into d, all or none. The caller must keep d open.
func (d *DB) Ingest(paths []string) error {
	d.mu.Lock()
	d.ingestCount++
	d.mu.Unlock()
	return d.pebble.Ingest(context.Background(), paths)
}

// Use runs task and keeps d open meanwhile. After Close, it returns health.ErrClosed.
func (d *DB) Use(task func() error) error {
	d.mu.Lock()
	if d.onClosed != nil {
		d.mu.Unlock()
		return health.ErrClosed
	}
	d.referenceCount.Add(1)
	d.mu.Unlock()
	defer d.release()
	return task()
}

// Close calls done once the files are closed. It does not block, and must be called once.
func (d *DB) Close(done func()) {
	d.mu.Lock()
	d.onClosed = done
	d.mu.Unlock()
	d.release()
}

// CloseUnused is a blocking Close for a DB without a View or a running Use.
func (d *DB) CloseUnused() {
	d.mu.Lock()
	d.onClosed = func() {}
	d.mu.Unlock()
	d.closeFiles()
}

func (d *DB) release() {
	if d.referenceCount.Add(-1) == 0 {
		d.Runtime.Go(d.closeFiles)
	}
}

func (d *DB) closeFiles() {
	defer d.onClosed()
	defer d.lastIndex.replace(nil)
	if err := d.pebble.Close(); err != nil {
		d.Logger.Warn("closing a store failed", "directory", d.directory, "error", err)
	}
}
