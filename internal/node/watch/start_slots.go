package watch

import "github.com/finchline/splitkv/internal/protocol/peerpb"

// A replica holds a start while it lacks a lease or a read barrier. So the starts of one shard take only half
// of the readBudget. Those without records take none of it, and their bound spares the replica's Raft queue.
const maxStartsWithRecords, maxStartsWithoutRecords = maxReservedBytes / minReservedBytes / 2, 64

// startSlots admits the searches of one kind of start in one shard, in order. It exists while one is running.
type startSlots struct {
	key       feedKey
	freeCount int
	waiting   []*poller
	// isStalled means that a replica has held a start and then refused it, and none has served one since.
	// The starts then expect no page, and take nothing of the readBudget, which several such shards would fill.
	isStalled bool
}

// setStalled does nothing if s is nil.
func (s *startSlots) setStalled(isStalled bool) {
	if s != nil {
		s.isStalled = isStalled
	}
}

func getStartLimit(kind peerpb.WatchQuery_Kind) int {
	if kind == peerpb.WatchQuery_KIND_START {
		return maxStartsWithoutRecords
	}
	return maxStartsWithRecords
}

// acquireStartSlot reports whether p has one. If not, it polls again once it does.
func (p *poller) acquireStartSlot() bool {
	if p.slots != nil {
		return true
	}
	h, key := p.feed.hub, feedKey{kind: p.feed.kind, shard: p.first.findShard()}
	slots := h.startSlots[key]
	if slots == nil {
		slots = &startSlots{key: key, freeCount: getStartLimit(key.kind)}
		h.startSlots[key] = slots
	}
	if slots.freeCount == 0 {
		slots.waiting = append(slots.waiting, p)
		return false
	}
	slots.freeCount--
	p.slots = slots
	return true
}

// releaseStartSlot does nothing unless p has one.
func (p *poller) releaseStartSlot() {
	h, slots := p.feed.hub, p.slots
	switch p.slots = nil; {
	case slots == nil:
	case len(slots.waiting) > 0:
		next := slots.waiting[0]
		slots.waiting[0], slots.waiting, next.slots = nil, slots.waiting[1:], slots
		h.queue.Post(next.poll)
	default:
		if slots.freeCount++; slots.freeCount == getStartLimit(slots.key.kind) {
			delete(h.startSlots, slots.key)
		}
	}
}
