package tablefile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// keyTrailerBytes follow each key: its kind, and then a sequence number that an ingestion replaces.
	keyTrailerBytes = 8
	// outputBytes of blocks share a write, and fit in a core's cache.
	outputBytes = 256 << 10
)

var outputBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, outputBytes+outputBytes/8)) }}

// Encoder writes the bytes that an sstable.Writer would, which a test holds it to, for under half of the CPU. Only
// long separators get larger index blocks. It knows only distinct keys, and builds each data block in its output buffer. See journal/sorted-import.md.
type Encoder struct {
	options     sstable.WriterOptions
	output      io.Writer
	err         error
	compressor  block.Compressor
	checksummer block.Checksummer
	dataLimit   block.FlushGovernor
	filter      pebble.FilterWriter
	index       indexBuilder
	spans       rowblk.Writer
	properties  sstable.Properties

	// buffer follows writtenBytes of the table. The unfinished block starts at blockStart.
	buffer, scratch []byte
	pooled          *[]byte
	writtenBytes    uint64
	blockStart      int
	// These describe the unfinished data block.
	restarts                               []uint32
	rowCount, deletionCount, deletionBytes int
	lastKey                                []byte
	lastKind                               pebble.InternalKeyKind
}

// NewEncoder takes a result of Factory.GetWriterOptions.
func NewEncoder(output io.Writer, options sstable.WriterOptions) *Encoder {
	pooled := outputBuffers.Get().(*[]byte)
	newLimit := func(byteCount int) block.FlushGovernor {
		return block.MakeFlushGovernor(byteCount, options.BlockSizeThreshold, 0, nil)
	}
	return &Encoder{
		options: options, output: output, buffer: (*pooled)[:0], scratch: make([]byte, 0, 128), pooled: pooled,
		compressor: block.MakeCompressor(options.Compression), checksummer: block.Checksummer{Type: block.ChecksumTypeCRC32c},
		dataLimit: newLimit(options.BlockSize), filter: options.FilterPolicy.NewWriter(pebble.TableFilter),
		index: indexBuilder{limit: newLimit(options.IndexBlockSize), last: rowblk.Writer{RestartInterval: 1}}, spans: rowblk.Writer{RestartInterval: 1},
	}
}

// GetByteCount returns the size of the finished blocks.
func (e *Encoder) GetByteCount() int64 { return int64(e.writtenBytes) + int64(e.blockStart) }

// AddRow appends a row, or a deletion if value is empty. Keys must increase, and must not be empty.
func (e *Encoder) AddRow(key, value []byte) error {
	sharedCount := keys.CountSharedBytes(e.lastKey, key)
	if sharedCount == len(key) || sharedCount < len(e.lastKey) && key[sharedCount] < e.lastKey[sharedCount] {
		return e.fail(fmt.Errorf("table key %q does not follow key %q", key, e.lastKey))
	}
	// A value starts with a zero byte, which says that it is in place.
	kind, valueBytes := pebble.InternalKeyKindSet, 1+len(value)
	if len(value) == 0 {
		kind, valueBytes = pebble.InternalKeyKindDelete, 0
	}
	isRestart := e.rowCount == len(e.restarts)*e.options.BlockRestartInterval
	if blockBytes := len(e.buffer) - e.blockStart + 4*len(e.restarts) + 4; isBlockFull(&e.dataLimit, blockBytes, isRestart, len(key), valueBytes) {
		e.finishDataBlock(key)
		isRestart = true
	}
	if e.lastKey, e.lastKind = append(e.lastKey[:sharedCount], key[sharedCount:]...), kind; isRestart {
		e.restarts, sharedCount = append(e.restarts, uint32(len(e.buffer)-e.blockStart)), 0
	}
	buffer := binary.AppendUvarint(e.buffer, uint64(sharedCount))
	buffer = binary.AppendUvarint(buffer, uint64(len(key)-sharedCount+keyTrailerBytes))
	buffer = append(binary.AppendUvarint(buffer, uint64(valueBytes)), key[sharedCount:]...)
	if buffer = binary.LittleEndian.AppendUint64(buffer, uint64(kind)); len(value) > 0 {
		buffer = append(append(buffer, 0), value...)
	} else {
		e.deletionCount, e.deletionBytes = e.deletionCount+1, e.deletionBytes+len(key)
	}
	e.buffer, e.rowCount = buffer, e.rowCount+1
	e.filter.AddKey(key)
	e.countEntry(key, value)
	return e.err
}

