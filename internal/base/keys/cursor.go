package keys

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

const (
	// MaxBoundBytes is the length of the longest scan bound that is no cursor: the successor of the longest key.
	MaxBoundBytes = 4<<10 + 1
	// MaxCursorBytes exceeds the length of every encoded Cursor.
	MaxCursorBytes = 3 * MaxBoundBytes

	cursorMarker = "\x00cursor1:"
	// cursorHeaderBytes hold SnapshotID, Digest, the length of LastKey, and that of its common prefix with Start.
	cursorHeaderBytes = 8 + 8 + 2 + 2
)

// Cursor is the position of a scan inside a partition that it reads from one snapshot.
// It is encoded as a scan bound, so a caller that passes next_start back needs no other field.
type Cursor struct {
	// The earlier pages covered the partition's keys from Start through LastKey.
	Start, LastKey []byte
	// Digest summarizes the records that they returned.
	Digest uint64
	// SnapshotID names the snapshot on the node that served them.
	SnapshotID uint64
}

// Encode takes the key that follows LastKey in the snapshot. A release without cursors reads
// the result as a key, so it sorts between the two, or else is too long for that release.
// It is valid UTF-8 if LastKey is.
func (c Cursor) Encode(nextKey []byte) []byte {
	paddingBytes := 0
	if suffix, ok := bytes.CutPrefix(nextKey, c.LastKey); ok {
		if paddingBytes = len(suffix) - len(bytes.TrimLeft(suffix, "\x00")); paddingBytes == len(suffix) {
			paddingBytes = MaxBoundBytes - len(c.LastKey)
		}
	}
	encoded := append(append(bytes.Clone(c.LastKey), make([]byte, paddingBytes)...), cursorMarker...)

	commonBytes := 0
	for commonBytes < min(len(c.Start), len(c.LastKey)) && c.Start[commonBytes] == c.LastKey[commonBytes] {
		commonBytes++
	}
	order := binary.BigEndian
	payload := order.AppendUint64(order.AppendUint64(nil, c.SnapshotID), c.Digest)
	payload = order.AppendUint16(order.AppendUint16(payload, uint16(len(c.LastKey))), uint16(commonBytes))
	payload = append(payload, c.Start[commonBytes:]...)
	return base64.RawURLEncoding.AppendEncode(encoded, order.AppendUint32(payload, computeCursorChecksum(encoded, payload)))
}

// DecodeCursor returns false for a bound that is a plain key. LastKey aliases bound.
func DecodeCursor(bound []byte) (_ Cursor, ok bool) {
	markerOffset := bytes.LastIndex(bound, []byte(cursorMarker))
	if markerOffset < 0 || len(bound) > MaxCursorBytes {
		return Cursor{}, false
	}
	prefix, order := bound[:markerOffset+len(cursorMarker)], binary.BigEndian
	payload, err := base64.RawURLEncoding.AppendDecode(nil, bound[len(prefix):])
	end := len(payload) - crc32.Size
	if err != nil || end < cursorHeaderBytes || order.Uint32(payload[end:]) != computeCursorChecksum(prefix, payload[:end]) {
		return Cursor{}, false
	}
	keyBytes, commonBytes := int(order.Uint16(payload[16:])), int(order.Uint16(payload[18:]))
	if keyBytes > markerOffset || commonBytes > keyBytes || bytes.IndexByte(bound[:commonBytes], PartitionSeparator) < 0 {
		return Cursor{}, false
	}
	return Cursor{
		Start: append(bound[:commonBytes:commonBytes], payload[cursorHeaderBytes:end]...), LastKey: bound[:keyBytes:keyBytes],
		SnapshotID: order.Uint64(payload), Digest: order.Uint64(payload[8:]),
	}, true
}

// StripCursor returns the plain key at which a scan from bound starts. A scan from that key reads a new snapshot.
func StripCursor(bound []byte) []byte {
	if cursor, ok := DecodeCursor(bound); ok {
		return Successor(cursor.LastKey)
	}
	return bound
}

func computeCursorChecksum(prefix, payload []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(prefix), crc32.IEEETable, payload)
}
