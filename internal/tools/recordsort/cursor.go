package recordsort

import (
	"bytes"
	"cmp"
	"container/heap"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// Cursor reads the last record of each key in a range, in key order.
type Cursor struct {
	end []byte
	// readers has those with an entry before end.
	readers readerHeap
}

// NewCursor returns a Cursor at the start of span.
func (in *Input) NewCursor(span keys.Range) (*Cursor, error) { return newCursor(in.runs, span) }

func newCursor(runs []*run, span keys.Range) (*Cursor, error) {
	c := &Cursor{end: span.End}
	for runIndex, r := range runs {
		if !c.isBeforeEnd(r.index[0].key) || bytes.Compare(r.lastKey, span.Start) < 0 {
			continue
		}
		reader := &runReader{run: r, runIndex: runIndex}
		if err := reader.seekKey(span.Start); err != nil {
			return nil, err
		}
		if c.isBeforeEnd(reader.key) {
			heap.Push(&c.readers, reader)
		}
	}
	return c, nil
}

func (c *Cursor) isBeforeEnd(key []byte) bool {
	return key != nil && (len(c.end) == 0 || bytes.Compare(key, c.end) < 0)
}

// HasNext reports whether a record remains.
func (c *Cursor) HasNext() bool { return len(c.readers) > 0 }

// GetNextKey returns a copy of the next record's key. HasNext must be true.
func (c *Cursor) GetNextKey() []byte { return bytes.Clone(c.readers[0].key) }

// ReadBatch returns the next records: as many as fit maxBytes with their overhead, and at least one if any remains.
func (c *Cursor) ReadBatch(maxBytes int) ([]*pb.Record, error) {
	var entries []byte
	count := 0
	for ; c.HasNext() && (count == 0 || len(entries)+getEntryEnd(c.readers[0].head) <= maxBytes); count++ {
		if entries == nil {
			entries = make([]byte, 0, maxBytes)
		}
		if len(c.readers) == 1 {
			count += c.readers[0].copyWholeEntries(&entries, maxBytes, c.isBeforeEnd)
		}
		if err := c.appendNext(&entries); err != nil {
			return nil, err
		}
	}
	return decodeEntries(entries, count), nil
}

// appendNext appends the next entry to entries, and skips those that it supersedes.
func (c *Cursor) appendNext(entries *[]byte) error {
	offset := len(*entries)
	err := c.consumeEntry(entries)
	for err == nil && c.HasNext() && bytes.Equal(c.readers[0].key, getEntryKey((*entries)[offset:])) {
		err = c.consumeEntry(nil)
	}
	return err
}

func (c *Cursor) consumeEntry(output *[]byte) error {
	reader := c.readers[0]
	if err := reader.consumeEntry(output); err != nil {
		return err
	}
	if c.isBeforeEnd(reader.key) {
		heap.Fix(&c.readers, 0)
	} else {
		heap.Pop(&c.readers)
	}
	return nil
}

// readerHeap implements heap.Interface. Its first reader has the latest line of the lowest key.
type readerHeap []*runReader

func (h readerHeap) Len() int      { return len(h) }
func (h readerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h readerHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[j].runIndex-h[i].runIndex) < 0
}

func (h *readerHeap) Push(reader any) { *h = append(*h, reader.(*runReader)) }

func (h *readerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
