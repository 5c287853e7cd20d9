package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/database"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/memtable"
	"github.com/finchline/splitkv/internal/storage/rowtable"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// unflushedPrefix starts the names of the table files that hold an Export's memory tables.
const unflushedPrefix = "unflushed-"

// exportFlushDelay keeps the flush of an Export.Seal out of the pause in which other shards are captured.
const exportFlushDelay = time.Second

// ErrExportOvertaken means that a flush has taken the store's files past an Export.
var ErrExportOvertaken = errors.New("a later flush overtook the export")

// Export is the state of a store at one mark. It holds the memory tables, so it can be copied even if they are never flushed.
type Export struct {
	store  *Store
	record stateRecord
	views  []memtable.View // newest first
	spans  []keys.Span
	// Files that are durable at sealedIndex hold the rows of all views but the first activeViewCount.
	sealedIndex     ids.Index
	activeViewCount int

	directory string // set by Reserve
	isLinked  bool
	linkErr   error
	// Only the store's I/O queue uses these.
	onFlushed      func()
	isWaitCanceled bool
}

// Export captures the last applied mark and a copy of state. It belongs to the
// writer. It returns nil if the store is frozen.
func (s *Store) Export(state []byte) *Export {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buffer.IsFrozen() {
		return nil
	}
	export := &Export{
		store: s, record: stateRecord{s.mark, bytes.Clone(state)}, spans: s.spans,
		views: s.buffer.AppendViews(nil), activeViewCount: 1,
	}
	if sealed := s.buffer.ListSealed(); len(sealed) > 0 {
		export.sealedIndex = sealed[len(sealed)-1].Attachment.mark.Index
	}
	return export
}

// PrepareSeal reports whether AwaitFlush gains by a flush at the export's mark, which also
// writes stateBytes. If so, the writer must call Seal. It must apply nothing from Export until then.
func (e *Export) PrepareSeal(stateBytes int) bool {
	e.store.mu.Lock()
	defer e.store.mu.Unlock()
	if !e.store.buffer.AllowsEarlySeal(int64(stateBytes)) {
		return false
	}
	e.sealedIndex, e.activeViewCount = e.record.mark.Index, 0
	return true
}

// Seal is Store.SealWithEncoder with a delayed flush. Other tasks may use the export meanwhile.
// The export's own state is no substitute for encodeState, because it may omit what a restart needs.
func (e *Export) Seal(encodeState func() []byte) {
	s := e.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buffer.IsFrozen() {
		return
	}
	s.buffer.Seal(seal{mark: s.mark, encodeState: encodeState, listSharedState: s.takeSharedStateLocked()})
	s.engine.options.Runtime.After(exportFlushDelay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.startFlushLocked()
	})
}

// Reserve keeps flushes from overtaking the export: one that would do so first makes the
// checkpoint in directory. It does no I/O. Link must follow, and must finish before Write or Save.
func (e *Export) Reserve(directory string) {
	e.store.mu.Lock()
	defer e.store.mu.Unlock()
	e.directory, e.store.reservedExports = directory, append(e.store.reservedExports, e)
}

// Link makes the checkpoint of a reserved export, unless a flush has, and then calls done. Write returns its error.
func (e *Export) Link(done func()) {
	e.store.PostIO(func() {
		e.store.linkExportsBefore(e.record.mark.Index + 1)
		done()
	})
}

// AwaitFlush may follow Link. It waits until the export's sealed tables are flushed, replaces the checkpoint, and calls done.
// Writing those rows a second time would take a saturated disk from the flushes, and so slow writes.
// If a flush fails or the store freezes, the wait ends, and Write adds them to the first checkpoint.
func (e *Export) AwaitFlush(done func()) {
	s := e.store
	s.PostIO(func() {
		s.mu.Lock()
		e.onFlushed, s.waitingExports = done, append(s.waitingExports, e)
		s.startFlushLocked()
		isFrozen := s.buffer.IsFrozen()
		s.mu.Unlock()
		s.resumeExports(isFrozen)
	})
}

// CancelWait ends a running or later AwaitFlush. Any task may call it.
func (e *Export) CancelWait() {
	e.store.PostIO(func() {
		e.isWaitCanceled = true
		e.store.resumeExports(false)
	})
}

// resumeExports ends each AwaitFlush whose tables are durable, or all if isFlushAbandoned. It must run on the I/O queue.
func (s *Store) resumeExports(isFlushAbandoned bool) {
	s.mu.Lock()
	index := s.durable.Index
	due := removeExports(&s.waitingExports, func(e *Export) bool {
		return isFlushAbandoned || e.isWaitCanceled || e.linkErr != nil || e.sealedIndex <= index
	})
	s.mu.Unlock()
	for _, e := range due {
		if e.linkErr == nil && len(e.views) > e.activeViewCount && e.sealedIndex <= index && index <= e.record.mark.Index {
			e.linkErr = e.replaceCheckpoint()
		}
		e.onFlushed()
	}
}

