package tablefile

import (
	"context"
	"errors"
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
)

// Verify checks a table's blocks that a store with the rows in spans can
// read. After a link cut, its other blocks hold only a sibling's rows, and
// damage to them must not cost the store. Pebble checks the files that are not tables.
func Verify(fs vfs.FS, logger *slog.Logger, path string, spans []keys.Span) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	file, err := CheckedFS{FS: fs}.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(classifyError(path, err), readable.Close())
	}
	defer reader.Close() // it was only read
	checksumErr := reader.ValidateBlockChecksums()
	if checksumErr == nil {
		return nil
	}
	if err := readReachableBlocks(reader, spans); err != nil {
		return classifyError(path, err)
	}
	if health.IsCorruption(checksumErr) {
		logger.Warn("table is damaged outside its store's range", "path", path, "error", checksumErr.Error())
	}
	return nil
}

// classifyError leaves an I/O error as it is, because it says nothing about the file's content.
func classifyError(path string, err error) error {
	if _, isIOError := errors.AsType[syscall.Errno](err); isIOError {
		return err
	}
	return health.NewTableError(path, err)
}

// readReachableBlocks reads the indexes, the filters, the rows in spans and the state row.
func readReachableBlocks(reader *sstable.Reader, spans []keys.Span) error {
	layout, err := reader.Layout() // reads the indexes
	if err != nil {
		return err
	}
	handles := []block.Handle{layout.Properties, layout.RangeDel}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	for _, handle := range slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 }) {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Metadata,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		buffer.Release()
	}
	for _, span := range append(slices.Clip(spans), StateSpan) {
		iterator, err := reader.NewIter(sstable.NoTransforms, span.Start, span.End, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		for row := iterator.SeekGE(span.Start, 0); row != nil; {
			row = iterator.Next()
		}
		if err := errors.Join(iterator.Error(), iterator.Close()); err != nil {
			return err
		}
	}
	return nil
}
