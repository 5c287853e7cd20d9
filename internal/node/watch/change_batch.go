package watch

import (
	"bytes"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// changeBatch is a served reply, indexed so that each subscription finds its events without a look at the others.
type changeBatch struct {
	*peerpb.WatchReply
	covered   keys.Range
	memberIDs []uint64
	// byKey has the positions of the events in Events, sorted by their keys.
	byKey []int
	// rangeDeletes has the positions of those events, which byKey omits.
	rangeDeletes []int
	// selectedEvents follow selectedPosition, unless its index is zero.
	selectedPosition position
	selectedEvents   []*pb.WatchEvent
}

func newChangeBatch(reply *peerpb.WatchReply) *changeBatch {
	b := &changeBatch{WatchReply: reply, covered: keys.Range{Start: reply.Start, End: reply.End}, byKey: make([]int, 0, len(reply.Events))}
	for _, member := range reply.Shard.Replicas {
		b.memberIDs = append(b.memberIDs, member.NodeId)
	}
	for index, event := range b.Events {
		if event.Kind == pb.WatchEvent_KIND_DELETE_RANGE {
			b.rangeDeletes = append(b.rangeDeletes, index)
		} else {
			b.byKey = append(b.byKey, index)
		}
	}
	slices.SortFunc(b.byKey, func(x, y int) int { return bytes.Compare(b.Events[x].Record.Key, b.Events[y].Record.Key) })
	return b
}

// selectEvents returns the events that follow p, in log order. The result is shared, and has no spare capacity.
func (b *changeBatch) selectEvents(p positions) []*pb.WatchEvent {
	if len(p) > 1 || p[0].index == 0 {
		return b.searchEvents(p)
	}
	if last := &b.selectedPosition; last.index != p[0].index || !bytes.Equal(last.Start, p[0].Start) || !bytes.Equal(last.End, p[0].End) {
		b.selectedPosition, b.selectedEvents = p[0], b.searchEvents(p)
	}
	return b.selectedEvents
}

func (b *changeBatch) searchEvents(p positions) (events []*pb.WatchEvent) {
	within := p.getRange()
	first, _ := slices.BinarySearchFunc(b.byKey, within.Start, func(index int, key []byte) int { return bytes.Compare(b.Events[index].Record.Key, key) })
	selected := append(make([]int, 0, 32), b.rangeDeletes...)
	for _, index := range b.byKey[first:] {
		key := b.Events[index].Record.Key
		if !within.Contains(key) {
			break
		}
		if ids.Index(b.EventIndexes[index]) > p.findIndex(key) {
			selected = append(selected, index)
		}
	}
	slices.Sort(selected)
	events = slices.Grow(events, len(selected))
	for _, index := range selected {
		event := b.Events[index]
		if event.Kind != pb.WatchEvent_KIND_DELETE_RANGE {
			events = append(events, event)
			continue
		}
		// Each position is clipped separately, because some may have passed the event.
		for _, part := range p.intersect(event.Range()) {
			if ids.Index(b.EventIndexes[index]) > part.index {
				events = append(events, pb.NewDeleteRangeEvent(part.Range))
			}
		}
	}
	return slices.Clip(events)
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
