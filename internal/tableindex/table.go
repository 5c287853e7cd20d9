package tableindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// TableFormat is the only format that an Index reads. Blocks must be
// uncompressed, and the filter must be FilterPolicy.
const TableFormat = sstable.TableFormatPebblev4

var errUnsupported = errors.New("table has an unsupported format")

// loadedTable is an open file, its filter and its block index.
type loadedTable struct {
	filter []byte
	file   vfs.File
	// A block's separator is at least its last key and at most the next
	// block's first. All separators start with prefix. digits has the next 8
	// bytes of each, which decide most steps of a search in little memory.
	prefix     []byte
	digits     []uint64
	blocks     []blockEntry
	separators []byte
}

type blockEntry struct {
	offset, length               uint32 // in the file
	separatorStart, separatorEnd uint32
}

func (t *loadedTable) getMemoryBytes() int64 {
	return int64(max(minTableBytes, cap(t.filter)+cap(t.separators)+(8+16)*len(t.blocks)))
}

func loadTable(fs vfs.FS, path string) (*loadedTable, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	t := &loadedTable{file: file}
	if err := t.readMetadata(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}

// sharedFile stays open when an sstable.Reader closes it.
type sharedFile struct{ vfs.File }

func (sharedFile) Close() error { return nil }

func (t *loadedTable) readMetadata() error {
	readable, err := sstable.NewSimpleReadable(sharedFile{t.file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	layout, err := reader.Layout()
	if err = errors.Join(err, reader.Close()); err != nil {
		return err
	}
	filterHandle, hasFilter := layout.FilterByName("fullfilter." + FilterPolicy{}.Name())
	if !hasFilter || filterHandle.Length < lineBytes || layout.Format != TableFormat ||
		layout.RangeDel.Length > 0 || len(layout.Data) == 0 || readable.Size() > math.MaxUint32 {
		return errUnsupported
	}
	if t.filter, err = new(BlockReader).readBlock(t.file, filterHandle); err != nil {
		return err
	}
	return t.readBlockIndex(layout)
}

func (t *loadedTable) readBlockIndex(layout *sstable.Layout) error {
	t.blocks = make([]blockEntry, 0, len(layout.Data))
	var reader BlockReader
	for _, handle := range layout.Index {
		if err := reader.openBlock(t.file, handle); err != nil {
			return err
		}
		// Layout lists the data blocks in the order of these same entries.
		for entry := reader.iterator.First(); entry != nil && len(t.blocks) < len(layout.Data); entry = reader.iterator.Next() {
			data, start := layout.Data[len(t.blocks)], len(t.separators)
			t.separators = append(t.separators, entry.K.UserKey...)
			t.blocks = append(t.blocks, blockEntry{
				uint32(data.Offset), uint32(data.Length), uint32(start), uint32(len(t.separators)),
			})
		}
	}
	if len(t.blocks) != len(layout.Data) {
		return errUnsupported
	}
	// Pebble shortens the last separator to a successor of its first byte, so
	// it shares no prefix. Nothing follows its block, so a search can omit it.
	t.separators = bytes.Clone(t.separators)
	t.digits = make([]uint64, len(t.blocks)-1)
	if len(t.digits) > 0 {
		t.prefix = t.getSeparator(0)
		for last := t.getSeparator(len(t.digits) - 1); !bytes.HasPrefix(last, t.prefix); {
			t.prefix = t.prefix[:len(t.prefix)-1]
		}
	}
	for index := range t.digits {
		t.digits[index] = readDigit(t.getSeparator(index)[len(t.prefix):])
	}
	return nil
}

func (t *loadedTable) getSeparator(index int) []byte {
	return t.separators[t.blocks[index].separatorStart:t.blocks[index].separatorEnd]
}

// readDigit returns the first 8 bytes of suffix, padded with zeros.
func readDigit(suffix []byte) uint64 {
	var digit [8]byte
	copy(digit[:], suffix)
	return binary.BigEndian.Uint64(digit[:])
}

// findBlock returns the only block that can hold the newest row of key.
func (t *loadedTable) findBlock(key []byte) blockEntry {
	suffix, hasPrefix := bytes.CutPrefix(key, t.prefix)
	switch {
	case hasPrefix:
	case bytes.Compare(key, t.prefix) < 0:
		return t.blocks[0]
	default:
		return t.blocks[len(t.digits)]
	}
	digit := readDigit(suffix)
	return t.blocks[sort.Search(len(t.digits), func(index int) bool {
		return t.digits[index] > digit || t.digits[index] == digit && bytes.Compare(t.getSeparator(index), key) >= 0
	})]
}

// get finds the table's newest row of key. A deletion has a nil value.
func (t *loadedTable) get(reader *BlockReader, key []byte) (value []byte, found bool, err error) {
	entry := t.findBlock(key)
	if err := reader.openBlock(t.file, block.Handle{Offset: uint64(entry.offset), Length: uint64(entry.length)}); err != nil {
		return nil, false, err
	}
	row := reader.iterator.SeekGE(key, 0)
	if row == nil || !bytes.Equal(row.K.UserKey, key) {
		return nil, false, nil
	}
	switch value = row.InPlaceValue(); row.Kind() {
	case pebble.InternalKeyKindDelete:
		return nil, true, nil
	case pebble.InternalKeyKindSetWithDelete:
		return value, true, nil
	case pebble.InternalKeyKindSet:
		// Only an older row of a key has its value in another block.
		if len(value) > 0 && block.ValuePrefix(value[0]).IsInPlaceValue() {
			return value[1:], true, nil
		}
	}
	return nil, false, errUnsupported
}

// BlockReader is the reusable memory of one task's reads. Its zero value is ready.
type BlockReader struct {
	buffer   []byte
	iterator rowblk.Iter
}

func (r *BlockReader) readBlock(file vfs.File, handle block.Handle) ([]byte, error) {
	size := int(handle.Length) + block.TrailerLen
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	if count, err := file.ReadAt(r.buffer, int64(handle.Offset)); count < size {
		return nil, err
	}
	if block.CompressionIndicator(r.buffer[handle.Length]) != block.NoCompressionIndicator {
		return nil, errUnsupported
	}
	return r.buffer[:handle.Length], block.ValidateChecksum(block.ChecksumTypeCRC32c, r.buffer, handle)
}

func (r *BlockReader) openBlock(file vfs.File, handle block.Handle) error {
	data, err := r.readBlock(file, handle)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	return r.iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
}
