package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/tableindex"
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

// Copy is a table that consists of adjacent data blocks of a file, followed by metadata. Only the metadata
// is in memory. The blocks are read, and verified in the reader's own buffer, as the copy is read.
type Copy struct {
	fs   vfs.FS
	path string
	span keys.Span
	file vfs.File // open from the first Read until Close

	// The bytes from offset up to end of the file, and then metadata, are unread.
	offset, end int64
	metadata    []byte
	// blockSizes describes the unverified blocks. partialBlock is the part of the first that has been read.
	blockSizes   []uint32
	partialBlock []byte
}

// A table's metadata is usually within its last 1/usualMetadataDivisor.
const usualMetadataDivisor = 40

// PrefetchMetadata starts the reads that PrepareCopy needs. It is a hint, so it leaves any error to PrepareCopy.
func PrefetchMetadata(fs vfs.FS, path string) {
	file, err := fs.Open(path)
	if err != nil {
		return
	}
	defer file.Close() // it was only read
	if info, err := file.Stat(); err == nil {
		byteCount := info.Size() / usualMetadataDivisor
		_ = file.Prefetch(info.Size()-byteCount, byteCount)
	}
}

// PrepareCopy verifies the metadata of the table at path, whose rows in span are needed.
// With isPartial, the copy has only the blocks that overlap span, and is nil if none does.
// Its first and last blocks may also hold other rows.
func (f *Factory) PrepareCopy(fs vfs.FS, path string, span keys.Span, isPartial bool) (*Copy, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() // it was only read
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	c := &Copy{fs: fs, path: path, span: span}
	switch err := f.planCopy(c, &suffixCache{File: file, start: info.Size()}, isPartial); {
	case errors.Is(err, sstable.ErrEmptySpan):
		return nil, nil
	case err != nil:
		return nil, classifyError(path, err)
	}
	return c, nil
}

func (f *Factory) planCopy(c *Copy, source *suffixCache, isPartial bool) error {
	if err := source.extendTo(source.start - source.start/usualMetadataDivisor); err != nil {
		return err
	}
	var layout rowLayout
	if err := visitTable(&checkedFile{File: source, path: c.path}, sstable.ReaderOptions{}, func(reader *sstable.Reader) (err error) {
		layout, err = readMetadata(source, reader)
		return err
	}); err != nil {
		return err
	}
	for _, size := range layout.dataSizes {
		c.end += int64(size)
	}
	if err := source.extendTo(c.end); err != nil {
		return err
	}
	if err := c.checkDamage(validateRowBlocks(source, rowLayout{valueBlocks: layout.valueBlocks})); err != nil {
		return err
	}
	if c.metadata = source.getSuffix(c.end); isPartial {
		if err := f.narrowCopy(c, source); err != nil {
			return err
		}
	}
	c.blockSizes = layout.dataSizes
	for offset := int64(0); offset < c.offset; c.blockSizes = c.blockSizes[1:] {
		offset += int64(c.blockSizes[0])
	}
	return nil
}

// narrowCopy lets sstable.CopySpan select the blocks and write their index, without reading them.
func (f *Factory) narrowCopy(c *Copy, source *suffixCache) error {
	emptyCache := pebble.NewCache(0) // sstable.CopySpan requires one
	defer emptyCache.Unref()
	var options sstable.ReaderOptions
	options.CacheOpts.CacheHandle = emptyCache.NewHandle()
	defer options.CacheOpts.CacheHandle.Close()
	input := &blockSkipper{File: source, dataEnd: c.end}
	output := &metadataBuffer{input: input}
	err := visitTable(input, options, func(reader *sstable.Reader) error {
		_, err := sstable.CopySpan(context.Background(), reader.BlockReader().Readable(), reader, options,
			output, f.options, sstable.InternalKey{UserKey: c.span.Start}, sstable.InternalKey{UserKey: c.span.End})
		return err
	})
	c.offset, c.end, c.metadata = input.skippedEnd-input.skippedBytes, input.skippedEnd, output.Data
	return err
}

// Len returns the number of unread bytes.
func (c *Copy) Len() int { return int(c.end-c.offset) + len(c.metadata) }

