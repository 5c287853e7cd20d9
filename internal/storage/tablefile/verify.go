package tablefile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tableindex"
)

// verifyReadBytes of adjacent blocks share a system call, and fit in a core's cache.
const verifyReadBytes = 256 << 10

// Verify checks a table's blocks that a store with the rows in spans can
// read. After a link cut, its other blocks hold only a sibling's rows, and
// damage to them must not cost the store. Pebble checks the files that are not tables.
func Verify(fs vfs.FS, logger *slog.Logger, path string, spans []keys.Span) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	return verifyPath(fs, path, spans, func(damage error) {
		logger.Warn("table is damaged outside its store's range", "path", path, "error", damage.Error())
	})
}

func verifyPath(fs vfs.FS, path string, spans []keys.Span, onDamageOutside func(error)) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() // it was only read
	return classifyError(path, visitTable(&checkedFile{File: file, path: path}, sstable.ReaderOptions{}, func(reader *sstable.Reader) error {
		layout, err := readMetadata(reader)
		if err != nil {
			return err
		}
		checksumErr := classifyError(path, validateRowBlocks(file, layout))
		if checksumErr == nil {
			return nil
		}
		if err = readRows(reader, spans); err == nil && health.IsCorruption(checksumErr) {
			onDamageOutside(checksumErr)
		}
		return err
	}))
}

// borrowedFile stays open when an sstable.Reader closes it.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func visitTable(file vfs.File, options sstable.ReaderOptions, visit func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return err
	}
	defer reader.Close() // it was only read
	return visit(reader)
}

// classifyError leaves an I/O error as it is, because it says nothing about the file's content.
func classifyError(path string, err error) error {
	if _, isIOError := errors.AsType[syscall.Errno](err); isIOError || err == nil {
		return err
	}
	return health.NewTableError(path, err)
}

// readMetadata reads every block that holds no row.
func readMetadata(reader *sstable.Reader) (*sstable.Layout, error) {
	layout, err := reader.Layout() // reads the indexes
	if err != nil {
		return nil, err
	}
	handles := []block.Handle{layout.Properties, layout.RangeDel}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	for _, handle := range slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 }) {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Metadata,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		buffer.Release()
	}
	return layout, nil
}

// validateRowBlocks checks the checksums of the data and value blocks, and decodes none.
func validateRowBlocks(file vfs.File, layout *sstable.Layout) error {
	handles := make([]block.Handle, 0, len(layout.Data)+len(layout.ValueBlock))
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	var buffer []byte
	var bufferOffset uint64
	end := layout.Footer.Offset
	for _, handle := range append(handles, layout.ValueBlock...) {
		size := handle.Length + block.TrailerLen
		if max(handle.Offset, handle.Length, handle.Offset+size) > end {
			return fmt.Errorf("the block of %d bytes at offset %d overlaps the footer at offset %d", size, handle.Offset, end)
		}
		if handle.Offset < bufferOffset || handle.Offset+size > bufferOffset+uint64(len(buffer)) {
			readBytes := int(min(max(size, verifyReadBytes), end-handle.Offset))
			buffer, bufferOffset = slices.Grow(buffer[:0], readBytes)[:readBytes], handle.Offset
			if err := readExactly(file, buffer, int64(bufferOffset)); err != nil {
				return err
			}
		}
		if err := tableindex.ValidateChecksum(buffer[handle.Offset-bufferOffset:][:size]); err != nil {
			return fmt.Errorf("%d bytes at offset %d: %w", size, handle.Offset, err)
		}
	}
	return nil
}

func readExactly(file vfs.File, buffer []byte, offset int64) error {
	if readCount, err := file.ReadAt(buffer, offset); readCount < len(buffer) {
		return fmt.Errorf("read %d of %d bytes at offset %d: %w", readCount, len(buffer), offset, err)
	}
	return nil
}

// readRows reads the rows in spans and the state row.
func readRows(reader *sstable.Reader, spans []keys.Span) error {
	for _, span := range append(slices.Clip(spans), StateSpan) {
		iterator, err := reader.NewIter(sstable.NoTransforms, span.Start, span.End, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		for row := iterator.SeekGE(span.Start, 0); row != nil && err == nil; row = iterator.Next() {
			_, _, err = row.Value(nil) // may read a value block
		}
		if err := errors.Join(err, iterator.Error(), iterator.Close()); err != nil {
			return err
		}
	}
	return nil
}
