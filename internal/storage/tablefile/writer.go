// Package tablefile writes and verifies single table files, and holds the settings that shape them.
package tablefile

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// After a table that compression did not shrink, skippedTableCount are written without it.
const skippedTableCount = 32

// Factory starts a node's table files. It is safe for concurrent use.
type Factory struct {
	options         sstable.WriterOptions
	isDiskContended func() bool
	// skipCount tables remain to be written without compression.
	skipCount atomic.Int64
}

// NewFactory returns a factory that compresses while isDiskContended, which may be nil, returns true.
func NewFactory(isDiskContended func() bool) *Factory {
	options := NewPebbleOptions()
	options.EnsureDefaults()
	return &Factory{options: options.MakeWriterOptions(0, tableindex.TableFormat), isDiskContended: isDiskContended}
}

// ChooseCompression spends CPU only where the disk is the limit and rows shrink.
func (f *Factory) ChooseCompression() *sstable.CompressionProfile {
	if f.isDiskContended != nil && f.isDiskContended() && f.skipCount.Load() <= 0 {
		return sstable.SnappyCompression
	}
	return sstable.NoCompression
}

// GetWriterOptions returns the options for the next table.
func (f *Factory) GetWriterOptions(mustCompress bool) sstable.WriterOptions {
	options := f.options
	options.Compression = f.ChooseCompression()
	if mustCompress {
		options.Compression = sstable.SnappyCompression
	}
	return options
}

// Create creates or replaces the table file at path.
func (f *Factory) Create(fs vfs.FS, path string) (*Writer, error) {
	return f.CreateWithOptions(fs, path, f.GetWriterOptions(false))
}

// CreateWithOptions is Create with a result of GetWriterOptions.
func (f *Factory) CreateWithOptions(fs vfs.FS, path string, options sstable.WriterOptions) (*Writer, error) {
	created, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file := vfs.NewSyncingFile(&headroomFile{File: created, fs: fs, path: path}, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	return &Writer{
		table: NewEncoder(file, options), file: file, skipCount: &f.skipCount,
		isCompressed: options.Compression != sstable.NoCompression,
	}, nil
}

// Writer writes one table file.
type Writer struct {
	table                    *Encoder
	file                     vfs.File
	skipCount                *atomic.Int64
	isCompressed, isFinished bool
	valueBytes               int64
}

// Add appends a row, or a deletion if value is empty. Keys must increase.
func (w *Writer) Add(storeKey, value []byte) error {
	w.valueBytes += int64(len(value))
	return w.table.AddRow(storeKey, value)
}

// DeleteRange appends a tombstone that hides the rows of older tables in [start, end), and none of this one. Ranges must increase.
func (w *Writer) DeleteRange(start, end []byte) error { return w.table.DeleteRange(start, end) }

// ByteCount returns the bytes written so far, without the unfinished block.
func (w *Writer) ByteCount() int64 { return w.table.GetByteCount() }

// Close completes and syncs the file, but not its directory. It must be
// called once, even after an error.
func (w *Writer) Close() error {
	return errors.Join(w.Finish(), w.file.Sync(), w.file.Close())
}

// Finish ends the rows. Only its first call has an effect.
func (w *Writer) Finish() error {
	if w.isFinished {
		return nil
	}
	err := w.table.Finish()
	w.isFinished = true
	// A table may also be larger than its values because they are small, whether or not they shrink.
	if !w.isCompressed {
		w.skipCount.Add(-1)
	} else if w.valueBytes < w.ByteCount() && 4*w.valueBytes > 3*w.ByteCount() {
		w.skipCount.Store(skippedTableCount)
	}
	return err
}
