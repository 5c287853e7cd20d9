package tableindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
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
	table        *loadedTable
	buffer       []byte
	bufferOffset uint64 // in the file
	decompressed []byte
	iterator     rowblk.Iter
}

// readBlock also buffers the next readAheadBytes, unless it has the block already.
func (r *blockReader) readBlock(handle block.Handle, readAheadBytes uint64) ([]byte, error) {
	size := handle.Length + block.TrailerLen
	if handle.Offset < r.bufferOffset || handle.Offset+size > r.bufferOffset+uint64(len(r.buffer)) {
		r.buffer = slices.Grow(r.buffer[:0], int(size+readAheadBytes))[:size+readAheadBytes]
		r.bufferOffset = handle.Offset
		if err := r.table.readAt(r.buffer, handle.Offset); err != nil {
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

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ValidateChecksum checks data, a block with its trailer. After a mismatch,
// block.ValidateChecksum would compute up to 327,680 more checksums, to name a flipped bit.
func ValidateChecksum(data []byte) error {
	const maskRotation, maskDelta = 17, 0xa282ead8 // of the table format
	end := len(data) - crc32.Size
	if bits.RotateLeft32(crc32.Checksum(data[:end], castagnoliTable), maskRotation)+maskDelta != binary.LittleEndian.Uint32(data[end:]) {
		return errors.New("crc32c checksum mismatch")
	}
	return nil
}

func (r *blockReader) openBlock(handle block.Handle, readAheadBytes uint64) error {
	data, err := r.readBlock(handle, readAheadBytes)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	return r.iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
}

// tableCursor iterates over a table's rows. The rows of a key are ordered from
// newest to oldest.
type tableCursor struct {
	blockReader
	nextBlock   blockPosition
	startOffset uint64 // of the first block read
	rank        int    // lower in a newer table

	key, storedValue []byte // key is nil after the last row
	kind             pebble.InternalKeyKind
}

var cursorPool = sync.Pool{New: func() any { return new(tableCursor) }}

func (c *tableCursor) release() {
	c.table, c.buffer, c.nextBlock = nil, c.buffer[:0], blockPosition{}
	cursorPool.Put(c)
}

// seek moves a new cursor to the first row of table at or after key.
func (c *tableCursor) seek(table *loadedTable, key []byte) error {
	c.table, c.nextBlock = table, table.blocks.seek(key)
	c.startOffset = c.nextBlock.fileOffset
	return c.seekInNextBlocks(key)
}

func (c *tableCursor) seekInNextBlocks(key []byte) error {
	for c.key = nil; !c.nextBlock.isAtEnd(); {
		// Reading ahead by half of what was read wastes little on a short scan.
		passedBytes := c.nextBlock.fileOffset - c.startOffset
		_, _, handle := c.nextBlock.takeBlock()
		readAheadBytes := min(passedBytes/2&^4095, maxReadAheadBytes, c.table.dataEnd-c.nextBlock.fileOffset)
		if err := c.openBlock(handle, readAheadBytes); err != nil {
			return err
		}
		if row := c.iterator.SeekGE(key, 0); row != nil {
			c.key, c.storedValue, c.kind = row.K.UserKey, row.InPlaceValue(), row.Kind()
			break
		}
	}
	return nil
}

func (c *tableCursor) nextRow() error {
	row := c.iterator.Next()
	if row == nil {
		return c.seekInNextBlocks(nil)
	}
	c.key, c.storedValue, c.kind = row.K.UserKey, row.InPlaceValue(), row.Kind()
	return nil
}

// getValue returns the value of the newest row of a key, or nil for a deletion.
func (c *tableCursor) getValue() ([]byte, error) {
	switch c.kind {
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
