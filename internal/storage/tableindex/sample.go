package tableindex

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// SampleRows visits the row at each of positions, which are ascending shares, below 1, of
// the live bytes of the table in file. It skips deletions, and rows whose value is in another
// block. The slices are valid only during the call. SampleRows takes over file.
func SampleRows(file vfs.File, info pebble.SSTableInfo, positions []float64, visit func(key, value []byte)) error {
	defer file.Close() // it was only read
	t, err := readMetadata(file, nil)
	if err != nil || !t.hasRows() {
		return err
	}
	start, end := info.Smallest.UserKey, getEndKey(info)
	// Every page is in memory, so the iterators neither read nor fail.
	next, last, endOffset := handleIterator{index: &t.blocks}, handleIterator{index: &t.blocks}, t.blocks.dataEnd
	_, _ = next.seek(start), last.seek(end)
	if !last.isAtEnd() {
		handle, _ := last.takeHandle()
		endOffset = getEndOffset(handle)
	}
	cursor := cursorPool.Get().(*tableCursor)
	defer cursor.release()
	cursor.file = file
	startOffset := next.position.fileOffset
	for len(positions) > 0 && !next.isAtEnd() {
		handle, _ := next.takeHandle()
		for ; len(positions) > 0; positions = positions[1:] {
			offset := startOffset + uint64(positions[0]*float64(endOffset-startOffset))
			if offset >= getEndOffset(handle) {
				break
			}
			if err := cursor.seekToShare(handle, float64(offset-handle.Offset)/float64(handle.Length+block.TrailerLen)); err != nil {
				return err
			}
			if value, _ := cursor.getValue(); value != nil && bytes.Compare(start, cursor.key) <= 0 && bytes.Compare(cursor.key, end) < 0 {
				visit(cursor.key, value)
			}
		}
	}
	return nil
}

// seekToShare moves c to the row that follows the given share of a block's bytes.
func (c *tableCursor) seekToShare(handle block.Handle, share float64) error {
	if err := c.openBlock(handle, 0); err != nil {
		return err
	}
	byteCount := 0
	for row := c.iterator.First(); row != nil; row = c.iterator.Next() {
		byteCount += len(row.K.UserKey) + len(row.InPlaceValue())
	}
	byteCount = int(share * float64(byteCount))
	for row := c.iterator.First(); row != nil; row = c.iterator.Next() {
		if byteCount -= len(row.K.UserKey) + len(row.InPlaceValue()); byteCount < 0 {
			c.key, c.storedValue, c.trailer = row.K.UserKey, row.InPlaceValue(), row.K.Trailer
			return nil
		}
	}
	return errUnsupported
}
