package tablefile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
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
		layout, err := readMetadata(file, reader)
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

// rowLayout locates the blocks that hold a table's rows.
type rowLayout struct {
	// dataSizes describes adjacent blocks from offset zero.
	dataSizes   []uint32
	valueBlocks []block.Handle
}

// readMetadata verifies every block of file that holds no row.
func readMetadata(file vfs.File, reader *sstable.Reader) (layout rowLayout, err error) {
	fileBytes := reader.BlockReader().Readable().Size()
	layout.dataSizes, err = tableindex.VerifyMetadata(file, fileBytes, reader.Attributes.Has(sstable.AttributeTwoLevelIndex))
	if err != nil || !reader.Attributes.Has(sstable.AttributeValueBlocks) {
		return layout, err
	}
	all, err := reader.Layout()
	if err == nil {
		layout.valueBlocks = all.ValueBlock
	}
	return layout, err
}

var verifyBuffers = sync.Pool{New: func() any { return new([verifyReadBytes]byte) }}

// validateRowBlocks checks the checksums of the data and value blocks, and decodes none.
func validateRowBlocks(file vfs.File, layout rowLayout) error {
	for _, handle := range layout.valueBlocks {
		if err := validateAdjacentBlocks(file, int64(handle.Offset), []uint32{uint32(handle.Length + block.TrailerLen)}); err != nil {
			return err
		}
	}
	return validateAdjacentBlocks(file, 0, layout.dataSizes)
}

func validateAdjacentBlocks(file vfs.File, offset int64, sizes []uint32) error {
	pooled := verifyBuffers.Get().(*[verifyReadBytes]byte)
	defer verifyBuffers.Put(pooled)
	for len(sizes) > 0 {
		blockCount, byteCount := 1, int(sizes[0])
		for ; blockCount < len(sizes) && byteCount+int(sizes[blockCount]) <= verifyReadBytes; blockCount++ {
			byteCount += int(sizes[blockCount])
		}
		buffer := slices.Grow(pooled[:0], byteCount)[:byteCount]
		if err := readExactly(file, buffer, offset); err != nil {
			return err
		}
		for _, size := range sizes[:blockCount] {
			if err := tableindex.ValidateChecksum(buffer[:size]); err != nil {
				return fmt.Errorf("%d bytes at offset %d: %w", size, offset, err)
			}
			buffer, offset = buffer[size:], offset+int64(size)
		}
		sizes = sizes[blockCount:]
	}
	return nil
}

func readExactly(file vfs.File, buffer []byte, offset int64) error {
	if readCount, err := file.ReadAt(buffer, offset); readCount < len(buffer) {
		return fmt.Errorf("read %d of %d bytes at offset %d: %w", readCount, len(buffer), offset, err)
	}
	return nil
}

// readRows reads the rows in spans and those of the state.
func readRows(reader *sstable.Reader, spans []keys.Span) error {
	for _, span := range append(slices.Clip(spans), WholeStateSpan) {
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
