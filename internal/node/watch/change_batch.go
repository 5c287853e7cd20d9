package watch

import (
	"bytes"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// changeBatch is a served reply, indexed so that each subscription finds its events without a look at the others.
type changeBatch struct {
	*peerpb.WatchReply
	covered   keys.Range
	memberIDs []uint64
	// events is in log order.
	events []encodedEvent
	// byKey has the indexes of events, sorted by their keys.
	byKey []int
	// rangeDeletes has the indexes of those events, which byKey omits.
	rangeDeletes []int
	// selectedEvents follow selectedPosition, unless its index is zero.
	selectedPosition position
	selectedEvents   []byte
	selectedIndexes  []int
}

// encodedEvent aliases a reply.
type encodedEvent struct {
	// field is the event as a field of a pb.WatchResponse.
	field, key, rangeEnd []byte
}

// indexReply reports whether reply is well-formed. releaseReply must follow.
func (b *changeBatch) indexReply(reply *peerpb.WatchReply) bool {
	b.WatchReply, b.covered = reply, keys.Range{Start: reply.Start, End: reply.End}
	for _, member := range reply.Shard.Replicas {
		b.memberIDs = append(b.memberIDs, member.NodeId)
	}
	var record pb.Record
	for rest := reply.Events; len(rest) > 0; record = (pb.Record{}) {
		var field rpc.Field
		length, event := field.Parse(rest), pb.WatchEvent{Record: &record}
		if length < 0 || event.UnmarshalVTUnsafe(field.Content) != nil {
			return false
		}
		if event.Kind == pb.WatchEvent_KIND_DELETE_RANGE {
			b.rangeDeletes = append(b.rangeDeletes, len(b.events))
		} else {
			b.byKey = append(b.byKey, len(b.events))
		}
		b.events, rest = append(b.events, encodedEvent{rest[:length], record.Key, event.RangeEnd}), rest[length:]
	}
	slices.SortFunc(b.byKey, func(x, y int) int { return bytes.Compare(b.events[x].key, b.events[y].key) })
	return len(b.events) == len(reply.EventIndexes)
}

// releaseReply keeps only the buffers.
func (b *changeBatch) releaseReply() {
	clear(b.events)
	*b = changeBatch{events: b.events[:0], byKey: b.byKey[:0], selectedIndexes: b.selectedIndexes}
}

// selectEvents returns the encoded events that follow p, in log order. The result is shared, and has no spare capacity.
func (b *changeBatch) selectEvents(p positions) []byte {
	if len(p) > 1 {
		return b.searchEvents(p)
	}
	if last := &b.selectedPosition; last.index != p[0].index || !bytes.Equal(last.Start, p[0].Start) || !bytes.Equal(last.End, p[0].End) {
		b.selectedPosition, b.selectedEvents = p[0], b.searchEvents(p)
	}
	return b.selectedEvents
}

func (b *changeBatch) searchEvents(p positions) []byte {
	first, _ := slices.BinarySearchFunc(b.byKey, p[0].Start, func(index int, key []byte) int { return bytes.Compare(b.events[index].key, key) })
	return slices.Clip(b.appendEvents(nil, b.byKey[first:], p))
}

// appendEvents is selectEvents, given the part of b.byKey from the start of p on.
func (b *changeBatch) appendEvents(events []byte, byKey []int, p positions) []byte {
	end, selected, byteCount := p[len(p)-1].End, append(b.selectedIndexes[:0], b.rangeDeletes...), 0
	for _, index := range byKey {
		event := &b.events[index]
		if len(end) > 0 && bytes.Compare(event.key, end) >= 0 {
			break
		}
		if ids.Index(b.EventIndexes[index]) > p.findIndex(event.key) {
			selected, byteCount = append(selected, index), byteCount+len(event.field)
		}
	}
	slices.Sort(selected)
	b.selectedIndexes = selected
	events = slices.Grow(events, byteCount)
	for _, index := range selected {
		event := &b.events[index]
		if _, isRangeDelete := slices.BinarySearch(b.rangeDeletes, index); !isRangeDelete {
			events = append(events, event.field...)
			continue
		}
		// Each position is clipped separately, because some may have passed the event.
		for _, part := range p.intersect(keys.Range{Start: event.key, End: event.rangeEnd}) {
			if ids.Index(b.EventIndexes[index]) > part.index {
				events = pb.NewDeleteRangeEvent(part.Range).AppendToResponse(events)
			}
		}
	}
	return events
}

// advancePositions moves p, in place, past the batch.
func (b *changeBatch) advancePositions(p positions) positions {
	for index := range p {
		next := &p[index]
		if next.index > ids.Index(b.ThroughIndex) {
			continue
		}
		// The members that the source knows are those of a later index, unless it is current.
		nodeIDs := b.memberIDs
		for _, node := range next.nodeIDs {
			if !b.IsCurrent && len(nodeIDs) < maxNodeIDs && !slices.Contains(nodeIDs, node) {
				nodeIDs = append(slices.Clip(nodeIDs), node)
			}
		}
		next.index, next.nodeIDs = ids.Index(b.ThroughIndex), nodeIDs
	}
	return p.coalesce()
}
