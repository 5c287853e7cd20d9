package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
)

// TableWriter writes one table file, such as a seed table for Engine.Create.
type TableWriter struct {
	table *sstable.Writer
	file  *tableFile
}

// NewTableWriter creates or replaces the table file at path.
func (e *Engine) NewTableWriter(path string) (*TableWriter, error) {
	return e.newTableWriter(e.fs, path)
}

func (e *Engine) newTableWriter(fs vfs.FS, path string) (*TableWriter, error) {
	created, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file := &tableFile{file: vfs.NewSyncingFile(newBufferedFile(created), vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})}
	return &TableWriter{table: sstable.NewWriter(file, e.getWriterOptions()), file: file}, nil
}

// Add appends a row, or a deletion if value is empty. Keys must increase.
func (w *TableWriter) Add(storeKey, value []byte) error {
	if len(value) == 0 {
		return w.table.Delete(storeKey)
	}
	return w.table.Set(storeKey, value)
}

// ByteCount returns the bytes written so far, without the unfinished block.
func (w *TableWriter) ByteCount() int64 { return w.file.byteCount }

// Close completes and syncs the file, but not its directory. It must be
// called once, even after an error.
func (w *TableWriter) Close() error { return w.table.Close() }

func (s *Store) writeStateTable(record stateRecord) (path string, err error) {
	path = s.makeTemporaryPath("state")
	return path, s.engine.writeStateFile(s.engine.fs, path, record)
}

func (e *Engine) writeStateFile(fs vfs.FS, path string, record stateRecord) error {
	writer, err := e.newTableWriter(fs, path)
	if err != nil {
		return err
	}
	return errors.Join(writer.Add(keys.StateKey(), record.encode()), writer.Close())
}

// tableFile implements objstorage.Writable.
type tableFile struct {
	file      vfs.File
	byteCount int64
}

func (f *tableFile) Write(data []byte) error {
	f.byteCount += int64(len(data))
	_, err := f.file.Write(data)
	return err
}

func (f *tableFile) Finish() error { return errors.Join(f.file.Sync(), f.file.Close()) }
func (f *tableFile) Abort()        { _ = f.file.Close() } // the caller has an error already
