package watch

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// cohortSet holds the subscriptions of a feed that are all at one index, and so need not
// each record it. A reply then takes time only for those that it has events for.
// Each is its watcher's only subscription, and has one position.
type cohortSet struct {
	// position covers the ranges of all cohorts. Its index and nodeIDs, and progress, apply to every member.
	position
	progress progress
	// cohorts is sorted by range.
	cohorts []*cohort
}

// cohort is the members of a cohortSet whose requests are equal, so that they get equal responses.
type cohort struct {
	codec           cursorCodec
	members         []member
	responseTime    time.Duration
	hasEndedMembers bool
	// bounds backs codec.watched, if that fits. Each reply compares it.
	bounds [96]byte
}

// member has all that a response usually needs, which spares the cache misses of a visit to the watcher.
type member struct {
	subscription *subscription
	stream       *Stream
	watchID      uint64
	// allowance is the rest of Watcher.grantedCost.
	allowance int
}

// grantAllowance lets the cohort respond for a watcher that has sent all events up to the set's position.
func (m *member) grantAllowance(reached progress) {
	if w := m.subscription.watcher; len(w.pending) == 0 && w.isEstablished && w.deliveredProgress.completeBefore <= reached.completeBefore {
		m.allowance = w.window.getAllowance(w.stream.windowCost)
		w.grantedCost = m.allowance
	}
}

// revokeAllowance tells the watcher what has been sent for it.
func (m *member) revokeAllowance() {
	if w := m.subscription.watcher; m.allowance > 0 {
		w.window.addCost(w.grantedCost-m.allowance, w.stream.windowCost) // too little to report
		w.delivered, w.deliveredProgress = w.listPositions(w.delivered), maxProgress(w.deliveredProgress, w.findLeastProgress())
		w.deliveryTime, w.grantedCost, m.allowance = max(w.deliveryTime, m.subscription.cohort.responseTime), 0, 0
	}
}

// tryAdd reports whether s has become a member.
func (c *cohortSet) tryAdd(s *subscription) bool {
	added := s.positions[0]
	if len(s.positions) > 1 || len(s.watcher.subscriptions) > 1 || len(c.cohorts) > 0 && added.index != c.index {
		return false
	}
	if len(c.cohorts) == 0 {
		c.position, c.progress = added, progress{} // That of s may come from a parent with other keys.
	}
	w := s.watcher
	index, exists := slices.BinarySearchFunc(c.cohorts, w.codec, func(other *cohort, codec cursorCodec) int {
		a, b := other.codec.watched, codec.watched
		return cmp.Or(bytes.Compare(a.Start, b.Start), bytes.Compare(a.End, b.End), cmp.Compare(other.codec.seed, codec.seed))
	})
	if !exists {
		created := &cohort{codec: w.codec, responseTime: w.deliveryTime}
		bounds := append(append(created.bounds[:0], added.Start...), added.End...)
		created.codec.watched = keys.Range{Start: bounds[:len(added.Start)], End: bounds[len(added.Start):]}
		c.Range, c.cohorts = c.Extend(added.Range), slices.Insert(c.cohorts, index, created)
	}
	s.cohort = c.cohorts[index]
	s.cohort.members = append(s.cohort.members, member{subscription: s, stream: w.stream, watchID: w.id})
	return true
}

// removeLast returns nil if no member is left.
func (c *cohortSet) removeLast() *subscription {
	for len(c.cohorts) > 0 {
		last := c.cohorts[len(c.cohorts)-1]
		removed := last.members[len(last.members)-1]
		if last.members = slices.Delete(last.members, len(last.members)-1, len(last.members)); len(last.members) == 0 {
			c.cohorts = slices.Delete(c.cohorts, len(c.cohorts)-1, len(c.cohorts))
		}
		if s := removed.subscription; s.feed != nil {
			removed.revokeAllowance()
			s.copySharedPosition()
			s.cohort = nil
			return s
		}
	}
	return nil
}

// copySharedPosition must precede each use of a member's positions or progress.
func (s *subscription) copySharedPosition() {
	if s.cohort != nil && s.feed.current.index >= s.positions[0].index {
		s.setPosition(s.feed.current.position, s.feed.current.progress)
	}
}

func (s *subscription) setPosition(shared position, reached progress) {
	s.positions[0].index, s.positions[0].nodeIDs, s.progress = shared.index, shared.nodeIDs, maxProgress(s.progress, reached)
}

// applyChanges requires changes that cover the set's range, from its index on.
func (c *cohortSet) applyChanges(h *Hub, changes *changeBatch, now time.Duration) {
	const prefetchDistance = 8
	next, reached := changes.advancePositions(positions{c.position})[0], maxProgress(c.progress, changes.getProgress())
	hasEmptyCohorts, byKey := false, changes.byKey
	for index, visited := range c.cohorts {
		if index+prefetchDistance < len(c.cohorts) {
			prefetch.Object(c.cohorts[index+prefetchDistance])
			prefetch.Object(&c.cohorts[index+prefetchDistance/2].members[0])
		}
		if visited.hasEndedMembers {
			visited.members = slices.DeleteFunc(visited.members, func(m member) bool { return m.subscription.feed == nil })
			visited.hasEndedMembers, hasEmptyCohorts = false, hasEmptyCohorts || len(visited.members) == 0
		}
		for len(byKey) > 0 && bytes.Compare(changes.events[byKey[0]].key, visited.codec.watched.Start) < 0 {
			byKey = byKey[1:]
		}
		h.eventsBuffer = changes.appendEvents(h.eventsBuffer[:0], byKey, positions{{Range: visited.codec.watched, index: c.index}})
		if len(h.eventsBuffer) > 0 || now-visited.responseTime >= progressInterval {
			visited.sendResponse(h, h.eventsBuffer, next, reached, now)
		}
	}
	if c.position, c.progress = next, reached; hasEmptyCohorts {
		c.removeEmptyCohorts()
	}
}

func (c *cohortSet) removeEmptyCohorts() {
	if c.cohorts = slices.DeleteFunc(c.cohorts, func(other *cohort) bool { return len(other.members) == 0 }); len(c.cohorts) > 0 {
		c.Range = c.cohorts[0].codec.watched
	}
	for _, remaining := range c.cohorts {
		c.Range = c.Extend(remaining.codec.watched)
	}
}

// sendResponse precedes the set's advance to next, so a watcher that takes no events is suspended before them.
func (c *cohort) sendResponse(h *Hub, events []byte, next position, reached progress, now time.Duration) {
	response := h.encodeResponse(events, c.codec, positions{next}, reached.completeBefore)
	cost := getResponseCost(response)
	for index := range c.members {
		m := &c.members[index]
		if cost < m.allowance && m.stream.hasRoom() {
			m.allowance -= cost
			h.responseCount++
			m.stream.addUpdate(Update{WatchID: m.watchID, Response: response})
			continue
		}
		m.revokeAllowance()
		if s := m.subscription; s.watcher.addEvents(response[:len(events):len(events)]) {
			s.setPosition(next, reached)
			s.watcher.respond(now)
			m.grantAllowance(reached)
		}
	}
	c.responseTime = now
}
