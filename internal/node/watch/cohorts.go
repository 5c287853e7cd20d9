package watch

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// cohortSet holds the subscriptions of a feed that are all at one index, and so need not
// each record it. A reply then takes time only for those that it has events for.
// Each is its watcher's only subscription, and has one position.
type cohortSet struct {
	// position covers the ranges of all cohorts. Its index and nodeIDs, and logTime, apply to every member.
	position
	logTime ids.Timestamp
	// cohorts is sorted by range.
	cohorts []*cohort
}

// cohort is the members of a cohortSet that watch one range.
type cohort struct {
	keys.Range
	// members may also have some that have ended, until the next visit.
	members   []*subscription
	visitTime time.Duration
}

// tryAdd reports whether s has become a member.
func (c *cohortSet) tryAdd(s *subscription) bool {
	added := s.positions[0]
	if len(s.positions) > 1 || len(s.watcher.subscriptions) > 1 || len(c.cohorts) > 0 && added.index != c.index {
		return false
	}
	if len(c.cohorts) == 0 {
		c.position, c.logTime = added, s.logTime
	}
	index, exists := slices.BinarySearchFunc(c.cohorts, added.Range, func(other *cohort, r keys.Range) int {
		return cmp.Or(bytes.Compare(other.Start, r.Start), bytes.Compare(other.End, r.End))
	})
	if !exists {
		c.Range, c.cohorts = c.Extend(added.Range), slices.Insert(c.cohorts, index, &cohort{Range: added.Range})
	}
	s.cohortSet, c.cohorts[index].members = c, append(c.cohorts[index].members, s)
	return true
}

// removeLast returns nil if no member is left.
func (c *cohortSet) removeLast() *subscription {
	for len(c.cohorts) > 0 {
		last := c.cohorts[len(c.cohorts)-1]
		s := last.members[len(last.members)-1]
		if last.members = slices.Delete(last.members, len(last.members)-1, len(last.members)); len(last.members) == 0 {
			c.cohorts = slices.Delete(c.cohorts, len(c.cohorts)-1, len(c.cohorts))
		}
		if s.copySharedPosition(); s.feed != nil {
			s.cohortSet = nil
			return s
		}
	}
	return nil
}

// copySharedPosition must precede each use of a member's positions or logTime.
func (s *subscription) copySharedPosition() {
	if c := s.cohortSet; c != nil && c.index >= s.positions[0].index {
		s.setPosition(c.position, c.logTime)
	}
}

func (s *subscription) setPosition(shared position, logTime ids.Timestamp) {
	s.positions[0].index, s.positions[0].nodeIDs, s.logTime = shared.index, shared.nodeIDs, max(s.logTime, logTime)
}

// applyChanges requires changes that cover the set's range, from its index on.
func (c *cohortSet) applyChanges(changes *changeBatch, now time.Duration) {
	next, logTime := changes.advancePositions(positions{c.position})[0], max(c.logTime, ids.Timestamp(changes.LogTimeMicros))
	cohortCount := len(c.cohorts)
	c.cohorts = slices.DeleteFunc(c.cohorts, func(visited *cohort) bool {
		events := changes.selectEvents(positions{{Range: visited.Range, index: c.index}})
		if len(events) == 0 && now-visited.visitTime < progressInterval/4 {
			return false
		}
		visited.visitTime, visited.members = now, slices.DeleteFunc(visited.members, func(s *subscription) bool {
			// A watcher that takes no events is suspended at the set's position, which has not yet advanced.
			if s.feed == nil || !s.watcher.addEvents(events) {
				return true
			}
			s.setPosition(next, logTime)
			s.watcher.respond(now)
			return false
		})
		return len(visited.members) == 0
	})
	if c.position, c.logTime = next, logTime; len(c.cohorts) > 0 && len(c.cohorts) < cohortCount {
		c.Range = c.cohorts[0].Range
		for _, remaining := range c.cohorts {
			c.Range = c.Extend(remaining.Range)
		}
	}
}
