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
	index    ids.Index
	storeKey string
}

// put records the effect of the entry at index. storeKey and the record's
// value must never change, because the overlay keeps them without a copy.
func (o *overlay) put(index ids.Index, storeKey []byte, r record) {
	key := unsafe.String(unsafe.SliceData(storeKey), len(storeKey))
	o.rows[key] = overlayRow{index, r}
	o.writes = append(o.writes, overlayWrite{index, key})
}

// get returns the newest record of storeKey, given the one that was fetched.
func (o *overlay) get(storeKey []byte, fetched record) record {
	if row, exists := o.rows[string(storeKey)]; exists {
		return row.record
	}
	return fetched
}

func (o *overlay) release(through ids.Index) {
	for ; o.head < len(o.writes) && o.writes[o.head].index <= through; o.head++ {
		write := &o.writes[o.head]
		if o.rows[write.storeKey].index == write.index {
			delete(o.rows, write.storeKey)
		}
		write.storeKey = ""
	}
	if o.head > len(o.writes)/2 {
		remaining := copy(o.writes, o.writes[o.head:])
		clear(o.writes[remaining:])
		o.writes, o.head = o.writes[:remaining], 0
	}
}
