package checker

import (
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// MaxExpiryDelay is how long after its TTL a record may still be visible.
const MaxExpiryDelay = time.Second

// Stamp identifies one write of a key, and is stored in the value written.
// Zero stands for no value.
type Stamp uint32

// Record is what an answer shows of a key. The zero Record is an absent key.
type Record struct {
	Version ids.Version
	Stamp   Stamp
}

// Expiry bounds the instant at which a TTL ends: the store starts the TTL
// between a write's request and its response. The zero Expiry is no TTL.
type Expiry struct {
	Earliest, Latest time.Duration
}

// State is the state of a key. An absent key keeps its last Version.
type State struct {
	Record
	Expiry Expiry
}

// IsPresent reports whether the key has a value that was not yet seen to expire.
func (s State) IsPresent() bool { return s.Stamp != 0 }

// MayBeAbsent reports whether a request that ends at end may find no value.
func (s State) MayBeAbsent(end time.Duration) bool {
	return !s.IsPresent() || s.Expiry != Expiry{} && end >= s.Expiry.Earliest
}

func (s State) isOverdue(start time.Duration) bool {
	return s.Expiry != Expiry{} && start > s.Expiry.Latest+MaxExpiryDelay
}

// Write is a conditional put or delete of one key.
type Write struct {
	// IfVersion is the version that the key must have; zero means absent.
	IfVersion ids.Version
	// Stamp is zero for a delete.
	Stamp Stamp
	// TTL is allowed only where IfVersion is zero. Such a write, once expired,
	// leaves the key as it found it, so it can be ignored if nobody saw it.
	TTL time.Duration
}

type outcome uint8

const (
	outcomePending outcome = iota
	outcomeApplied
	// outcomeObserved is a read, or a conflict on this key.
	outcomeObserved
	outcomeFinal
	outcomeUnknown
	outcomeNoEffect
)

// event is one request's part in the history of one key.
type event struct {
	write      Write
	isWrite    bool
	outcome    outcome
	start, end time.Duration
	// result is the record written or observed.
	result Record
}

func (e event) String() string {
	outcome := [...]string{"pending", "applied", "observed", "final scan", "unknown", "no effect"}[e.outcome]
	request := "read"
	if e.isWrite {
		request = fmt.Sprintf("write%+v", e.write)
	}
	return fmt.Sprintf("[%v, %v] %s %s %+v", e.start, e.end, request, outcome, e.result)
}

// applyEvent is the sequential specification of a key. It returns the state
// after e, or why e is impossible in state.
func applyEvent(state State, e *event) (State, Kind) {
	if e.outcome == outcomeObserved || e.outcome == outcomeFinal {
		return applyObservation(state, e)
	}
	switch {
	case e.write.IfVersion == 0 && !state.MayBeAbsent(e.end):
		return state, DoubleHold
	case e.write.IfVersion != 0 && (!state.IsPresent() || state.Version != e.write.IfVersion):
		return state, LostWrite
	case e.write.IfVersion != 0 && state.isOverdue(e.start):
		return state, LateExpiry
	case e.outcome == outcomeUnknown: // a delete, whose version nobody can see
		return State{Record: Record{Version: state.Version}}, ""
	case e.result.Version <= state.Version:
		return state, RepeatedVersion
	}
	next := State{Record: e.result}
	if e.write.TTL > 0 {
		next.Expiry = Expiry{e.start + e.write.TTL, e.end + e.write.TTL}
	}
	return next, ""
}

func applyObservation(state State, e *event) (State, Kind) {
	outdated := StaleRead
	if e.outcome == outcomeFinal {
		outdated = LostWrite
	}
	switch seen := e.result; {
	case e.isWrite && seen.Version == e.write.IfVersion:
		return state, FalseConflict
	case seen.Stamp == 0 && state.MayBeAbsent(e.end):
		return State{Record: Record{Version: state.Version}}, ""
	case seen.Stamp == 0 && state.Expiry != Expiry{}:
		return state, EarlyExpiry
	case seen == state.Record && state.isOverdue(e.start):
		return state, LateExpiry
	case seen == state.Record:
		return state, ""
	case seen.Version < state.Version, seen.Version == state.Version && !state.IsPresent():
		return state, outdated
	case seen.Version == state.Version:
		return state, RepeatedVersion
	case seen.Stamp == state.Stamp:
		return state, RepeatedWrite
	default:
		return state, PhantomWrite
	}
}
