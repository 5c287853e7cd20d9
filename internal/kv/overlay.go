package kv

import (
	"unsafe"

	"github.com/finchline/splitkv/internal/ids"
)

// overlay holds the leader's own effects that a fetched row may not reflect,
// so that writes to a hot key pipeline without waiting to be applied.
type overlay struct {
	rows map[string]overlayRow
	// writes lists the additions to rows in log order, from position head on.
	writes []overlayWrite
	head   int
}

type overlayRow struct {
	index ids.Index
	record
}

type overlayWrite struct {
	index ids.Index
	key   string
}

func newOverlay() overlay { return overlay{rows: make(map[string]overlayRow)} }

// put records the effect of the entry at index. key and the record's value
// must never change, because the overlay keeps them without a copy.
func (o *overlay) put(index ids.Index, key []byte, r record) {
	text := unsafe.String(unsafe.SliceData(key), len(key))
	o.rows[text] = overlayRow{index, r}
	o.writes = append(o.writes, overlayWrite{index, text})
}

// get returns the newest record of key, given the one that was fetched.
func (o *overlay) get(key []byte, fetched record) record {
	if row, exists := o.rows[string(key)]; exists {
		return row.record
	}
	return fetched
}

func (o *overlay) has(key []byte) bool {
	_, exists := o.rows[string(key)]
	return exists
}

func (o *overlay) release(through ids.Index) {
	for ; o.head < len(o.writes) && o.writes[o.head].index <= through; o.head++ {
		write := &o.writes[o.head]
		if o.rows[write.key].index == write.index {
			delete(o.rows, write.key)
		}
		write.key = ""
	}
	if o.head > len(o.writes)/2 {
		remaining := copy(o.writes, o.writes[o.head:])
		clear(o.writes[remaining:])
		o.writes, o.head = o.writes[:remaining], 0
	}
}
