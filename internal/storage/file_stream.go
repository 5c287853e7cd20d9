package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

const (
	// streamStepBytes take a core for about 2 ms.
	streamStepBytes = 1 << 20
	// A stream makes about streamFileCount tables. Its sender holds two in memory,
	// and its receiver syncs and opens each.
	streamFileCount    = 64
	minStreamFileBytes = 4 << 20
	maxStreamFileBytes = 32 << 20
)

// StreamedFile is one file of a FileStream.
type StreamedFile struct {
	Name string
	Data []byte
}

// FileStream rewrites a store's rows at one mark, from its memory tables and its
// files, as the files of a directory that OpenExport opens. It writes nothing to
// disk. Unlike a checkpoint, it holds no replaced row, and none of a sibling that
// shares a file. One task at a time may use it, and it must be closed.
type FileStream struct {
	store          *Store
	snapshot       *Snapshot
	record         stateRecord
	estimatedBytes int64
	// isStateInFiles says that record has only the mark, and the files of snapshot have the state row.
	isStateInFiles bool
	// nextKey is the first store key that has not been written.
	nextKey    []byte
	table      *sstable.Writer // nil between tables
	content    *tableBuffer
	tableCount int
	// isSourceCompressed is set with the first table.
	isSourceCompressed bool
}

// StreamFiles captures the last applied mark and state. It belongs to the writer.
func (s *Store) StreamFiles(state []byte) (*FileStream, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	return s.newFileStream(snapshot, stateRecord{snapshot.mark, state}), nil
}

// StreamDurableFiles captures the state of the last durable Seal.
func (s *Store) StreamDurableFiles() (*FileStream, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.isClosed:
		return nil, ErrClosed
	case s.isPendingLocked():
		return nil, errors.New("the store has not flushed the rows that it inherited")
	}
	s.files.Acquire()
	stream := s.newFileStream(&Snapshot{mark: s.durable, files: s.files, spans: s.spans}, stateRecord{mark: s.durable})
	stream.isStateInFiles = true
	return stream, nil
}

func (s *Store) newFileStream(snapshot *Snapshot, record stateRecord) *FileStream {
	return &FileStream{store: s, snapshot: snapshot, record: record, estimatedBytes: s.DiskBytes(), nextKey: tablefile.RowSpan.Start}
}

// GetIndex returns the log index of the captured state.
func (f *FileStream) GetIndex() ids.Index { return f.record.mark.Index }

// WriteStep does a short part of the work, and returns the files that this
// completed. It blocks on I/O, and must not be called after isLast or an error.
func (f *FileStream) WriteStep() (files []StreamedFile, isLast bool, err error) {
	span, stepBytes := keys.Span{Start: f.nextKey, End: tablefile.RowSpan.End}, 0
	var space byte
	var writeErr error
	isLast = true
	err = f.snapshot.Scan(span, func(key, value []byte) bool {
		if stepBytes >= streamStepBytes || stepBytes > 0 && key[0] != space {
			f.nextKey, isLast = bytes.Clone(key), false
			return false
		}
		space, stepBytes = key[0], stepBytes+len(key)+len(value)
		writeErr = f.getTable().Set(key, value)
		return writeErr == nil
	})
	if err = errors.Join(err, writeErr); err != nil {
		return nil, false, err
	}
	// A table that crossed key spaces would overlap the rest of the first.
	if f.table != nil && (isLast || f.nextKey[0] != space || int64(len(f.content.data)) >= f.getTargetFileBytes()) {
		err = f.table.Close()
		files = append(files, StreamedFile{fmt.Sprint(unflushedPrefix, f.tableCount), f.content.data})
		f.table, f.content, f.tableCount = nil, nil, f.tableCount+1
	}
	if isLast && err == nil {
		files, err = f.appendMetadataFiles(files)
	}
	return files, isLast, err
}

func (f *FileStream) getTargetFileBytes() int64 {
	return min(max(f.estimatedBytes/streamFileCount, minStreamFileBytes), maxStreamFileBytes)
}

func (f *FileStream) getTable() *sstable.Writer {
	if f.table == nil {
		f.content = &tableBuffer{data: make([]byte, 0, min(f.estimatedBytes, f.getTargetFileBytes()+2*streamStepBytes))}
		if f.tableCount == 0 {
			f.isSourceCompressed = f.snapshot.files.MayHaveCompressedTables()
		}
		// The receiver plans its disk space by the size of the source's files.
		f.table = sstable.NewWriter(f.content, f.store.engine.shared.Tables.GetWriterOptions(f.isSourceCompressed))
	}
	return f.table
}

// appendMetadataFiles adds the state's table, and an empty database that ingests the tables.
func (f *FileStream) appendMetadataFiles(files []StreamedFile) ([]StreamedFile, error) {
	engine, memory := f.store.engine, vfs.NewMem()
	encodeRecord := f.record.encode
	if f.isStateInFiles {
		if err := f.snapshot.files.VisitState(func(value []byte) error {
			encoded := bytes.Clone(value)
			encodeRecord = func() []byte { return encoded }
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(engine.shared.WriteEmpty(memory), engine.writeStateFile(memory, unflushedPrefix+"state", encodeRecord)); err != nil {
		return nil, err
	}
	names, err := memory.List("")
	for _, name := range slices.Sorted(slices.Values(names)) {
		data, err := diskio.ReadFile(memory, name)
		if err != nil {
			return nil, err
		}
		files = append(files, StreamedFile{name, data})
	}
	return files, err
}

// Close releases the captured state. It must be called once.
func (f *FileStream) Close() {
	if f.table != nil {
		_ = f.table.Close() // it is discarded
	}
	f.snapshot.Close()
}

// tableBuffer implements objstorage.Writable.
type tableBuffer struct{ data []byte }

func (t *tableBuffer) Write(data []byte) error {
	t.data = append(t.data, data...)
	return nil
}

func (*tableBuffer) Finish() error { return nil }
func (*tableBuffer) Abort()        {}
