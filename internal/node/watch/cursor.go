package watch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// position says how far a watch has come for a range of keys.
type position struct {
	keys.Range
	// index is the last entry whose changes have been taken. It is zero until the watch has started there.
	index ids.Index
	// nodeIDs is immutable, and lists nodes that should have the next entry, even if the shard has since left them.
	nodeIDs []uint64
}

// positions covers one range, in key order and without a gap. Only the last may have the index zero.
type positions []position

func (p positions) getRange() keys.Range { return keys.Range{Start: p[0].Start, End: p[len(p)-1].End} }

func (p positions) isStarted() bool { return p[len(p)-1].index != 0 }

// getOldest returns the first position with the lowest index.
func (p positions) getOldest() position {
	return slices.MinFunc(p, func(a, b position) int { return cmp.Compare(a.index, b.index) })
}

// findIndex returns the index of key, which p must contain.
func (p positions) findIndex(key []byte) ids.Index {
	return p[sort.Search(len(p)-1, func(i int) bool { return bytes.Compare(p[i+1].Start, key) > 0 })].index
}

// intersect returns a copy of the part of p that lies in within.
func (p positions) intersect(within keys.Range) (part positions) {
	for _, next := range p {
		if next.Range = next.Intersect(within); !next.IsEmpty() {
			part = append(part, next)
		}
	}
	return part
}

// coalesce joins the neighbors that differ only in their ranges, in place.
func (p positions) coalesce() positions {
	joined := p[:1]
	for _, next := range p[1:] {
		if last := &joined[len(joined)-1]; last.index == next.index && slices.Equal(last.nodeIDs, next.nodeIDs) {
			last.End = next.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// cursorCodec encodes the cursors of one request in one cluster.
type cursorCodec struct {
	watched keys.Range
	// seed is the checksum of the cluster's ID and the request.
	seed uint32
}

func newCursorCodec(clusterID string, request *pb.WatchRequest) cursorCodec {
	scope := fmt.Appendf(nil, "%x %x %x %t", clusterID, request.Start, request.End, request.IncludeExisting)
	return cursorCodec{keys.Range{Start: request.Start, End: request.End}, crc32.ChecksumIEEE(scope)}
}

// encode reuses the memory of buffer, which may be nil.
func (c cursorCodec) encode(buffer []byte, p positions) []byte {
	const positionsField = 1 // of statepb.WatchCursor
	encoded := buffer[:0]
	for count, next := range p {
		stored := statepb.WatchCursor_Position{Index: uint64(next.index), NodeIds: next.nodeIDs}
		if count > 0 { // The request has the first.
			stored.Start = next.Start
		}
		size := stored.SizeVT()
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, positionsField, protowire.BytesType), uint64(size))
		encoded = append(encoded, make([]byte, size)...)
		_, _ = stored.MarshalToSizedBufferVT(encoded) // cannot fail, and fills the end
	}
	return binary.LittleEndian.AppendUint32(encoded, crc32.Update(c.seed, crc32.IEEETable, encoded))
}

// countPositions returns at least the number of positions that decode would allocate.
func countPositions(encoded []byte) (count int) {
	for range rpc.ListFields(encoded[:max(len(encoded)-crc32.Size, 0)]) {
		count++
	}
	return count
}

// decode returns nil unless encode can have returned encoded. An empty cursor is that of a new watch.
func (c cursorCodec) decode(encoded []byte) (decoded positions) {
	if len(encoded) == 0 {
		return positions{{Range: c.watched}}
	}
	var cursor statepb.WatchCursor
	length := len(encoded) - crc32.Size
	if length < 0 || crc32.Update(c.seed, crc32.IEEETable, encoded[:length]) != binary.LittleEndian.Uint32(encoded[length:]) ||
		cursor.UnmarshalVT(encoded[:length]) != nil {
		return nil
	}
	decoded = slices.Grow(decoded, len(cursor.Positions))
	for count, stored := range cursor.Positions {
		next := position{Range: c.watched, index: ids.Index(stored.Index), nodeIDs: stored.NodeIds}
		if count > 0 {
			previous := &decoded[count-1]
			if previous.index == 0 || bytes.Compare(stored.Start, previous.Start) <= 0 || !previous.Contains(stored.Start) {
				return nil
			}
			previous.End, next.Start = stored.Start, stored.Start
		}
		if len(next.nodeIDs) > maxNodeIDs || next.index > math.MaxInt64 {
			return nil
		}
		decoded = append(decoded, next)
	}
	return decoded
}
