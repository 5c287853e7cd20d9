package tableindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// TableFormat is the only format that an Index reads. Blocks must be
// uncompressed or Snappy, and the filter must be FilterPolicy.
const TableFormat = sstable.TableFormatPebblev4

var errUnsupported = errors.New("table has an unsupported format")

// loadedTable is an open file, its filter and its block index.
type loadedTable struct {
	filter  []byte
	blocks  blockIndex
	dataEnd uint64 // the offset after the last data block

	fileMu sync.RWMutex // lets an eviction close the file while readers hold the table
	file   vfs.File     // nil once closed
}

// loadTable takes over file.
func loadTable(file vfs.File) (*loadedTable, error) {
	t := &loadedTable{file: file}
	if err := t.readMetadata(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return t, nil
}

func (t *loadedTable) getMemoryBytes() int64 {
	return int64(cap(t.filter) + t.blocks.getMemoryBytes())
}

func (t *loadedTable) readAt(buffer []byte, offset uint64) error {
	t.fileMu.RLock()
	defer t.fileMu.RUnlock()
	if t.file == nil {
		return fs.ErrClosed
	}
	if count, err := t.file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return err
	}
	return nil
}

func (t *loadedTable) startRead(handle block.Handle) {
	t.fileMu.RLock()
	defer t.fileMu.RUnlock()
	if t.file != nil {
		_ = t.file.Prefetch(int64(handle.Offset), int64(handle.Length+block.TrailerLen)) // a hint
	}
}

func (t *loadedTable) close() {
	t.fileMu.Lock()
	defer t.fileMu.Unlock()
	_ = t.file.Close() // it was only read
	t.file = nil
}

// sharedFile stays open when an sstable.Reader closes it.
type sharedFile struct{ vfs.File }

func (sharedFile) Close() error { return nil }

func (t *loadedTable) readMetadata() error {
	readable, err := sstable.NewSimpleReadable(sharedFile{t.file})
	if err != nil {
		return err
	}
	metaindexHandle, indexHandle, err := t.readFooter(readable.Size())
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	format, err := reader.TableFormat()
	attributes := reader.Attributes
	if err = errors.Join(err, reader.Close()); err != nil {
		return err
	}
	if format != TableFormat || attributes.Has(sstable.AttributeRangeDels) || readable.Size() > math.MaxUint32 {
		return errUnsupported
	}
	if err := t.readFilter(metaindexHandle); err != nil {
		return err
	}
	return t.readBlockIndex(indexHandle, attributes.Has(sstable.AttributeTwoLevelIndex))
}

// readFooter must precede sstable.NewReader; see DecodeFooter.
// Reader.Layout has these handles too, but allocates ten times the loaded size.
func (t *loadedTable) readFooter(fileBytes int64) (metaindex, index block.Handle, err error) {
	footer := make([]byte, TableFormat.FooterSize())
	if err := t.readAt(footer, uint64(max(fileBytes-int64(len(footer)), 0))); err != nil {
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

func (t *loadedTable) readFilter(metaindexHandle block.Handle) error {
	metaindex, err := (&blockReader{table: t}).readBlock(metaindexHandle, 0)
	if err != nil {
		return err
	}
	iterator, err := rowblk.NewRawIter(bytes.Compare, metaindex)
	if err != nil {
		return err
	}
	for hasEntry := iterator.First(); hasEntry; hasEntry = iterator.Next() {
		if handle, _ := block.DecodeHandle(iterator.Value()); handle.Length >= lineBytes &&
			string(iterator.Key().UserKey) == "fullfilter."+(FilterPolicy{}).Name() {
			t.filter, err = (&blockReader{table: t}).readBlock(handle, 0)
			return err
		}
	}
	return errUnsupported
}

func (t *loadedTable) readBlockIndex(handle block.Handle, isTwoLevel bool) (err error) {
	var builder blockIndexBuilder
	if isTwoLevel {
		err = t.visitIndexBlock(handle, func(_ []byte, handle block.Handle) error { return t.visitIndexBlock(handle, builder.add) })
	} else {
		err = t.visitIndexBlock(handle, builder.add)
	}
	if err != nil || builder.blockCount == 0 {
		return cmp.Or(err, errUnsupported)
	}
	t.blocks, t.dataEnd = builder.finish(), builder.endOffset
	return nil
}

func (t *loadedTable) visitIndexBlock(handle block.Handle, visit func(separator []byte, handle block.Handle) error) error {
	cursor := cursorPool.Get().(*tableCursor)
	defer cursor.release()
	cursor.table = t
	if err := cursor.openBlock(handle, 0); err != nil {
		return err
	}
	for entry := cursor.iterator.First(); entry != nil; entry = cursor.iterator.Next() {
		child, err := block.DecodeHandleWithProperties(entry.InPlaceValue())
		if err != nil {
			return err
		}
		if err := visit(entry.K.UserKey, child.Handle); err != nil {
			return err
		}
	}
	return nil
}
