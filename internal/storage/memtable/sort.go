package memtable

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const (
	digitBytes = 7
	// maxInsertionSortCount is the length up to which a radix pass costs more than it saves.
	maxInsertionSortCount = 32
	// prefetchDistance is the number of keys that are loading while one is read.
	prefetchDistance = 16
	// A sort yields after each yieldItemCount items of a pass.
	yieldItemCount = 4096
)

// sortItem holds digitBytes of a key, padded with zeros, and then the number of
// them that are not padding. A comparison therefore need not load the key.
type sortItem struct {
	digit uint64
	key   position
}

// sorter is the state of one sortKeys.
type sorter struct {
	*Table
	yield     func()
	itemCount int
}

func (s *sorter) countItems(count int) {
	if s.itemCount += count; s.itemCount >= yieldItemCount {
		s.itemCount = 0
		s.yield()
	}
}

// sortKeys orders distinct keys in place, with a most-significant-digit radix sort. It calls yield between its steps.
func (t *Table) sortKeys(keys []position, yield func()) {
	if t.mergeAscendingRuns(keys) {
		return
	}
	items := make([]sortItem, 2*len(keys))
	items, scratch := items[:len(keys)], items[len(keys):]
	s := sorter{Table: t, yield: yield}
	for index, p := range keys {
		items[index].key = p
		s.countItems(1)
	}
	s.loadDigits(items, 0)
	s.sortItems(items, scratch, 0)
	for index, item := range items {
		keys[index] = item.key
	}
}

func (s *sorter) loadDigits(items []sortItem, offset int) {
	for index := -prefetchDistance; index < len(items); index++ {
		if ahead := index + prefetchDistance; ahead < len(items) {
			s.prefetchKey(items[ahead].key)
		}
		if index >= 0 {
			items[index].digit = readDigit(s.loadKey(items[index].key)[offset:])
			s.countItems(1)
		}
	}
}

func readDigit(suffix []byte) uint64 {
	if len(suffix) > digitBytes {
		return binary.BigEndian.Uint64(suffix)&^0xff | digitBytes
	}
	var digit [8]byte
	digit[digitBytes] = byte(copy(digit[:], suffix))
	return binary.BigEndian.Uint64(digit[:])
}

// sortItems sorts keys that are equal before offset, and whose digits start there.
func (s *sorter) sortItems(items, scratch []sortItem, offset int) {
	if len(items) < 2 {
		return
	}
	differingBits := findDifferingBits(items)
	for ; differingBits == 0; differingBits = findDifferingBits(items) {
		offset += digitBytes
		s.loadDigits(items, offset)
	}
	shift := 0
	if len(items) <= maxInsertionSortCount {
		sortByInsertion(items)
	} else {
		shift = max(bits.Len64(differingBits)-8, 0)
		s.sortByByte(items, scratch, shift)
	}
	for s.countItems(len(items)); len(items) > 0; {
		tieCount := 1
		for tieCount < len(items) && (items[0].digit^items[tieCount].digit)>>shift == 0 {
			tieCount++
		}
		s.sortItems(items[:tieCount], scratch, offset)
		items = items[tieCount:]
	}
}

func findDifferingBits(items []sortItem) (differingBits uint64) {
	for _, item := range items {
		differingBits |= item.digit ^ items[0].digit
	}
	return differingBits
}

func sortByInsertion(items []sortItem) {
	for index, item := range items {
		for ; index > 0 && items[index-1].digit > item.digit; index-- {
			items[index] = items[index-1]
		}
		items[index] = item
	}
}

// sortByByte is a counting sort by the 8 bits of each digit from shift up.
func (s *sorter) sortByByte(items, scratch []sortItem, shift int) {
	var starts [256]uint32
	for _, item := range items {
		starts[byte(item.digit>>shift)]++
	}
	var total uint32
	for value, count := range &starts {
		starts[value], total = total, total+count
	}
	for part := range slices.Chunk(items, yieldItemCount) { // The first pass also faults in the pages of scratch.
		for _, item := range part {
			start := &starts[byte(item.digit>>shift)]
			scratch[*start] = item
			*start++
		}
		s.countItems(len(part))
	}
	copy(items, scratch)
}

func (t *Table) loadKey(p position) []byte { return getPayload(t.keys.load(p)) }

// prefetchKey covers the header and a key of typical length.
func (t *Table) prefetchKey(p position) {
	entry := t.keys.load(p)
	prefetch.Bytes(entry[:min(len(entry), 48)])
}
