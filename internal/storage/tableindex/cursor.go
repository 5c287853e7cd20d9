package tableindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// maxReadAheadBytes bounds what a cursor reads beyond the block that it needs.
const maxReadAheadBytes = 256 << 10

// blockReader reads a table's blocks into one reused buffer.
type blockReader struct {
	file         io.ReaderAt
	buffer       []byte
	bufferOffset uint64 // in the file
	decompressed []byte
	joined       []byte // the entries of a page with several extents
}

func readFull(file io.ReaderAt, buffer []byte, offset uint64) error {
	if count, err := file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return err
	}
	return nil
}

func (r *blockReader) fillBuffer(offset, byteCount uint64) error {
	r.buffer, r.bufferOffset = slices.Grow(r.buffer[:0], int(byteCount))[:byteCount], offset
	return readFull(r.file, r.buffer, offset)
}

// readBlock also buffers the next readAheadBytes, unless it has the block already.
func (r *blockReader) readBlock(handle block.Handle, readAheadBytes uint64) ([]byte, error) {
	size := handle.Length + block.TrailerLen
	if handle.Offset < r.bufferOffset || handle.Offset+size > r.bufferOffset+uint64(len(r.buffer)) {
		if err := r.fillBuffer(handle.Offset, size+readAheadBytes); err != nil {
			return nil, err
		}
	}
	data := r.buffer[handle.Offset-r.bufferOffset:]
	err := ValidateChecksum(data[:size])
	data, compression := data[:handle.Length], block.CompressionIndicator(data[handle.Length])
	switch {
	case err != nil || compression == block.NoCompressionIndicator:
		return data, err
	case compression != block.SnappyCompressionIndicator:
		return nil, errUnsupported
	}
	length, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	r.decompressed = slices.Grow(r.decompressed[:0], length)[:length]
	return r.decompressed, block.DecompressInto(compression, data, r.decompressed)
}

// isCompressed describes the block that readBlock has just returned.
func (r *blockReader) isCompressed(handle block.Handle) bool {
	return block.CompressionIndicator(r.buffer[handle.Offset+handle.Length-r.bufferOffset]) != block.NoCompressionIndicator
}

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errChecksum     = errors.New("crc32c checksum mismatch")
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// ValidateChecksum checks data, a block with its trailer. After a mismatch,
// block.ValidateChecksum would compute up to 327,680 more checksums, to name a flipped bit.
func ValidateChecksum(data []byte) error {
	const maskRotation, maskDelta = 17, 0xa282ead8 // of the table format
	end := len(data) - crc32.Size
	if bits.RotateLeft32(computeChecksum(data[:end]), maskRotation)+maskDelta != binary.LittleEndian.Uint32(data[end:]) {
		return errChecksum
	}
	return nil
}

// tableCursor iterates over a table's rows. The rows of a key are ordered from
// newest to oldest.
type tableCursor struct {
	blockReader
	iterator rowblk.Iter
	source   tableReader
	// pageReader holds the last page that was not cached.
	pageReader  blockReader
	handles     handleIterator
	passedBytes uint64 // of the blocks read
	rank        int    // lower in a newer table

	key, storedValue []byte // key is nil after the last row
	trailer          pebble.InternalKeyTrailer
	tombstones       tombstones
}

var cursorPool = sync.Pool{New: func() any { return new(tableCursor) }}

// newCursor requires that t is loaded.
func (x *Index) newCursor(t *table) *tableCursor {
	c := cursorPool.Get().(*tableCursor)
	c.source, c.tombstones = tableReader{t, x.directory}, t.loaded.Load().tombstones
	c.file, c.pageReader.file = &c.source, &c.source
	c.handles = handleIterator{index: &t.loaded.Load().blocks, cache: &x.loader.pages, reader: &c.pageReader}
	return c
}

func (c *tableCursor) release() {
	c.file, c.buffer, c.pageReader.buffer = nil, c.buffer[:0], c.pageReader.buffer[:0]
	c.source, c.handles, c.passedBytes, c.tombstones = tableReader{}, handleIterator{}, 0, nil
	cursorPool.Put(c)
}

func (c *tableCursor) openBlock(handle block.Handle, readAheadBytes uint64) error {
	data, err := c.readBlock(handle, readAheadBytes)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	return c.iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
}

// seek moves a new cursor to the first row at or after key.
func (c *tableCursor) seek(key []byte) error {
	if err := c.handles.seek(key); err != nil {
		return err
	}
	return c.seekInNextBlocks(key)
}

func (c *tableCursor) seekInNextBlocks(key []byte) error {
	for c.key = nil; !c.handles.isAtEnd(); {
		handle, err := c.handles.takeHandle()
		if err != nil {
			return err
		}
		// Reading ahead by half of what was read wastes little on a short scan.
		readAheadBytes := min(c.passedBytes/2&^4095, maxReadAheadBytes, c.handles.index.dataEnd-getEndOffset(handle))
		c.passedBytes += handle.Length + block.TrailerLen
		if err := c.openBlock(handle, readAheadBytes); err != nil {
			return err
		}
		if row := c.iterator.SeekGE(key, 0); row != nil {
			c.key, c.storedValue, c.trailer = row.K.UserKey, row.InPlaceValue(), row.K.Trailer
			break
		}
	}
	return nil
}

func getEndOffset(handle block.Handle) uint64 {
	return handle.Offset + handle.Length + block.TrailerLen
}

func (c *tableCursor) nextRow() error {
	row := c.iterator.Next()
	if row == nil {
		return c.seekInNextBlocks(nil)
	}
	c.key, c.storedValue, c.trailer = row.K.UserKey, row.InPlaceValue(), row.K.Trailer
	return nil
}

// getValue returns the value of the newest row of a key, or nil for a deletion.
func (c *tableCursor) getValue() ([]byte, error) {
	if len(c.tombstones) > 0 {
		if next, containsKey := c.tombstones.findNext(c.key); containsKey && next.sequence > c.trailer.SeqNum() {
			return nil, nil
		}
	}
	switch c.trailer.Kind() {
	case pebble.InternalKeyKindDelete:
		return nil, nil
	case pebble.InternalKeyKindSetWithDelete:
		return c.storedValue, nil
	case pebble.InternalKeyKindSet:
		// Only an older row of a key has its value in another block.
		if len(c.storedValue) > 0 && block.ValuePrefix(c.storedValue[0]).IsInPlaceValue() {
			return c.storedValue[1:], nil
		}
	}
	return nil, errUnsupported
}
