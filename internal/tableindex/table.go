package tableindex

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// TableFormat is the only format that an Index reads. Blocks must be
// uncompressed, and the filter must be FilterPolicy.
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
	return int64(max(minTableBytes, cap(t.filter)+t.blocks.getMemoryBytes()))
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
	if t.filter, err = (&blockReader{table: t}).readBlock(filterHandle, 0); err != nil {
		return err
	}
	return t.readBlockIndex(layout)
}

func (t *loadedTable) readBlockIndex(layout *sstable.Layout) error {
	var builder blockIndexBuilder
	reader, data, offset := blockReader{table: t}, layout.Data, layout.Data[0].Offset
	for _, handle := range layout.Index {
		if err := reader.openBlock(handle, 0); err != nil {
			return err
		}
		// Layout lists the data blocks in the order of these same entries.
		for entry := reader.iterator.First(); entry != nil; entry = reader.iterator.Next() {
			if len(data) == 0 || data[0].Offset != offset {
				return errUnsupported
			}
			builder.add(entry.K.UserKey, data[0].Handle)
			data, offset = data[1:], offset+data[0].Length+block.TrailerLen
		}
	}
	if len(data) > 0 {
		return errUnsupported
	}
	t.blocks, t.dataEnd = builder.finish(), offset
	return nil
}
