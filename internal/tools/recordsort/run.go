package recordsort

import (
	"bytes"
	"io"
	"sort"
)

// run is a sequence of entries with strictly ascending keys, stored in blocks. An entry may span blocks.
type run struct {
	blocks     blockSource
	blockCount int
	// index starts with the first entry.
	index     []indexPoint
	lastKey   []byte
	byteCount int64
}

type blockSource interface {
	// readBlock returns a non-empty block, which may alias buffers.
	readBlock(blockIndex int, buffers *blockBuffers) ([]byte, error)
	close()
}

// blockBuffers is the memory that one reader reuses for its blocks.
type blockBuffers struct{ stored, parsed []byte }

// indexPoint locates one entry.
type indexPoint struct {
	key                []byte
	blockIndex, offset int
	// byteCount is the size of the entries from this point to the next.
	byteCount int64
}

func closeRuns(runs []*run) {
	for _, r := range runs {
		r.blocks.close()
	}
}

// runReader reads a value only when it is consumed, so that a merge of many runs holds one block of each.
type runReader struct {
	run *run
	// Of two readers with the same key, the one with the higher runIndex has the later line.
	runIndex       int
	nextBlockIndex int
	buffers        blockBuffers
	unread         []byte
	// head holds the header and the key of the current entry. key aliases it, and is nil after the last entry.
	head, key []byte
}

// seekKey moves a new reader to the first entry at or after start.
func (r *runReader) seekKey(start []byte) error {
	index := r.run.index
	point := index[max(sort.Search(len(index), func(i int) bool { return bytes.Compare(index[i].key, start) > 0 })-1, 0)]
	r.nextBlockIndex = point.blockIndex
	if err := r.consumeBytes(point.offset, nil); err != nil {
		return err
	}
	err := r.readHead()
	for err == nil && r.key != nil && bytes.Compare(r.key, start) < 0 {
		err = r.consumeEntry(nil)
	}
	return err
}

// consumeEntry appends the current entry to output, unless that is nil, and moves to the next.
func (r *runReader) consumeEntry(output *[]byte) error {
	if output != nil {
		*output = append(*output, r.head...)
	}
	if err := r.consumeBytes(getEntryEnd(r.head)-len(r.head), output); err != nil {
		return err
	}
	return r.readHead()
}

// copyWholeEntries is consumeEntry, with one copy, as long as the next entry begins in the same block, passes
// isSelected, and would still leave output within maxBytes. It returns the number of consumed entries.
func (r *runReader) copyWholeEntries(output *[]byte, maxBytes int, isSelected func(key []byte) bool) (count int) {
	roomBytes, copiedBytes := maxBytes-len(*output)-len(r.head), 0
	for offset := getEntryEnd(r.head) - len(r.head); offset+entryHeaderBytes <= len(r.unread); count++ {
		next := r.unread[offset:]
		if getKeyEnd(next) > len(next) || offset+getEntryEnd(next) > roomBytes || !isSelected(getEntryKey(next)) {
			break
		}
		copiedBytes, offset = offset, offset+getEntryEnd(next)
	}
	if count > 0 {
		*output = append(append(*output, r.head...), r.unread[:copiedBytes]...)
		r.unread = r.unread[copiedBytes:]
		_ = r.readHead() // It is in unread.
	}
	return count
}

func (r *runReader) readHead() error {
	if r.head, r.key = r.head[:0], nil; len(r.unread) == 0 && r.nextBlockIndex == r.run.blockCount {
		return nil
	}
	if err := r.consumeBytes(entryHeaderBytes, &r.head); err != nil {
		return err
	}
	err := r.consumeBytes(getKeyEnd(r.head)-entryHeaderBytes, &r.head)
	r.key = r.head[entryHeaderBytes:]
	return err
}

func (r *runReader) consumeBytes(byteCount int, output *[]byte) (err error) {
	for {
		length := min(byteCount, len(r.unread))
		if output != nil {
			*output = append(*output, r.unread[:length]...)
		}
		if r.unread, byteCount = r.unread[length:], byteCount-length; byteCount == 0 {
			return nil
		}
		if r.nextBlockIndex == r.run.blockCount {
			return io.ErrUnexpectedEOF
		}
		if r.unread, err = r.run.blocks.readBlock(r.nextBlockIndex, &r.buffers); err != nil {
			return err
		}
		r.nextBlockIndex++
	}
}
