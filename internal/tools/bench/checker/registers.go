package checker

import (
	"time"

	"golang.org/x/sys/cpu"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// cell is 16 bytes and has no pointer, because a 25 GB shard has 90 million.
type cell struct {
	version ids.Version
	stamp   Stamp
	// segment indexes Registers.segments; zero means none.
	segment uint32
}

// Registers checks reads and conditional writes on a fixed set of keys, which
// it knows by index. All keys start absent.
type Registers struct {
	cells    []cell
	expiries []Expiry
	segments []segment
	free     []uint32
	// Neighbors in memory belong to other cores.
	_ cpu.CacheLinePad
}

// NewRegisters returns a checker of keyCount keys. Writes may have a TTL only
// if hasTTL is set.
func NewRegisters(keyCount int, hasTTL bool) *Registers {
	r := &Registers{cells: make([]cell, keyCount), segments: make([]segment, 1)}
	if hasTTL {
		r.expiries = make([]Expiry, keyCount)
	}
	return r
}

// GetKeyCount returns the number of keys.
func (r *Registers) GetKeyCount() int { return len(r.cells) }

// Preload sets a key's initial record. Calls for different keys may be concurrent.
func (r *Registers) Preload(key int, record Record) {
	r.cells[key] = cell{version: record.Version, stamp: record.Stamp}
}

// GetState returns the key's state when it last had no request in flight.
func (r *Registers) GetState(key int) State {
	state := State{Record: Record{r.cells[key].version, r.cells[key].stamp}}
	if r.expiries != nil {
		state.Expiry = r.expiries[key]
	}
	return state
}

// PrefetchKey starts to load what GetState will read.
func (r *Registers) PrefetchKey(key int) {
	prefetch.Value(&r.cells[key])
	if r.expiries != nil {
		prefetch.Value(&r.expiries[key])
	}
}

// IsChanging reports whether a write has begun since the state of GetState.
func (r *Registers) IsChanging(key int) bool { return r.segments[r.cells[key].segment].hasWrite }

// CanBegin reports whether the key admits another request.
func (r *Registers) CanBegin(key int) bool {
	return len(r.segments[r.cells[key].segment].events) < maxSegmentEvents
}

// Access is a request in flight on one key. Exactly one End call ends it, and
// that call returns a violation by any request of the same segment.
type Access struct {
	// Key is the index of the key.
	Key            int
	segment, event uint32
	// eventHint is stale once the segment has grown, so it serves only to prefetch.
	eventHint *event
}

// PrefetchAccess starts to load what an End call will read.
func (r *Registers) PrefetchAccess(access Access) {
	prefetch.Value(&r.cells[access.Key])
	prefetch.Object(&r.segments[access.segment])
	prefetch.Object(access.eventHint)
}

// BeginRead starts a read. CanBegin must hold.
func (r *Registers) BeginRead(key int, start time.Duration) Access {
	return r.beginEvent(key, event{start: start})
}

// BeginWrite starts a write. CanBegin must hold.
func (r *Registers) BeginWrite(key int, write Write, start time.Duration) Access {
	return r.beginEvent(key, event{write: write, isWrite: true, start: start})
}

// EndApplied ends a write that was acknowledged with version.
func (r *Registers) EndApplied(access Access, version ids.Version, end time.Duration) *Violation {
	stamp := r.segments[access.segment].events[access.event].write.Stamp
	return r.endEvent(access, outcomeApplied, Record{version, stamp}, end)
}

// EndObserved ends a read, or a write whose condition failed on this key.
func (r *Registers) EndObserved(access Access, record Record, end time.Duration) *Violation {
	return r.endEvent(access, outcomeObserved, record, end)
}

// EndUnknown ends a write that may still take effect.
func (r *Registers) EndUnknown(access Access) *Violation {
	return r.endEvent(access, outcomeUnknown, Record{}, endOfTime)
}

// EndWithoutEffect ends a request that neither changed nor showed the key.
func (r *Registers) EndWithoutEffect(access Access, end time.Duration) *Violation {
	return r.endEvent(access, outcomeNoEffect, Record{}, end)
}

// CheckFinal checks a record that was read after all other requests ended.
func (r *Registers) CheckFinal(key int, record Record, start, end time.Duration) *Violation {
	return r.endEvent(r.BeginRead(key, start), outcomeFinal, record, end)
}

func (r *Registers) beginEvent(key int, e event) Access {
	c := &r.cells[key]
	if c.segment == 0 {
		if last := len(r.free) - 1; last >= 0 {
			c.segment, r.free = r.free[last], r.free[:last]
			r.prefetchFreeSegments()
		} else {
			c.segment, r.segments = uint32(len(r.segments)), append(r.segments, segment{})
		}
		r.segments[c.segment].state = r.GetState(key)
	}
	s := &r.segments[c.segment]
	s.events = append(s.events, e)
	s.pendingCount++
	s.hasWrite = s.hasWrite || e.isWrite
	return Access{Key: key, segment: c.segment, event: uint32(len(s.events) - 1), eventHint: &s.events[len(s.events)-1]}
}

// prefetchFreeSegments prepares the next two calls of beginEvent.
func (r *Registers) prefetchFreeSegments() {
	if count := len(r.free); count >= 2 {
		prefetch.Object(&r.segments[r.free[count-2]])
		prefetch.Object(&r.segments[r.free[count-1]].events[:1][0])
	}
}

// endEvent only stores to the key's cell, which has left the CPU cache by now.
func (r *Registers) endEvent(access Access, outcome outcome, result Record, end time.Duration) *Violation {
	s := &r.segments[access.segment]
	e := &s.events[access.event]
	e.outcome, e.result, e.end = outcome, result, end
	if s.pendingCount--; s.pendingCount > 0 {
		return nil
	}
	violation := s.checkEvents()
	settled := cell{s.state.Version, s.state.Stamp, access.segment}
	if len(s.events) == 0 {
		r.free, settled.segment = append(r.free, access.segment), 0
	}
	r.cells[access.Key] = settled
	if r.expiries != nil {
		r.expiries[access.Key] = s.state.Expiry
	}
	return violation
}
