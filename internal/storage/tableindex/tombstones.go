package tableindex

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tombstone hides the rows of [start, end) in all older tables, and those of its own table with a lower sequence number.
type tombstone struct {
	start, end []byte
	sequence   pebble.SeqNum
}

// tombstones are ascending and disjoint.
type tombstones []tombstone

func readTombstones(reader *sstable.Reader) (list tombstones, _ error) {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil || err != nil {
		return nil, err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		list = append(list, tombstone{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
	}
	return list, err
}

func (t tombstones) getMemoryBytes() (byteCount int) {
	for _, element := range t {
		byteCount += int(unsafe.Sizeof(element)) + len(element.start) + len(element.end)
	}
	return byteCount
}

// findNext returns the first tombstone that ends after key, or nil.
func (t tombstones) findNext(key []byte) (next *tombstone, containsKey bool) {
	if index := sort.Search(len(t), func(index int) bool { return bytes.Compare(t[index].end, key) > 0 }); index < len(t) {
		return &t[index], bytes.Compare(t[index].start, key) <= 0
	}
	return nil, false
}

// clipInterval returns the longest part [start, partEnd) of [start, end) in which no
// tombstone begins or ends, and those of tables that may have a visible row in it.
func (x *Index) clipInterval(tables []*table, start, end []byte) (visible []*table, partEnd []byte, ok bool) {
	for index, t := range tables {
		loaded := t.load(x.directory)
		if loaded == nil {
			return nil, nil, false
		}
		if next, containsStart := loaded.tombstones.findNext(start); containsStart {
			return tables[:index+1], getLowerKey(next.end, end), true
		} else if next != nil {
			end = getLowerKey(next.start, end)
		}
	}
	return tables, end, true
}

func getLowerKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }

// VisitTombstones passes visit the range tombstones in the live part of the table in file, which it takes over.
func VisitTombstones(file vfs.File, info pebble.SSTableInfo, visit func(start, end []byte)) error {
	defer file.Close() // it was only read
	readable, err := sstable.NewSimpleReadable(sharedFile{file})
	if err == nil {
		_, _, err = readFooter(file, readable.Size())
	}
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	list, err := readTombstones(reader)
	for _, t := range list {
		start, end := slices.MaxFunc([][]byte{t.start, info.Smallest.UserKey}, bytes.Compare), getLowerKey(t.end, getEndKey(info))
		if bytes.Compare(start, end) < 0 {
			visit(start, end)
		}
	}
	return errors.Join(err, reader.Close())
}
