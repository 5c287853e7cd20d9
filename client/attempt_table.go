package client

import (
	"iter"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// attemptTable maps the ID of each unanswered attempt of a connection to its call. IDs ascend,
// and most attempts end in that order. So a ring holds the recent ones side by side, where
// a map would miss the processor's cache for each. The zero value is empty.
type attemptTable struct {
	// ring's length is zero or a power of two.
	ring      []tableAttempt
	ringCount int
	lastID    uint64
	// overdue holds the attempts whose slot a later one has taken.
	overdue map[uint64]*call
}

type tableAttempt struct {
	id   uint64
	call *call
}

func (t *attemptTable) getCount() int { return t.ringCount + len(t.overdue) }

func (t *attemptTable) getSlot(id uint64) *tableAttempt { return &t.ring[id&uint64(len(t.ring)-1)] }

func (t *attemptTable) isInRing(id uint64) bool {
	return t.ringCount > 0 && id != 0 && t.getSlot(id).id == id
}

// addAttempt returns the new attempt's ID, which is never zero.
func (t *attemptTable) addAttempt(c *call) uint64 {
	t.lastID++
	if previous := t.ring; 2*t.ringCount >= len(previous) {
		t.ring = make([]tableAttempt, max(2*len(previous), 4))
		for _, attempt := range previous {
			if attempt.call != nil {
				*t.getSlot(attempt.id) = attempt
			}
		}
	}
	slot := t.getSlot(t.lastID)
	switch {
	case slot.call == nil:
		t.ringCount++
	case t.overdue == nil:
		t.overdue = map[uint64]*call{slot.id: slot.call}
	default:
		t.overdue[slot.id] = slot.call
	}
	*slot = tableAttempt{t.lastID, c}
	return t.lastID
}

// findCall returns nil if the attempt has ended.
func (t *attemptTable) findCall(id uint64) *call {
	if t.isInRing(id) {
		return t.getSlot(id).call
	}
	return t.overdue[id]
}

// prefetchCall lets the cache misses of a batch of responses overlap.
func (t *attemptTable) prefetchCall(id uint64) { prefetch.Object(t.findCall(id)) }

func (t *attemptTable) removeAttempt(id uint64) {
	if t.isInRing(id) {
		*t.getSlot(id) = tableAttempt{}
		t.ringCount--
	} else {
		delete(t.overdue, id)
	}
}

// listCalls yields the call of each present attempt, unless that ends before its turn.
func (t *attemptTable) listCalls() iter.Seq[*call] {
	ids := make([]uint64, 0, len(t.ring)+len(t.overdue))
	for id := range t.overdue {
		ids = append(ids, id)
	}
	for _, attempt := range t.ring {
		ids = append(ids, attempt.id)
	}
	return func(yield func(*call) bool) {
		for _, id := range ids {
			if c := t.findCall(id); c != nil && !yield(c) {
				return
			}
		}
	}
}
