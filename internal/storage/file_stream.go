package storage

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/database"
)

const (
	// A stream returns files about streamBatchCount times, and its sender offers
	// each batch with the list of all earlier files. Only rewritten rows are held in memory.
	streamBatchCount    = 64
	minStreamBatchBytes = 4 << 20
	maxStreamBatchBytes = 32 << 20
	// A memory limit divides a store into at most maxLimitedTableCount tables, because the receiver's flushes split at their bounds.
	maxLimitedTableCount = 256

	// Rewriting rows takes several times the CPU of copying tables. It still ends sooner if more than
	// maxCopiedGarbageShare of the tables is garbage, or if they are smaller on average
	// than minCopiedTableBytes, because the receiver syncs each. See journal/file-snapshots.md.
	maxCopiedGarbageShare = 0.5
	minCopiedTableBytes   = 64 << 10
)

// StreamedFile is one file of a FileStream.
type StreamedFile struct {
	Name      string
	ByteCount int
}

// fileContent is a *database.TableContent or a *memoryContent.
type fileContent interface {
	io.ReadCloser
	// Len returns the number of unread bytes.
	Len() int
}

// FileStream turns a store's state at one mark into the files of a directory that
// OpenExport opens. It writes nothing to disk, waits for no flush, and omits the
// blocks of a sibling that shares a table. It copies the store's tables and
// rewrites only its memory tables, or else rewrites every live row.
// Its caller yields the core between two calls. One task at a time may use it, and it must be closed.
type FileStream struct {
	store          *Store
	snapshot       *Snapshot
	record         stateRecord
	estimatedBytes int64
	// isStateInFiles says that record has only the mark, and the files have the state row.
	isStateInFiles bool
	tables         *database.TableCopier // nil if every row is rewritten
	rows           *rowRewriter          // nil before the first step
	batch          []StreamedFile
	batchBytes     int
	// unread holds the contents of the prepared files that have unread bytes, in order.
	unread  []fileContent
	buffers streamBuffers
}

// StreamFiles captures the last applied mark and state. It belongs to the writer. The
// stream has about EstimateLiveBytes, or up to about DiskBytes if mayCopyTables is set.
func (s *Store) StreamFiles(state []byte, mayCopyTables bool) (*FileStream, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	return s.newFileStream(snapshot, stateRecord{snapshot.mark, state}, false, mayCopyTables)
}

// StreamDurableFiles captures the state of the last durable Seal, or of one that is about to be.
func (s *Store) StreamDurableFiles(mayCopyTables bool) (*FileStream, error) {
	snapshot, err := s.SnapshotFiles()
	if err != nil {
		return nil, err
	}
	return s.newFileStream(snapshot, stateRecord{mark: snapshot.mark}, true, mayCopyTables)
}

// SnapshotFiles returns the durable state, even after ReleaseMemory. It is only for scans, and the caller must close it.
func (s *Store) SnapshotFiles() (*Snapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isClosed:
		return nil, ErrClosed
	case s.isPendingLocked():
		return nil, errors.New("the store has not flushed the rows that it inherited")
	}
	s.files.Acquire()
	return &Snapshot{mark: s.durable, files: s.files, spans: s.spans}, nil
}

func (s *Store) newFileStream(snapshot *Snapshot, record stateRecord, isStateInFiles, mayCopyTables bool) (_ *FileStream, err error) {
	f := &FileStream{store: s, snapshot: snapshot, record: record, estimatedBytes: s.DiskBytes(), isStateInFiles: isStateInFiles}
	// A copier keeps the tables that compactions replace, and a short disk needs their space.
	if !mayCopyTables || s.db.Compactions.IsDiskShort() {
		return f, nil
	}
	// A flush may have ended since snapshot. It cannot pass the mark while the writer is here,
	// so the memory tables of snapshot hold every row that differs between the tables and the mark.
	if f.tables, err = s.db.NewTableCopier(isStateInFiles); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *FileStream) releaseTables() {
	if f.tables != nil {
		f.tables.Close()
	}
	f.tables = nil
}

// GetIndex returns a log index that the captured state has reached.
func (f *FileStream) GetIndex() ids.Index { return f.record.mark.Index }