// Read implements io.Reader. It fails if a block that the rows in the span need is damaged.
func (c *Copy) Read(buffer []byte) (int, error) {
	if c.Len() == 0 {
		return 0, io.EOF
	}
	blocks := buffer[:min(int64(len(buffer)), c.end-c.offset)]
	if err := c.readBlocks(blocks); err != nil {
		return 0, err
	}
	metadataBytes := copy(buffer[len(blocks):], c.metadata)
	c.metadata = c.metadata[metadataBytes:]
	return len(blocks) + metadataBytes, nil
}

func (c *Copy) readBlocks(buffer []byte) (err error) {
	if len(buffer) == 0 {
		return nil
	}
	if c.file == nil {
		if c.file, err = c.fs.Open(c.path, vfs.SequentialReadsOption); err != nil {
			return err
		}
	}
	if err = readExactly(c.file, buffer, c.offset); err == nil {
		err = c.checkDamage(c.validateBlocks(buffer))
	}
	c.offset += int64(len(buffer))
	return classifyError(c.path, err)
}

// validateBlocks checks the blocks that end in data.
func (c *Copy) validateBlocks(data []byte) (err error) {
	for len(data) > 0 {
		missingBytes := int(c.blockSizes[0]) - len(c.partialBlock)
		if missingBytes > len(data) {
			c.partialBlock = append(c.partialBlock, data...)
			break
		}
		next := data[:missingBytes]
		if len(c.partialBlock) > 0 {
			next = append(c.partialBlock, next...)
			c.partialBlock = next[:0]
		}
		if blockErr := tableindex.ValidateChecksum(next); blockErr != nil {
			err = fmt.Errorf("a block of %d bytes that ends after offset %d: %w", len(next), c.offset, blockErr)
		}
		data, c.blockSizes = data[missingBytes:], c.blockSizes[1:]
	}
	return err
}

// checkDamage ignores checksumErr if the damaged block holds only a sibling's rows.
// The receiver verifies its own file in the same way, so it also detects a transient error.
func (c *Copy) checkDamage(checksumErr error) error {
	if checksumErr == nil {
		return nil
	}
	return verifyPath(c.fs, c.path, []keys.Span{c.span}, func(error) {})
}

// Close implements io.Closer.
func (c *Copy) Close() error {
	if c.file == nil {
		return nil
	}
	return c.file.Close()
}

// suffixCache keeps a file's content from the lowest offset that was read, so the metadata that was verified is what is copied.
type suffixCache struct {
	vfs.File
	start int64
	data  []byte
}

func (s *suffixCache) extendTo(offset int64) error {
	const minReadBytes = 16 << 10 // the footer, the properties and the top index
	if offset >= s.start {
		return nil
	}
	offset = max(min(offset, s.start-minReadBytes), 0)
	prefix := slices.Grow([]byte(nil), int(s.start-offset)+len(s.data))[:s.start-offset]
	if err := readExactly(s.File, prefix, offset); err != nil {
		return err
	}
	s.start, s.data = offset, append(prefix, s.data...)
	return nil
}

func (s *suffixCache) getSuffix(offset int64) []byte {
	return s.data[min(uint64(offset-s.start), uint64(len(s.data))):]
}

func (s *suffixCache) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if err := s.extendTo(offset); err != nil {
		return 0, err
	}
	if count = copy(buffer, s.getSuffix(offset)); count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// blockSkipper records the reads below dataEnd, which must be adjacent, instead of executing them.
type blockSkipper struct {
	vfs.File
	dataEnd, skippedEnd, skippedBytes int64
}

func (s *blockSkipper) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount := min(max(s.dataEnd-offset, 0), int64(len(buffer)))
	if byteCount > 0 {
		if s.skippedBytes > 0 && offset != s.skippedEnd {
			return 0, fmt.Errorf("the copied blocks continue at offset %d; expected offset %d", offset, s.skippedEnd)
		}
		s.skippedEnd, s.skippedBytes = offset+byteCount, s.skippedBytes+byteCount
	}
	count, err := s.File.ReadAt(buffer[byteCount:], max(offset, s.dataEnd))
	return int(byteCount) + count, err
}

// metadataBuffer drops the data blocks with which a table starts, and whose content input has not supplied.
type metadataBuffer struct {
	Buffer
	input        *blockSkipper
	droppedBytes int64
}

func (b *metadataBuffer) Write(data []byte) error {
	byteCount := min(b.input.skippedBytes-b.droppedBytes, int64(len(data)))
	b.droppedBytes += byteCount
	return b.Buffer.Write(data[byteCount:])
}