// replaceCheckpoint keeps the first checkpoint if the store cannot make another, as when it has closed.
func (e *Export) replaceCheckpoint() error {
	fs, newDirectory := e.store.engine.shared.FS, e.directory+".new"
	if e.writeCheckpoint(newDirectory) != nil {
		return fs.RemoveAll(newDirectory)
	}
	if err := fs.RemoveAll(e.directory); err != nil {
		return err
	}
	return errors.Join(fs.Rename(newDirectory, e.directory), diskio.SyncDirectory(fs, fs.PathDir(e.directory)))
}

func (s *Store) abandonExportFlushesLocked() {
	if len(s.waitingExports) > 0 {
		s.PostIO(func() { s.resumeExports(true) })
	}
}

// removeExports removes and returns the elements of exports for which isDue is true.
func removeExports(exports *[]*Export, isDue func(*Export) bool) (due []*Export) {
	for _, e := range *exports {
		if isDue(e) {
			due = append(due, e)
		}
	}
	*exports = slices.DeleteFunc(*exports, isDue)
	return due
}

// linkExportsBefore makes the checkpoints of the reserved exports whose marks precede index. It must run on the I/O queue.
func (s *Store) linkExportsBefore(index ids.Index) {
	s.mu.Lock()
	due := removeExports(&s.reservedExports, func(e *Export) bool { return e.record.mark.Index < index })
	s.mu.Unlock()
	for _, e := range due {
		fs := s.engine.shared.FS
		if e.isLinked, e.linkErr = true, diskio.CreateDirectory(fs, fs.PathDir(e.directory)); e.linkErr == nil {
			e.linkErr = e.writeCheckpoint(e.directory)
		}
	}
}

func (e *Export) writeCheckpoint(directory string) error {
	index, err := e.store.WriteCheckpoint(directory)
	if err == nil && index > e.record.mark.Index {
		return errors.Join(ErrExportOvertaken, e.store.engine.shared.FS.RemoveAll(directory))
	}
	if err == nil && index >= e.sealedIndex {
		e.views = slices.Delete(e.views, e.activeViewCount, len(e.views))
	}
	return err
}

// Write makes a checkpoint in directory, unless Link has, adds the memory tables as table files,
// and returns the names of all files, for OpenExport.
// Write blocks on I/O, and may run beside a flush: the memory tables cover
// every row that differs between the checkpoint and the mark.
func (e *Export) Write(directory string) (names []string, err error) {
	s, fs := e.store, e.store.engine.shared.FS
	if err = e.linkErr; !e.isLinked {
		err = e.writeCheckpoint(directory)
	}
	if err != nil {
		return nil, err
	}
	if names, err = fs.List(directory); err != nil {
		return nil, err
	}
	var writer *tablefile.Writer
	closeFile := func() (err error) {
		if writer != nil {
			err, writer = writer.Close(), nil
		}
		return err
	}
	_, err = new(rowtable.Writer).WriteTables(rowtable.Flush{
		Views: e.views, Spans: clipSpans(e.spans, tablefile.RowSpan), OnProgress: func(float64) error { return nil },
		CreateFile: func(index int) (path string, _ rowtable.File, err error) {
			names = append(names, unflushedPrefix+strconv.Itoa(index))
			if path, err = fs.PathJoin(directory, names[len(names)-1]), closeFile(); err == nil {
				writer, err = s.engine.NewTableWriter(path)
			}
			return path, writer, err
		},
	})
	if err := errors.Join(err, closeFile()); err != nil {
		return nil, err
	}
	const stateName = unflushedPrefix + "state"
	return append(names, stateName), s.engine.writeStateFile(fs, fs.PathJoin(directory, stateName), e.record.encode)
}

// OpenExport is like Open, for the files of an Export or a FileStream. names must
// come from their writer: a listing of directory would omit a lost file.
func (e *Engine) OpenExport(directory string, names []string) (*Store, error) {
	return e.openStore(directory, database.Mode{}, func(db *database.DB) error {
		if e.areCoresBusy.Load() { // The replica has yet to catch up.
			e.runAfterBusyCores(compactionDelay, maxReliefDuration, db.Compactions.DeferRoutine())
		}
		return ingestExport(db, names)
	})
}

// ingestExport fails unless every table among names becomes part of db.
func ingestExport(db *database.DB, names []string) error {
	// Pebble takes a damaged MANIFEST record for the end of the file, and opens without
	// the later tables. The export's state row would then hide that the rows are older.
	switch name, err := db.FindUnlistedTable(names); {
	case err != nil:
		return err
	case name != "":
		return fmt.Errorf("%w: the MANIFEST does not list table %s", health.ErrCorruption, name)
	}
	var paths []string
	for _, name := range names {
		if strings.HasPrefix(name, unflushedPrefix) {
			paths = append(paths, db.FS.PathJoin(db.GetDirectory(), name))
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return db.Ingest(paths)
}
