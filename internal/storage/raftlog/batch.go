package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	blockBytes       = 4 << 10
	batchHeaderBytes = 6*8 + 4 + 1 + 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func roundUpToBlock(byteCount int64) int64 { return (byteCount + blockBytes - 1) &^ (blockBytes - 1) }

// batchAddress is where a batch belongs. A header found elsewhere is invalid.
type batchAddress struct {
	LogID   uint64 // random, so that users cannot forge a header
	Segment segmentNumber
	Offset  int64
}

// batchHeader is stored in little-endian field order, followed by its checksum.
type batchHeader struct {
	Address         batchAddress
	Position        Position      // of the last record up to and including this batch
	FirstSegment    segmentNumber // earlier segments are obsolete
	PayloadBytes    uint64
	PayloadChecksum uint32
	IsSealed        bool // the log continues in the next segment
}

func (h batchHeader) encodeInto(block []byte) {
	data := block[:0]
	for _, field := range [...]uint64{
		h.Address.LogID, uint64(h.Address.Segment), uint64(h.Address.Offset),
		uint64(h.Position), uint64(h.FirstSegment), h.PayloadBytes,
	} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	data = append(binary.LittleEndian.AppendUint32(data, h.PayloadChecksum), 0)
	if h.IsSealed {
		data[len(data)-1] = 1
	}
	binary.LittleEndian.PutUint32(block[len(data):], computeChecksum(data))
}

// decodeBatchHeader returns the header at address.Offset in a segment's content.
func decodeBatchHeader(content []byte, address batchAddress) (header batchHeader, ok bool) {
	if address.Offset+batchHeaderBytes > int64(len(content)) {
		return header, false
	}
	header, ok = decodeHeaderFields(content[address.Offset:])
	return header, ok && header.Address == address
}

// decodeHeaderFields is the inverse of encodeInto.
func decodeHeaderFields(block []byte) (header batchHeader, ok bool) {
	fields := block[:batchHeaderBytes-crc32.Size]
	if computeChecksum(fields) != binary.LittleEndian.Uint32(block[len(fields):]) {
		return header, false
	}
	getField := func(position int) uint64 { return binary.LittleEndian.Uint64(fields[8*position:]) }
	return batchHeader{
		Address:  batchAddress{LogID: getField(0), Segment: segmentNumber(getField(1)), Offset: int64(getField(2))},
		Position: Position(getField(3)), FirstSegment: segmentNumber(getField(4)), PayloadBytes: getField(5),
		PayloadChecksum: binary.LittleEndian.Uint32(fields[6*8:]), IsSealed: fields[len(fields)-1] != 0,
	}, true
}

// hasValidPayload checks the batch's payload in its segment's content.
func (h batchHeader) hasValidPayload(content []byte) bool {
	payload := content[h.Address.Offset+batchHeaderBytes:]
	return h.PayloadBytes <= uint64(len(payload)) && computeChecksum(payload[:h.PayloadBytes]) == h.PayloadChecksum
}

// newDecoder requires hasValidPayload.
func (h batchHeader) newDecoder(content []byte) decoder {
	start := h.Address.Offset + batchHeaderBytes
	return decoder{data: content[:start+int64(h.PayloadBytes)], offset: int(start)}
}

// finishPayload describes the payload that follows the header's space in buffer, and pads buffer to whole blocks.
func (h *batchHeader) finishPayload(buffer []byte) []byte {
	payload := buffer[batchHeaderBytes:]
	h.PayloadBytes, h.PayloadChecksum = uint64(len(payload)), computeChecksum(payload)
	return append(buffer, zeroBlock[:roundUpToBlock(int64(len(buffer)))-int64(len(buffer))]...)
}

// mutation is the stored form of a Write. A batch's payload is a series of them.
type mutation struct {
	shard          ids.ShardID
	moveTo         ids.ShardID
	clear          bool
	deleteMetadata bool
	metadata       []byte
	reset          *ids.EntryID
	entries        []*raftpb.Entry
	hardState      *HardState
	// truncate includes the term, because a replay may start after that entry.
	truncate *ids.EntryID

	// packed locates the entries of a replayed mutation, which has no others.
	packed   *packedIndex
	sequence uint64 // counts the group's mutations; not stored
}

// A mutation starts with its shard and a set of these flags. The flagged
// fields follow in this order. All numbers are unsigned varints.
const (
	flagClear = 1 << iota
	flagMetadata
	flagReset
	flagEntries
	flagHardState
	flagTruncate
	flagMove
	flagDeleteMetadata // the only one beyond the varint's first byte
	flagLimit
)

// extent locates the data of one entry inside a buffer or a segment.
type extent struct {
	offset   int64
	length   uint32
	checksum uint32
}

func (e extent) end() int64 { return e.offset + int64(e.length) }

