package tableindex

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const (
	groupBlockCount   = 16
	typicalGroupBytes = 192
)

// blockIndex finds the data block of a key, in about 10 bytes for each block.
// A block's separator is at least its last key and at most the next block's first.
type blockIndex struct {
	// entries has, for each block in order, the number of bytes that its
	// separator shares with the previous one, the number of other bytes and
	// the block's length, as uvarints, and then those other bytes. The first
	// entry of a group shares none.
	entries []byte
	groups  []blockGroup
	// prefix starts the first separator of every group.
	prefix []byte
}

type blockGroup struct {
	// digits follow the prefix in the group's first separator. They decide
	// most steps of a search without a cache miss in entries.
	digits                  digits
	entryOffset, fileOffset uint32
}

// digits are the first 16 bytes of a string, padded with zeros.
type digits struct{ high, low uint64 }

func readDigits(suffix []byte) digits {
	var padded [16]byte
	copy(padded[:], suffix)
	return digits{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

type blockIndexBuilder struct {
	index         blockIndex
	blockCount    int
	lastSeparator []byte
}

// add takes the block that follows the previous one in the file.
func (b *blockIndexBuilder) add(separator []byte, handle block.Handle) {
	x, sharedCount := &b.index, 0
	if b.blockCount%groupBlockCount == 0 {
		x.groups = append(x.groups, blockGroup{entryOffset: uint32(len(x.entries)), fileOffset: uint32(handle.Offset)})
	} else {
		sharedCount = countSharedBytes(b.lastSeparator, separator)
	}
	x.entries = binary.AppendUvarint(x.entries, uint64(sharedCount))
	x.entries = binary.AppendUvarint(x.entries, uint64(len(separator)-sharedCount))
	x.entries = append(binary.AppendUvarint(x.entries, handle.Length), separator[sharedCount:]...)
	b.lastSeparator = append(b.lastSeparator[:0], separator...)
	b.blockCount++
}

func (b *blockIndexBuilder) finish() blockIndex {
	x := b.index
	x.entries = bytes.Clone(x.entries) // without spare capacity
	first := x.getFirstSeparator(x.groups[0])
	x.prefix = first[:countSharedBytes(first, x.getFirstSeparator(x.groups[len(x.groups)-1]))]
	for index, group := range x.groups {
		x.groups[index].digits = readDigits(x.getFirstSeparator(group)[len(x.prefix):])
	}
	return x
}

func countSharedBytes(a, b []byte) (count int) {
	for count+8 <= min(len(a), len(b)) && [8]byte(a[count:]) == [8]byte(b[count:]) {
		count += 8
	}
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

func (x *blockIndex) getMemoryBytes() int { return cap(x.entries) + 24*cap(x.groups) }

func (x *blockIndex) getFirstSeparator(group blockGroup) []byte {
	position := blockPosition{entries: x.entries[group.entryOffset:]}
	_, separator, _ := position.takeBlock()
	return separator
}

// findGroup returns the index of the last group whose first separator is below key, or else 0.
func (x *blockIndex) findGroup(key []byte) (index int) {
	prefetch.Value(&x.groups[len(x.groups)/2])
	suffix, hasPrefix := bytes.CutPrefix(key, x.prefix)
	switch {
	case hasPrefix:
	case bytes.Compare(key, x.prefix) < 0:
		return 0
	default:
		return len(x.groups) - 1
	}
	d := readDigits(suffix)
	for groups := x.groups; len(groups) > 1; {
		middle := len(groups) / 2
		prefetch.Value(&groups[middle/2])
		prefetch.Value(&groups[middle+middle/2])
		order := cmp.Or(cmp.Compare(groups[middle].digits.high, d.high), cmp.Compare(groups[middle].digits.low, d.low))
		if order > 0 || order == 0 && bytes.Compare(x.getFirstSeparator(groups[middle]), key) >= 0 {
			groups = groups[:middle]
		} else {
			groups, index = groups[middle:], index+middle
		}
	}
	return index
}

// seek returns the position and the number of the first block that can hold key or a later key.
func (x *blockIndex) seek(key []byte) (position blockPosition, blockNumber int) {
	groupIndex := x.findGroup(key)
	group, blockNumber := x.groups[groupIndex], groupIndex*groupBlockCount
	position = blockPosition{entries: x.entries[group.entryOffset:], fileOffset: uint64(group.fileOffset)}
	prefetch.Bytes(position.entries[:min(len(position.entries), typicalGroupBytes)])
	separator := make([]byte, 0, 128)
	for next := position; !next.isAtEnd(); position, blockNumber = next, blockNumber+1 {
		sharedCount, rest, _ := next.takeBlock()
		if separator = append(separator[:sharedCount], rest...); bytes.Compare(separator, key) >= 0 {
			break
		}
	}
	return position, blockNumber
}

// blockPosition is the start of a block, or the end of the last.
type blockPosition struct {
	entries    []byte
	fileOffset uint64
}

func (p *blockPosition) isAtEnd() bool { return len(p.entries) == 0 }

// takeBlock passes one block, and returns its entry.
func (p *blockPosition) takeBlock() (sharedCount uint64, rest []byte, handle block.Handle) {
	var fields [3]uint64
	for index := range fields {
		value, width := binary.Uvarint(p.entries)
		fields[index], p.entries = value, p.entries[width:]
	}
	rest, p.entries = p.entries[:fields[1]], p.entries[fields[1]:]
	handle = block.Handle{Offset: p.fileOffset, Length: fields[2]}
	p.fileOffset += handle.Length + block.TrailerLen
	return fields[0], rest, handle
}
