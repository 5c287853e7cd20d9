package raftlog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// maxBlockSlots bounds the slots that a lookup decodes.
	maxBlockSlots = 128
	entryTypeBits = 2
)

// packedIndex locates consecutive entries that are only on disk. It takes about 9 bytes
// for each, where a slot takes 80, so that an hour of a node's log fits in its memory.
type packedIndex struct {
	// blocks has no gap. The first may start with truncated entries.
	blocks []slotBlock
	// encodedBytes is the total length of the blocks' encodings.
	encodedBytes int64
}

// slotBlock holds consecutive slots of one term and one segment.
type slotBlock struct {
	firstIndex, lastIndex ids.Index
	term                  ids.Term
	// sequence is that of the last slot, which is the highest.
	sequence uint64
	segment  *segment
	// startBytes and endBytes are the group's endBytes before and after the block's entries.
	startBytes, endBytes int64
	// endOffset is the end of the last extent.
	endOffset int64
	// For each slot, encoded has the gap since the previous extent, and the length with the type, as varints; then the checksum.
	encoded []byte
}

// iterateSlots yields each slot with its index.
func (b *slotBlock) iterateSlots(yield func(ids.Index, slot) bool) {
	s := slot{term: b.term, sequence: b.sequence, segment: b.segment, bytesBefore: b.startBytes}
	d := decoder{data: b.encoded}
	for index := b.firstIndex; index <= b.lastIndex; index++ {
		offset, lengthAndType := s.extent.end()+int64(d.readNumber()), d.readNumber()
		s.entryType = raftpb.EntryType(lengthAndType % (1 << entryTypeBits))
		s.extent = extent{offset, uint32(lengthAndType >> entryTypeBits), binary.LittleEndian.Uint32(d.data[d.offset:])}
		if d.offset += 4; !yield(index, s) {
			return
		}
		s.bytesBefore += s.getByteCount()
	}
}

// appendSlot takes the slot of the entry that follows the last one.
func (p *packedIndex) appendSlot(index ids.Index, s slot) {
	b := p.findBlock(index - 1)
	if b == nil || b.term != s.term || b.segment != s.segment || index-b.firstIndex == maxBlockSlots {
		if b != nil {
			b.encoded = bytes.Clone(b.encoded) // frees the spare capacity
		}
		p.blocks = append(p.blocks, slotBlock{firstIndex: index, term: s.term, segment: s.segment, startBytes: s.bytesBefore})
		b = &p.blocks[len(p.blocks)-1]
	}
	p.encodeSlot(b, index, s)
}

func (p *packedIndex) encodeSlot(b *slotBlock, index ids.Index, s slot) {
	encoded := appendNumbers(b.encoded, uint64(s.extent.offset-b.endOffset), uint64(s.extent.length)<<entryTypeBits|uint64(s.entryType))
	encoded = binary.LittleEndian.AppendUint32(encoded, s.extent.checksum)
	p.encodedBytes += int64(len(encoded) - len(b.encoded))
	b.encoded, b.lastIndex, b.sequence = encoded, index, s.sequence
	b.endOffset, b.endBytes = s.extent.end(), s.bytesBefore+s.getByteCount()
}

// countBlocksBefore returns the number of blocks that end before index.
func (p *packedIndex) countBlocksBefore(index ids.Index) int {
	if last := len(p.blocks) - 1; last >= 0 && p.blocks[last].lastIndex == index {
		return last
	}
	return sort.Search(len(p.blocks), func(i int) bool { return p.blocks[i].lastIndex >= index })
}

// findBlock returns the first block that ends at or after index, or nil.
func (p *packedIndex) findBlock(index ids.Index) *slotBlock {
	if position := p.countBlocksBefore(index); position < len(p.blocks) {
		return &p.blocks[position]
	}
	return nil
}

// countBlocksBelow returns the number of blocks in segments below limit.
func (p *packedIndex) countBlocksBelow(limit segmentNumber) int {
	return sort.Search(len(p.blocks), func(i int) bool { return p.blocks[i].segment.number >= limit })
}

// iterateFrom yields the slots from the index low on.
func (p *packedIndex) iterateFrom(low ids.Index) iter.Seq2[ids.Index, slot] {
	return func(yield func(ids.Index, slot) bool) {
		for position := p.countBlocksBefore(low); position < len(p.blocks); position++ {
			for index, s := range p.blocks[position].iterateSlots {
				if index >= low && !yield(index, s) {
					return
				}
			}
		}
	}
}

// dropThrough drops the blocks that end at or before index.
func (p *packedIndex) dropThrough(index ids.Index) {
	count := p.countBlocksBefore(index + 1)
	p.releaseBlocks(p.blocks[:count])
	p.blocks = p.blocks[count:]
}

// dropFrom drops the slots from the index low on.
func (p *packedIndex) dropFrom(low ids.Index) {
	count := p.countBlocksBefore(low)
	if count == len(p.blocks) {
		return
	}
	divided := p.blocks[count]
	p.releaseBlocks(p.blocks[count:])
	p.blocks = p.blocks[:count]
	for index, s := range divided.iterateSlots {
		if index < low {
			p.appendSlot(index, s)
		}
	}
}

func (p *packedIndex) releaseBlocks(blocks []slotBlock) {
	for i := range blocks {
		p.encodedBytes -= int64(len(blocks[i].encoded))
	}
	clear(blocks)
}

// relocate moves the slots of the segment that shrunk replaces to their new extents.
// A truncated entry has none, so its slot keeps only its size, and the next gap may wrap around.
func (p *packedIndex) relocate(shrunk *segment, extents extentMap) {
	blocks := p.blocks[p.countBlocksBelow(shrunk.number):p.countBlocksBelow(shrunk.number+1)]
	for i, old := range blocks {
		if old.segment == shrunk { // It was relocated before a move.
			continue
		}
		p.encodedBytes -= int64(len(old.encoded))
		blocks[i].segment, blocks[i].endOffset, blocks[i].encoded = shrunk, 0, make([]byte, 0, len(old.encoded))
		for index, s := range old.iterateSlots {
			s.extent.offset = extents[s.extent.offset].offset
			p.encodeSlot(&blocks[i], index, s)
		}
	}
}
