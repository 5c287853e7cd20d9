package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
)

// segmentSummary is the effect of a segment's valid batches on a replay, without the data of their entries.
type segmentSummary struct {
	// first and last are the headers of those batches, which end at usedBytes. All are zero if there is none.
	first, last batchHeader
	usedBytes   int64
	// isTailTorn means that a valid header with an invalid payload follows.
	isTailTorn bool
	// mutations has each group's mutations in order, with the consecutive appends merged. They have blocks in place of entries.
	mutations map[ids.ShardID]*[]mutation
}

// summarizeSegment takes the content of the segment that begins at start. The result does not alias it.
func summarizeSegment(content []byte, start batchAddress) (*segmentSummary, error) {
	s := &segmentSummary{mutations: map[ids.ShardID]*[]mutation{}}
	var entries []uncachedSlot
	for address := start; !s.last.IsSealed; address.Offset = s.usedBytes {
		header, ok := decodeBatchHeader(content, address)
		if s.isTailTorn = ok && !header.hasValidPayload(content); !ok || s.isTailTorn {
			break
		}
		if header.Position < s.last.Position || header.FirstSegment > start.Segment {
			return nil, fmt.Errorf("%w: the batch at offset %d is out of order", ErrCorrupt, address.Offset)
		}
		payload := header.newDecoder(content)
		for payload.offset < len(payload.data) {
			var m mutation
			var err error
			if m, entries, err = payload.readLocations(entries[:0]); err != nil {
				return nil, err
			}
			s.addMutation(&m, entries)
		}
		if address.Offset == 0 {
			s.first = header
		}
		s.last, s.usedBytes = header, roundUpToBlock(int64(payload.offset))
	}
	return s, nil
}

func (s *segmentSummary) getMutations(shard ids.ShardID) *[]mutation {
	mutations := s.mutations[shard]
	if mutations == nil {
		mutations = new([]mutation)
		s.mutations[shard] = mutations
	}
	return mutations
}

func (s *segmentSummary) addMutation(m *mutation, entries []uncachedSlot) {
	mutations := s.getMutations(m.shard)
	if len(*mutations) == 0 || m.moveTo != 0 || m.clear || m.reset != nil || !(*mutations)[len(*mutations)-1].canAppend(entries) {
		*mutations = append(*mutations, mutation{shard: m.shard, moveTo: m.moveTo, clear: m.clear, reset: m.reset})
	}
	merged := &(*mutations)[len(*mutations)-1]
	if m.deleteMetadata || m.metadata != nil {
		merged.deleteMetadata, merged.metadata = m.deleteMetadata, bytes.Clone(m.metadata)
	}
	if len(entries) > 0 && merged.packed == nil {
		merged.packed = &packedIndex{}
	}
	for _, entry := range entries {
		if blocks := merged.packed.blocks; len(blocks) > 0 {
			entry.bytesBefore = blocks[len(blocks)-1].endBytes
		}
		merged.packed.appendSlot(entry.index, entry.slot)
	}
	if m.hardState != nil {
		merged.hardState = m.hardState
	}
	merged.truncate = m.truncate
}

// canAppend reports whether m has the same effect with entries as it has when a mutation with them follows.
func (m *mutation) canAppend(entries []uncachedSlot) bool {
	blocks := m.listBlocks()
	return m.truncate == nil && (len(blocks) == 0 || len(entries) == 0 || entries[0].index == blocks[len(blocks)-1].lastIndex+1)
}

func (m *mutation) listBlocks() []slotBlock {
	if m.packed == nil {
		return nil
	}
	return m.packed.blocks
}

// iterateMutations yields the mutations by shard, and those of a shard in order.
func (s *segmentSummary) iterateMutations(yield func(*mutation) bool) {
	for _, shard := range slices.Sorted(maps.Keys(s.mutations)) {
		for position := range *s.mutations[shard] {
			if !yield(&(*s.mutations[shard])[position]) {
				return
			}
		}
	}
}
