package keys

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// cursorHeaderBytes hold SnapshotID and Digest.
const cursorHeaderBytes = 8 + 8

// Cursor is the state of a scan inside a partition that it reads from one snapshot.
type Cursor struct {
	// Start is the partition's first key that the earlier pages covered.
	Start []byte
	// Digest summarizes the records that they returned.
	Digest uint64
	// SnapshotID names the snapshot on the node that served them. It is not zero.
	SnapshotID uint64
}

// Encode returns a cursor that is valid only for a scan from nextStart.
func (c Cursor) Encode(nextStart []byte) []byte {
	order := binary.BigEndian
	payload := append(order.AppendUint64(order.AppendUint64(nil, c.SnapshotID), c.Digest), c.Start...)
	return order.AppendUint32(payload, computeCursorChecksum(payload, nextStart))
}

// DecodeCursor returns false unless encoded is a cursor for a scan from nextStart. Start aliases encoded.
func DecodeCursor(encoded, nextStart []byte) (_ Cursor, ok bool) {
	end, order := len(encoded)-crc32.Size, binary.BigEndian
	if end < cursorHeaderBytes || order.Uint32(encoded[end:]) != computeCursorChecksum(encoded[:end], nextStart) {
		return Cursor{}, false
	}
	cursor := Cursor{Start: encoded[cursorHeaderBytes:end:end], SnapshotID: order.Uint64(encoded), Digest: order.Uint64(encoded[8:])}
	if cursor.SnapshotID == 0 || !bytes.Equal(Partition(cursor.Start), Partition(nextStart)) {
		return Cursor{}, false
	}
	return cursor, true
}

func computeCursorChecksum(payload, nextStart []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(payload), crc32.IEEETable, nextStart)
}