// PrepareFiles does a short part of the work, and returns the files that are ready for
// ReadContent. A table of rewritten rows stays in memory until it is read, and ends at about maxTableBytes,
// or at the store's size divided by maxLimitedTableCount if that is more.
// PrepareFiles blocks on I/O, and must not be called after isLast or an error.
func (f *FileStream) PrepareFiles(maxTableBytes int) (files []StreamedFile, isLast bool, err error) {
	limitBytes := max(int64(maxTableBytes), f.estimatedBytes/maxLimitedTableCount)
	targetBytes := int(min(max(f.estimatedBytes/streamBatchCount, minStreamBatchBytes), maxStreamBatchBytes, limitBytes))
	if f.rows == nil {
		if f.tables != nil && !f.isCopyFaster() {
			f.releaseTables()
		}
		if f.rows, err = newRowRewriter(f.snapshot, f.tables != nil); err != nil {
			return nil, false, err
		}
	}
	var name string
	var content fileContent
	if f.tables != nil && f.tables.GetRemainingCount() > 0 {
		name, content, err = f.tables.CopyNext()
	} else {
		name, content, isLast, err = f.rows.writeStep(targetBytes, &f.buffers)
	}
	if name != "" {
		f.addFile(name, content)
	}
	if err == nil && isLast {
		err = f.addMetadataFiles()
	}
	if err != nil {
		return nil, false, err
	}
	if isLast || f.tables == nil || f.batchBytes >= targetBytes/2 {
		files, f.batch, f.batchBytes = f.batch, nil, 0
	}
	return files, isLast, nil
}

func (f *FileStream) addFile(name string, content fileContent) {
	f.batch, f.batchBytes = append(f.batch, StreamedFile{name, content.Len()}), f.batchBytes+content.Len()
	if content.Len() > 0 {
		f.unread = append(f.unread, content)
	}
}

// ReadContent fills buffer with the next bytes of the files that PrepareFiles has returned, which must
// belong to one file. It blocks on I/O, and fails if a block of the store's rows is damaged.
func (f *FileStream) ReadContent(buffer []byte) error {
	if len(buffer) == 0 {
		return nil
	}
	content := f.unread[0]
	if _, err := io.ReadFull(content, buffer); err != nil || content.Len() > 0 {
		return err
	}
	f.unread = slices.Delete(f.unread, 0, 1)
	return content.Close()
}

func (f *FileStream) isCopyFaster() bool {
	s, fileBytes := f.store, f.store.FileBytes()
	if s.engine.options.AlwaysCopiesTables {
		return true
	}
	if tableCount := int64(f.tables.GetRemainingCount()); tableCount == 0 || fileBytes/tableCount < minCopiedTableBytes {
		return false
	}
	garbageBytes := s.DiskBytes() - s.EstimateLiveBytes()
	if !s.engine.areCoresBusy.Load() { // Each sample yields, so on a saturated core they take seconds.
		garbageBytes = s.measureGarbage(0).sumBytes()
	}
	return float64(garbageBytes) <= maxCopiedGarbageShare*float64(s.DiskBytes())
}

// addMetadataFiles adds the state's table, and a database that lists the copied tables and ingests the others.
func (f *FileStream) addMetadataFiles() error {
	memory := vfs.NewMem()
	err := f.store.engine.shared.WriteEmpty(memory)
	if err == nil && f.tables != nil {
		err = f.tables.AddToManifest(memory)
	}
	if err == nil && (f.tables == nil || !f.isStateInFiles) {
		err = f.writeStateFile(memory)
	}
	if err != nil {
		return err
	}
	names, err := memory.List("")
	for _, name := range slices.Sorted(slices.Values(names)) {
		data, err := diskio.ReadFile(memory, name)
		if err != nil {
			return err
		}
		f.addFile(name, f.buffers.newContent(data))
	}
	return err
}

func (f *FileStream) writeStateFile(fs vfs.FS) error {
	encodeRecord := f.record.encode
	if f.isStateInFiles {
		if err := f.snapshot.files.VisitState(func(value []byte) error {
			encoded := bytes.Clone(value)
			encodeRecord = func() []byte { return encoded }
			return nil
		}); err != nil {
			return err
		}
	}
	return f.store.engine.writeStateFile(fs, unflushedPrefix+"state", encodeRecord)
}

// Close releases the captured state. It must be called once.
func (f *FileStream) Close() {
	if f.rows != nil {
		f.rows.close()
	}
	for _, content := range f.unread {
		_ = content.Close() // it was only read
	}
	f.releaseTables()
	f.snapshot.Close()
}
