package tablefile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Buffer is an objstorage.Writable that appends a table to Data.
type Buffer struct{ Data []byte }

func (b *Buffer) Write(data []byte) error {
	b.Data = append(b.Data, data...)
	return nil
}

// Finish implements objstorage.Writable.
func (*Buffer) Finish() error { return nil }

// Abort implements objstorage.Writable.
func (*Buffer) Abort() {}

// ReadVerified returns the table at path, which must have byteCount bytes, in buffer if
// that is large enough. It fails if a block that the rows in span need is damaged.
func ReadVerified(fs vfs.FS, path string, byteCount int, span keys.Span, buffer []byte) ([]byte, error) {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close() // it was only read
	data := slices.Grow(buffer[:0], byteCount)[:byteCount]
	if readCount, err := file.ReadAt(data, 0); readCount < byteCount {
		return nil, classifyError(path, fmt.Errorf("read %d of %d bytes: %w", readCount, byteCount, err))
	}
	return data, verifyCopy(data, path, span)
}

// CopySpan is ReadVerified for a new table with only those blocks of the one at path that overlap
// span. Its first and last blocks may also hold other rows. It is nil if no block overlaps.
func (f *Factory) CopySpan(fs vfs.FS, path string, span keys.Span, buffer []byte) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() // it was only read
	// sstable.CopySpan reads many blocks at a time, so it cannot read through a checkedFile.
	err = visitTable(&checkedFile{File: file, path: path}, sstable.ReaderOptions{}, func(reader *sstable.Reader) error {
		_, err := readMetadata(reader)
		return err
	})
	output := &Buffer{Data: buffer[:0]}
	if err == nil {
		err = f.copyBlocks(file, span, output)
	}
	switch {
	case errors.Is(err, sstable.ErrEmptySpan):
		return nil, nil
	case err != nil:
		return nil, classifyError(path, err)
	}
	return output.Data, verifyCopy(output.Data, path, span)
}

func (f *Factory) copyBlocks(file vfs.File, span keys.Span, output *Buffer) error {
	emptyCache := pebble.NewCache(0) // sstable.CopySpan requires one
	defer emptyCache.Unref()
	var options sstable.ReaderOptions
	options.CacheOpts.CacheHandle = emptyCache.NewHandle()
	defer options.CacheOpts.CacheHandle.Close()
	return visitTable(file, options, func(reader *sstable.Reader) error {
		_, err := sstable.CopySpan(context.Background(), reader.BlockReader().Readable(), reader, options,
			output, f.options, sstable.InternalKey{UserKey: span.Start}, sstable.InternalKey{UserKey: span.End})
		return err
	})
}

// memoryTable is a file whose content is data.
type memoryTable struct {
	vfs.File
	data []byte
}

func verifyCopy(data []byte, path string, span keys.Span) error {
	return verifyFile(memoryTable{vfs.NewMemFile(data), data}, path, []keys.Span{span}, func(error) {})
}
