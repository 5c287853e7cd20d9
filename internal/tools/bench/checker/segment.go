package checker

import (
	"math"
	"math/bits"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// maxSegmentEvents bounds the search. A full segment admits no request
	// until those in flight have ended, so that even the hottest key is checked.
	maxSegmentEvents = 32
	// maxWriteLifetime is the longest time from a write's start to its deadline.
	maxWriteLifetime = pb.MaxWriteDeadline
	endOfTime        = time.Duration(math.MaxInt64)
)

// segment is the history of one key since no request on it was in flight,
// with the unknown writes of earlier segments that may still take effect.
type segment struct {
	// state precedes the events.
	state        State
	events       []event
	pendingCount int
	// hasWrite is set if a write began in this segment.
	hasWrite bool
}

// checkEvents checks the segment and advances its state. Only unknown writes that
// may still take effect stay in it.
func (s *segment) checkEvents() *Violation {
	s.resolveUnknownPuts()
	search := search{events: s.events, fewestLeft: math.MaxInt}
	var required, optional uint64
	lastWriteStart := time.Duration(0)
	for index := range s.events {
		switch e := &s.events[index]; {
		case e.outcome == outcomeUnknown && e.write.Stamp == 0:
			optional |= 1 << index
		case e.outcome != outcomeUnknown && e.outcome != outcomeNoEffect:
			required |= 1 << index
			if e.outcome == outcomeApplied {
				lastWriteStart = max(lastWriteStart, e.start)
			}
		}
	}
	var violation *Violation
	search.extendOrder(s.state, required, optional)
	next := search.last
	if !search.isLinearizable {
		violation = newViolation(search.kind, "no order of %v is possible from state %+v", s.events, s.state)
		next = s.guessState()
	}
	s.events = slices.DeleteFunc(s.events, func(e event) bool {
		if e.outcome != outcomeUnknown {
			return true
		}
		if e.write.IfVersion != 0 {
			return e.write.IfVersion != next.Version || !next.IsPresent()
		}
		// A key can be absent again, but no write applies after one that
		// began past its deadline.
		return lastWriteStart > e.start+maxWriteLifetime
	})
	s.state, s.hasWrite = next, false
	return violation
}

// resolveUnknownPuts treats an unknown put that some answer shows as applied
// before that answer. Any other unknown put changed no answer so far.
func (s *segment) resolveUnknownPuts() {
	for index := range s.events {
		put := &s.events[index]
		if put.outcome != outcomeUnknown || put.write.Stamp == 0 {
			continue
		}
		for _, observer := range s.events {
			if observer.result.Stamp == put.write.Stamp && observer.end < put.end {
				put.outcome, put.result, put.end = outcomeApplied, observer.result, observer.end
			}
		}
	}
}

// guessState returns the last record that the store showed, which may expire at
// any time, so that one violation is not reported again for each later request.
func (s *segment) guessState() State {
	state, end := s.state, time.Duration(-1)
	for _, e := range s.events {
		if e.outcome != outcomeUnknown && e.outcome != outcomeNoEffect && e.end > end {
			state, end = State{e.result, Expiry{0, endOfTime - MaxExpiryDelay}}, e.end
		}
	}
	return state
}

// search looks for an order of events that respects real time and applyEvent.
// Sets of events are bit masks.
//
// Versions fix the order of writes, so valid orders differ only in whether the
// last record is gone at the end: a read that finds the key absent may precede
// a slow hold or follow its expiry. An order that leaves the record present is
// preferred, because that state can still lead to the other.
type search struct {
	events         []event
	isLinearizable bool
	last           State
	// kind is the failure of the attempt that ordered the most events.
	kind       Kind
	fewestLeft int
}

// extendOrder tries each event that can come next, until an order leaves the key present.
func (s *search) extendOrder(state State, required, optional uint64) {
	if required == 0 {
		s.isLinearizable, s.last = true, state
		return
	}
	firstEnd := endOfTime
	for rest := required; rest != 0; rest &= rest - 1 {
		firstEnd = min(firstEnd, s.events[bits.TrailingZeros64(rest)].end)
	}
	var changing uint64
	for candidates := required | optional; candidates != 0; candidates &= candidates - 1 {
		index := bits.TrailingZeros64(candidates)
		if s.events[index].start > firstEnd {
			continue
		}
		switch next, kind := applyEvent(state, &s.events[index]); {
		case kind == "" && next == state:
			// An event that changes nothing can go first in any valid order.
			s.extendOrder(state, required&^(1<<index), optional)
			return
		case kind == "":
			changing |= 1 << index
		case required&(1<<index) != 0 && bits.OnesCount64(required) < s.fewestLeft:
			s.kind, s.fewestLeft = kind, bits.OnesCount64(required)
		}
	}
	for ; changing != 0 && !s.last.IsPresent(); changing &= changing - 1 {
		index := bits.TrailingZeros64(changing)
		next, _ := applyEvent(state, &s.events[index])
		s.extendOrder(next, required&^(1<<index), optional&^(1<<index))
	}
}
