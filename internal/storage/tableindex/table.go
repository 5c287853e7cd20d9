package tableindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// TableFormat is the only format that an Index reads. Blocks must be
// uncompressed or Snappy, and the filter must be FilterPolicy.
const TableFormat = sstable.TableFormatPebblev4

var errUnsupported = errors.New("table has an unsupported format")

// loadedTable locates the pages of a table's filter and block index, and holds those that are cached.
// The rest of it, about 1/5,000 of the table's size, stays in memory as long as the table is live.
//
// A block's checksum does not cover a read of part of it. So readMetadata verifies each
// block once, and computes from those bytes a checksum for each part that is read alone.
type loadedTable struct {
	filter     pagedFilter
	blocks     pagedBlockIndex
	tombstones tombstones
	// cacheIndex is the table's index in pageCache.tables.
	cacheIndex int
}

func (t *loadedTable) getPinnedBytes() int64 {
	return int64(int(unsafe.Sizeof(*t)+unsafe.Sizeof(table{})) + t.filter.getPinnedBytes() + t.blocks.getPinnedBytes() + t.tombstones.getMemoryBytes())
}

// hasRows is false for a table of only tombstones, which has no page.
func (t *loadedTable) hasRows() bool { return len(t.blocks.pages) > 0 }

func (t *loadedTable) getPageCount() int { return len(t.blocks.pages) + len(t.filter.pages) }

func (t *loadedTable) getPage(index int) evictablePage {
	if index < len(t.blocks.pages) {
		return &t.blocks.pages[index]
	}
	return &t.filter.pages[index-len(t.blocks.pages)]
}

// sharedFile stays open when an sstable.Reader closes it.
type sharedFile struct{ vfs.File }

func (sharedFile) Close() error { return nil }

// largeIndexBytes of a table's top-level index, which is read whole, take separators of kilobytes.
const largeIndexBytes = 1 << 20

// readMetadata returns the table in file with all of its pages. While it reads a large index, it holds largeIndexMu, unless that is nil.
func readMetadata(file vfs.File, largeIndexMu *sync.Mutex) (*loadedTable, error) {
	readable, err := sstable.NewSimpleReadable(sharedFile{file})
	if err != nil {
		return nil, err
	}
	metaindexHandle, indexHandle, err := readFooter(file, readable.Size())
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	format, err := reader.TableFormat()
	attributes := reader.Attributes
	t, hasRows := &loadedTable{}, true
	if err == nil && attributes.Has(sstable.AttributeRangeDels) {
		properties, propertiesErr := reader.ReadPropertiesBlock(context.Background(), nil)
		t.tombstones, err = readTombstones(reader)
		hasRows, err = properties.NumEntries > properties.NumRangeDeletions, errors.Join(err, propertiesErr)
	}
	if err = errors.Join(err, reader.Close()); err != nil {
		return nil, err
	}
	if format != TableFormat || readable.Size() > math.MaxUint32 {
		return nil, errUnsupported
	}
	if !hasRows {
		return t, nil
	}
	blocks := &blockReader{} // The pool must not keep a large buffer.
	if indexHandle.Length < largeIndexBytes {
		cursor := cursorPool.Get().(*tableCursor)
		defer cursor.release()
		blocks = &cursor.blockReader
	} else if largeIndexMu != nil {
		largeIndexMu.Lock()
		defer largeIndexMu.Unlock()
	}
	blocks.file = file
	if err := t.filter.readPages(blocks, metaindexHandle); err != nil {
		return nil, err
	}
	return t, t.blocks.readPages(blocks, indexHandle, attributes.Has(sstable.AttributeTwoLevelIndex))
}

// readFooter must precede sstable.NewReader; see DecodeFooter.
// Reader.Layout has these handles too, but allocates ten times the loaded size.
func readFooter(file io.ReaderAt, fileBytes int64) (metaindex, index block.Handle, err error) {
	footer := make([]byte, TableFormat.FooterSize())
	if err := readFull(file, footer, uint64(max(fileBytes-int64(len(footer)), 0))); err != nil {
		return metaindex, index, err
	}
	return DecodeFooter(footer)
}

var errInvalidFooter = errors.New("the table's footer is invalid")

// DecodeFooter returns the handles in the footer with which data ends. The footer has
// no checksum, and sstable.NewReader panics at a later version or a varint that overflows.
func DecodeFooter(data []byte) (metaindex, index block.Handle, err error) {
	magic, version := TableFormat.AsTuple()
	if len(data) < TableFormat.FooterSize() || !bytes.HasSuffix(data, append(binary.LittleEndian.AppendUint32(nil, version), magic...)) {
		return metaindex, index, errInvalidFooter
	}
	footer := data[len(data)-TableFormat.FooterSize()+1:] // after the checksum type
	for _, field := range []*uint64{&metaindex.Offset, &metaindex.Length, &index.Offset, &index.Length} {
		value, width := binary.Uvarint(footer)
		if width <= 0 {
			return metaindex, index, errInvalidFooter
		}
		*field, footer = value, footer[width:]
	}
	return metaindex, index, nil
}
