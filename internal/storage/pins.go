package storage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

const (
	// No request extends a pin beyond maxPinAge, or beyond maxLowDiskPinAge while the disk is low.
	maxPinAge        = time.Hour
	maxLowDiskPinAge = 10 * time.Second
	maxPinCount      = 4096
)

// pinState also orders pins for eviction, lowest first.
type pinState int

const (
	// pinFinished serves only a retry of the last request, whose response may get lost.
	pinFinished pinState = iota
	// pinUnused has not been continued yet, and may never be.
	pinUnused
	pinContinued
)

// pinTimeouts holds how long a pin in each state waits for its reader to advance.
var pinTimeouts = [...]time.Duration{pinFinished: 10 * time.Second, pinUnused: 30 * time.Second, pinContinued: 5 * time.Minute}

// Pins keeps a node's snapshots between the requests of reads that take several.
// It may drop one at any time, and drops those of a store that closes. It is safe for concurrent use.
type Pins struct {
	runtime env.Runtime
	// maxRetainedBytes bounds the memory tables that only pins keep alive. The last pin in eviction order may exceed it alone.
	maxRetainedBytes int64

	mu   sync.Mutex // acquired after Store.mu
	byID map[uint64]pin
}

type pin struct {
	id       uint64
	snapshot *Snapshot
	keyRange keys.Range
	state    pinState
	// position is the highest key from which a request has continued, and advanceTime when it first did.
	position                  []byte
	creationTime, advanceTime time.Duration
}

func (p pin) getExpiry(isDiskLow bool) time.Duration {
	if isDiskLow {
		return p.creationTime + maxLowDiskPinAge
	}
	return min(p.advanceTime+pinTimeouts[p.state], p.creationTime+maxPinAge)
}

// Add pins snapshot, which holds the records of keyRange, under a new ID, which is not zero.
// The caller must still close snapshot.
func (p *Pins) Add(snapshot *Snapshot, keyRange keys.Range) (id uint64) {
	// A random ID matches no pin of another node or an earlier process.
	id = p.runtime.Uint64() | 1
	store := snapshot.files.store
	store.mu.Lock()
	defer store.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !store.isClosed {
		now := p.runtime.Elapsed()
		p.byID[id] = pin{id: id, snapshot: snapshot.clone(), keyRange: keyRange, state: pinUnused, creationTime: now, advanceTime: now}
	}
	return id
}

// Open returns the pinned snapshot, which the caller must close, or nil if id names none that holds key.
// Only a key above all earlier ones renews the pin.
func (p *Pins) Open(id uint64, key []byte) *Snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	pinned, ok := p.byID[id]
	if !ok || !pinned.keyRange.Contains(key) {
		return nil
	}
	if pinned.state != pinFinished && bytes.Compare(key, pinned.position) > 0 {
		pinned.state, pinned.position, pinned.advanceTime = pinContinued, bytes.Clone(key), p.runtime.Elapsed()
		p.byID[id] = pinned
	}
	return pinned.snapshot.clone()
}

// MarkFinished keeps the pin only for a retry of its read's last request.
func (p *Pins) MarkFinished(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pinned, ok := p.byID[id]; ok {
		pinned.state = pinFinished
		p.byID[id] = pinned
	}
}

// Remove drops the pin, if it exists.
func (p *Pins) Remove(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pinned, ok := p.byID[id]; ok {
		delete(p.byID, id)
		pinned.snapshot.Close()
	}
}

// Trim enforces the timeouts and limits.
// It does not block, and should be called several times a second.
func (p *Pins) Trim(isDiskLow bool) {
	now, retainedBytes, isRetained := p.runtime.Elapsed(), int64(0), map[*memtable.Table]bool{}
	for index, pinned := range p.listByPriority() {
		tables, addedBytes := pinned.snapshot.listFlushedTables(), int64(0)
		for _, table := range tables {
			if !isRetained[table] {
				addedBytes += table.ByteCount()
			}
		}
		exceedsMemory := index > 0 && addedBytes > 0 && retainedBytes+addedBytes > p.maxRetainedBytes
		if exceedsMemory || index >= maxPinCount || now > pinned.getExpiry(isDiskLow) {
			p.Remove(pinned.id)
			continue
		}
		retainedBytes += addedBytes
		for _, table := range tables {
			isRetained[table] = true
		}
	}
}

// removeStore follows the start of the store's Close, which waits for its snapshots.
func (p *Pins) removeStore(store *Store) {
	for _, pinned := range p.listByPriority() {
		if pinned.snapshot.files.store == store {
			p.Remove(pinned.id)
		}
	}
}

// listByPriority returns the pin to evict last first, in an order that a simulation can repeat.
func (p *Pins) listByPriority() []pin {
	p.mu.Lock()
	pins := slices.Collect(maps.Values(p.byID))
	p.mu.Unlock()
	slices.SortFunc(pins, func(a, b pin) int {
		return cmp.Or(cmp.Compare(b.state, a.state), cmp.Compare(b.advanceTime, a.advanceTime), cmp.Compare(a.id, b.id))
	})
	return pins
}

// clone returns another handle of the same state, which must be closed too.
func (s *Snapshot) clone() *Snapshot {
	copied := *s
	copied.views = append(copied.viewArray[:0], s.views...)
	s.files.Acquire()
	return &copied
}

// listFlushedTables returns the snapshot's memory tables that its store no longer holds. They have no writer.
func (s *Snapshot) listFlushedTables() (tables []*memtable.Table) {
	store := s.files.store
	store.mu.Lock()
	current := store.buffer.AppendViews(nil)
	store.mu.Unlock()
	for _, view := range s.views {
		table := view.GetTable()
		if table != nil && !slices.ContainsFunc(current, func(other memtable.View) bool { return other.GetTable() == table }) {
			tables = append(tables, table)
		}
	}
	return tables
}