func newExtent(data []byte, offset int) extent {
	return extent{offset: int64(offset), length: uint32(len(data)), checksum: computeChecksum(data)}
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// appendTo appends the encoded m to buffer and its entries' extents to extents.
func (m *mutation) appendTo(buffer []byte, extents []extent) ([]byte, []extent) {
	buffer = appendNumbers(buffer, uint64(m.shard))
	flagsOffset := len(buffer)
	if m.deleteMetadata {
		buffer = appendNumbers(buffer, flagDeleteMetadata)
	} else {
		buffer = append(buffer, 0)
	}
	if m.clear {
		buffer[flagsOffset] |= flagClear
	}
	if m.metadata != nil {
		buffer[flagsOffset] |= flagMetadata
		buffer = append(appendNumbers(buffer, uint64(len(m.metadata))), m.metadata...)
	}
	if m.reset != nil {
		buffer[flagsOffset] |= flagReset
		buffer = appendNumbers(buffer, uint64(m.reset.Term), uint64(m.reset.Index))
	}
	if len(m.entries) > 0 {
		buffer[flagsOffset] |= flagEntries
		buffer = appendNumbers(buffer, m.entries[0].GetIndex(), uint64(len(m.entries)))
		for _, entry := range m.entries {
			buffer = appendNumbers(buffer, entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.Data)))
			extents = append(extents, newExtent(entry.Data, len(buffer)))
			buffer = append(buffer, entry.Data...)
		}
	}
	if m.hardState != nil {
		buffer[flagsOffset] |= flagHardState
		buffer = appendNumbers(buffer, uint64(m.hardState.Term), uint64(m.hardState.Vote), uint64(m.hardState.Commit))
	}
	if m.truncate != nil {
		buffer[flagsOffset] |= flagTruncate
		buffer = appendNumbers(buffer, uint64(m.truncate.Term), uint64(m.truncate.Index))
	}
	if m.moveTo != 0 {
		buffer[flagsOffset] |= flagMove
		buffer = appendNumbers(buffer, uint64(m.moveTo))
	}
	return buffer, extents
}

// decoder reads mutations from data[offset:]. Its results alias data.
type decoder struct {
	data        []byte
	offset      int
	isMalformed bool
}

func (d *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.data[d.offset:])
	if length <= 0 {
		d.isMalformed = true
		return 0
	}
	d.offset += length
	return number
}

func (d *decoder) readBytes() []byte {
	length := d.readNumber()
	if length > uint64(len(d.data)-d.offset) {
		d.isMalformed = true
		return nil
	}
	start := d.offset
	d.offset += int(length)
	return d.data[start:d.offset]
}

func (d *decoder) readEntryID() *ids.EntryID {
	return &ids.EntryID{Term: ids.Term(d.readNumber()), Index: ids.Index(d.readNumber())}
}

// readMutation is the inverse of appendTo.
func (d *decoder) readMutation() (m mutation, extents []extent, err error) {
	m, slots, err := d.readLocations(nil)
	for _, s := range slots {
		m.entries = append(m.entries, newEntry(uint64(s.index), uint64(s.term), s.entryType, d.data[s.extent.offset:s.extent.end()]))
		extents = append(extents, s.extent)
	}
	return m, extents, err
}

// readLocations returns a mutation without its entries, whose locations it appends to slots.
func (d *decoder) readLocations(slots []uncachedSlot) (m mutation, _ []uncachedSlot, err error) {
	start := d.offset
	m.shard = ids.ShardID(d.readNumber())
	flags := d.readNumber()
	m.clear, m.deleteMetadata = flags&flagClear != 0, flags&flagDeleteMetadata != 0
	if flags&flagMetadata != 0 {
		m.metadata = d.readBytes()
	}
	if flags&flagReset != 0 {
		m.reset = d.readEntryID()
	}
	if flags&flagEntries != 0 {
		index, count := d.readNumber(), d.readNumber()
		d.isMalformed = d.isMalformed || index == 0 || index+count < index
		for ; count > 0 && !d.isMalformed; index, count = index+1, count-1 {
			s := slot{term: ids.Term(d.readNumber()), entryType: raftpb.EntryType(d.readNumber())}
			data := d.readBytes()
			s.extent = newExtent(data, d.offset-len(data))
			slots = append(slots, uncachedSlot{s, ids.Index(index)})
		}
	}
	if flags&flagHardState != 0 {
		m.hardState = &HardState{ids.Term(d.readNumber()), ids.ReplicaID(d.readNumber()), ids.Index(d.readNumber())}
	}
	if flags&flagTruncate != 0 {
		m.truncate = d.readEntryID()
	}
	if flags&flagMove != 0 {
		m.moveTo = ids.ShardID(d.readNumber())
		d.isMalformed = d.isMalformed || m.moveTo <= m.shard
	}
	if d.isMalformed || flags >= flagLimit {
		return mutation{}, nil, fmt.Errorf("%w: malformed record at offset %d", ErrCorrupt, start)
	}
	return m, slots, nil
}

// newEntry allocates an entry together with the fields that it points to.
func newEntry(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	storage := &struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}{index: index, term: term, entryType: entryType}
	entry := &storage.entry
	entry.Index, entry.Term, entry.Type = &storage.index, &storage.term, &storage.entryType
	if len(data) > 0 {
		entry.Data = data[:len(data):len(data)]
	}
	return entry
}