// DeleteRange appends a tombstone that hides the rows of older tables in [start, end), and none of this one. Ranges must increase.
func (e *Encoder) DeleteRange(start, end []byte) error {
	if bytes.Compare(start, end) >= 0 || e.spans.EntryCount() > 0 && bytes.Compare(e.spans.CurValue(), start) > 0 {
		return e.fail(fmt.Errorf("deleted range from %q to %q is empty, or does not follow the previous one", start, end))
	}
	e.countEntry(start, end)
	return e.fail(e.spans.Add(pebble.MakeInternalKey(start, 0, pebble.InternalKeyKindRangeDelete), end))
}

// fail returns the first error, which every later call repeats.
func (e *Encoder) fail(err error) error {
	if e.err == nil {
		e.err = err
	}
	return e.err
}

func (e *Encoder) countEntry(key, value []byte) {
	e.properties.NumEntries++
	e.properties.RawKeySize += uint64(len(key) + keyTrailerBytes)
	e.properties.RawValueSize += uint64(len(value))
}

// isBlockFull estimates an entry's size as Pebble does.
func isBlockFull(limit *block.FlushGovernor, blockBytes int, isRestart bool, keyBytes, valueBytes int) bool {
	if blockBytes < limit.LowWatermark() {
		return false
	}
	keyBytes += keyTrailerBytes
	entryBytes := len(binary.AppendUvarint(binary.AppendUvarint(make([]byte, 4, 24), uint64(keyBytes)), uint64(valueBytes))) + keyBytes + valueBytes
	if isRestart {
		entryBytes += 4
	}
	return limit.ShouldFlush(blockBytes, blockBytes+entryBytes)
}

// finishDataBlock takes the first key of the next block, or nil.
func (e *Encoder) finishDataBlock(nextKey []byte) {
	if len(e.restarts) == 0 {
		e.restarts = append(e.restarts, 0)
	}
	for _, field := range append(e.restarts, uint32(len(e.restarts))) {
		e.buffer = binary.LittleEndian.AppendUint32(e.buffer, field)
	}
	if e.deletionCount > e.options.NumDeletionsThreshold || float32(e.deletionBytes) > e.options.DeletionSizeRatioThreshold*float32(len(e.buffer)-e.blockStart) {
		e.properties.NumTombstoneDenseBlocks++
	}
	e.properties.NumDataBlocks++
	e.properties.NumDeletions += uint64(e.deletionCount)
	e.properties.RawPointTombstoneKeySize += uint64(e.deletionBytes)
	e.restarts, e.rowCount, e.deletionCount, e.deletionBytes = e.restarts[:0], 0, 0, 0

	handle, comparer, last := e.finishBlock(blockkind.SSTableData), e.options.Comparer, pebble.MakeInternalKey(e.lastKey, 0, e.lastKind)
	if nextKey == nil {
		last = last.Successor(comparer.Compare, comparer.Successor, e.scratch[:0])
	} else {
		last = last.Separator(comparer.Compare, comparer.Separator, e.scratch[:0], pebble.MakeInternalKey(nextKey, 0, 0))
	}
	var properties string
	if e.lastKey == nil { // Pebble marks the empty block of a table without rows as obsolete.
		last, properties = pebble.MakeInternalKey(nil, 0, pebble.InternalKeyKindInvalid), "\x00\x01t"
	}
	_ = e.fail(e.index.addBlock(last, handle, properties))
}

// finishBlock adds the trailer to the bytes from blockStart on.
func (e *Encoder) finishBlock(kind block.Kind) block.Handle {
	indicator, content := block.NoCompressionIndicator, e.buffer[e.blockStart:]
	if e.options.Compression != sstable.NoCompression && (kind == blockkind.SSTableData || kind == blockkind.SSTableIndex) {
		indicator, e.scratch = e.compressor.Compress(e.scratch[:0], content, kind)
		e.buffer = append(e.buffer[:e.blockStart], e.scratch...)
		content = e.buffer[e.blockStart:]
	}
	handle := block.Handle{Offset: uint64(e.GetByteCount()), Length: uint64(len(content))}
	trailer := block.MakeTrailer(byte(indicator), e.checksummer.Checksum(content, byte(indicator)))
	e.buffer = append(e.buffer, trailer[:]...)
	if e.blockStart = len(e.buffer); len(e.buffer) >= outputBytes {
		e.writeBuffer()
	}
	return handle
}

func (e *Encoder) writeBuffer() {
	if e.err == nil {
		_, e.err = e.output.Write(e.buffer)
	}
	e.writtenBytes, e.buffer, e.blockStart = e.writtenBytes+uint64(len(e.buffer)), e.buffer[:0], 0
}
