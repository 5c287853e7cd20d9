// Package txntable holds one shard's share of the transactions that span partitions:
// the intents that its partitions have prepared, with their locks, and the decisions of
// the attempts whose home it owns.
//
// Both usually last a few milliseconds. As rows, each would cost a write, a deletion and
// their compactions, and every request would need a second lookup. So they are replicated
// state in memory, which each flush stores whole. Unlike the retry table, a split divides it by key.
//
// The table also holds the writes whose events wait for an intent, and what restores need: fences, the links of past transactions, write guards and undone writes.
package txntable

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/google/btree"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const (
	// treeDegree is small, because the first change of a node after a Clone copies it.
	treeDegree = 8
	// elementOverheadBytes is the memory of a decoded lock, participant or attempt, beside its encoding.
	elementOverheadBytes = 200
)

// ErrMalformed marks changes that no leader can have logged.
var ErrMalformed = errors.New("malformed change of the transaction table")

// HeldLock is one lock of Intent.
type HeldLock struct {
	*statepb.TxnLock
	Intent *statepb.TxnIntent
}

type lockItem struct {
	key []byte
	id  pb.TxnAttemptID
	HeldLock
}

type decisionItem struct {
	id       pb.TxnAttemptID
	decision *statepb.TxnDecision
}

// Stats has the size of a Table.
type Stats struct{ LockCount, DecisionCount, ByteCount int }

// Table is empty if it is zero or nil; a nil one cannot be changed. The messages in it are
// immutable. Any number of tasks may read a Table that none changes or clones.
type Table struct {
	// Each tree may be nil while it is empty.
	locks     *btree.BTreeG[lockItem]
	decisions *btree.BTreeG[decisionItem]
	postponed *btree.BTreeG[*postponedList]
	// idempotencyLocks has the intents whose result locks have an idempotency key.
	idempotencyLocks *btree.BTreeG[idempotencyLock]
	stats            Stats
	// These are immutable, ascending and disjoint, and do not count in stats.
	fences []*pb.RestoreFence
	links  []*pb.TxnLink
	guards []*statepb.WriteGuard
	undone []*statepb.UndoneWrites
	// pendingLinks only grows, so clones share a prefix of it.
	pendingLinks []byte
}

// Decode is the inverse of Encode. It does not retain data.
func Decode(data []byte) (*Table, error) {
	table := &Table{}
	return table, table.applyEncoded(data, false, func(*statepb.TxnIntent) {})
}

// Encode returns the statepb.TxnChanges that build the table. Equal tables have equal encodings.
func (t *Table) Encode() []byte {
	data, _ := (&statepb.TxnChanges{Changes: t.listChanges(keys.Range{})}).MarshalVT() // cannot fail
	return data
}

func (t *Table) listChanges(keyRange keys.Range) (changes []*statepb.TxnChange) {
	if t == nil {
		return nil
	}
	for intent := range t.Intents {
		if keyRange.Contains(intent.Locks[0].Key) {
			changes = append(changes, &statepb.TxnChange{Intent: intent})
		}
	}
	for decision := range t.Decisions {
		if keyRange.Contains(decision.Attempt.Home) {
			changes = append(changes, &statepb.TxnChange{Decision: decision})
		}
	}
	t.visitPostponed(keyRange, func(list *postponedList) bool {
		for _, write := range list.listWrites() {
			changes = append(changes, &statepb.TxnChange{PostponedWrite: write})
		}
		return true
	})
	for _, fence := range clipElements(t.fences, keyRange) {
		changes = append(changes, &statepb.TxnChange{Fence: fence})
	}
	for _, guard := range clipElements(t.guards, keyRange) {
		changes = append(changes, &statepb.TxnChange{WriteGuard: guard})
	}
	for _, undone := range t.ListUndoneWrites(keyRange) {
		changes = append(changes, &statepb.TxnChange{UndoneWrites: undone})
	}
	first, end := findOverlapping(t.links, keyRange)
	for _, link := range t.links[first:end] {
		changes = append(changes, &statepb.TxnChange{Link: link})
	}
	if len(t.pendingLinks) > 0 {
		changes = append(changes, &statepb.TxnChange{PendingLinks: t.pendingLinks})
	}
	return changes
}

// Clone takes constant time.
func (t *Table) Clone() *Table {
	if t == nil {
		return &Table{}
	}
	clone := &Table{stats: t.stats, fences: t.fences, links: t.links, guards: t.guards, undone: t.undone, pendingLinks: slices.Clip(t.pendingLinks)}
	if t.stats.ByteCount > 0 {
		clone.locks, clone.decisions = t.locks.Clone(), t.decisions.Clone()
	}
	if t.postponed != nil && t.postponed.Len() > 0 {
		clone.postponed = t.postponed.Clone()
	}
	if t.HasIdempotencyLocks() {
		clone.idempotencyLocks = t.idempotencyLocks.Clone()
	}
	return clone
}

// CopyRange returns the part of t that concerns keyRange. It only reads t.
func (t *Table) CopyRange(keyRange keys.Range) *Table {
	copied := &Table{}
	for _, change := range t.listChanges(keyRange) {
		copied.ApplyChange(change)
	}
	return copied
}

// GetStats returns the table's size.
func (t *Table) GetStats() Stats {
	if t == nil {
		return Stats{}
	}
	return t.stats
}

// HasLocks reports whether any key is locked.
func (t *Table) HasLocks() bool { return t != nil && t.stats.LockCount > 0 }

func (t *Table) applyEncoded(data []byte, isPartial bool, onRelease func(*statepb.TxnIntent)) error {
	var decoded statepb.TxnChanges
	if err := decoded.UnmarshalVT(data); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	for index, change := range decoded.Changes {
		if !t.canApply(change, isPartial) {
			return fmt.Errorf("%w: at index %d of %d", ErrMalformed, index, len(decoded.Changes))
		}
		if released := t.ApplyChange(change); released != nil {
			onRelease(released)
		}
	}
	return nil
}

func (t *Table) canApply(change *statepb.TxnChange, isPartial bool) bool {
	switch {
	case change.Intent != nil:
		return change.Intent.Attempt != nil && len(change.Intent.Locks) > 0
	case change.Decision != nil:
		return change.Decision.Attempt != nil && (isPartial || t.hasValueSources(change.Decision))
	case change.PostponedWrite != nil:
		events := change.PostponedWrite.Events
		return len(events) > 0 && !slices.ContainsFunc(events, func(event *statepb.PostponedWrite_Event) bool { return event.Record == nil })
	case change.Fence != nil:
		return !change.Fence.Range().IsEmpty()
	case change.WriteGuard != nil:
		return !change.WriteGuard.Range().IsEmpty()
	case change.UndoneWrites != nil:
		return !change.UndoneWrites.Range().IsEmpty()
	case change.RenewedLinks != nil:
		return !change.RenewedLinks.Range().IsEmpty()
	case change.Link != nil:
		first, end := findOverlapping(t.links, keys.Range{Start: change.Link.Start})
		return first == end && !change.Link.Range().IsEmpty()
	case change.PendingLinks != nil:
		return visitPendingLinks(change.PendingLinks, func(_, _ link) {})
	}
	return change.Release != nil || change.Forget != nil || change.ReportedPartition != nil
}

// ApplyChange retains change, which must not add what the table has. It returns the intent that it removed, if any.
func (t *Table) ApplyChange(change *statepb.TxnChange) (released *statepb.TxnIntent) {
	if t.locks == nil {
		t.locks = btree.NewG(treeDegree, func(a, b lockItem) bool {
			order := bytes.Compare(a.key, b.key)
			return order < 0 || order == 0 && a.id.Compare(b.id) < 0
		})
		t.decisions = btree.NewG(treeDegree, func(a, b decisionItem) bool { return a.id.Compare(b.id) < 0 })
	}
	switch {
	case change.Intent != nil:
		for _, lock := range change.Intent.Locks {
			t.locks.ReplaceOrInsert(lockItem{lock.Key, change.Intent.Attempt.ID(), HeldLock{lock, change.Intent}})
		}
		t.addIdempotencyLock(change.Intent)
		t.stats.ByteCount += measureIntent(change.Intent)
	case change.Decision != nil:
		decision := t.resolveValueSources(change.Decision)
		t.decisions.ReplaceOrInsert(decisionItem{decision.Attempt.ID(), decision})
		t.stats.ByteCount += measureDecision(decision)
		for _, participant := range change.Decision.Participants {
			if change.LinkVersion != 0 && !participant.IsReadOnly {
				t.addLink(change.Decision.Attempt.Home, participant.Key, change.LinkVersion)
			}
		}
	case change.PostponedWrite != nil:
		t.addPostponedWrite(change.PostponedWrite)
	case change.ReportedPartition != nil:
		t.removePostponedWrites(change.ReportedPartition)
	case change.Fence != nil:
		t.fences = replaceRange(t.fences, change.Fence, change.Fence.RunId != 0)
	case change.WriteGuard != nil:
		t.guards = replaceRange(t.guards, change.WriteGuard, change.WriteGuard.RestoreId != 0)
	case change.UndoneWrites != nil:
		t.undone = replaceRange(t.undone, change.UndoneWrites, change.UndoneWrites.ExpiryMicros != 0)
	case change.RenewedLinks != nil:
		t.renewLinks(change.RenewedLinks)
	case change.Link != nil:
		t.links = append(slices.Clip(t.links), change.Link)
	case change.PendingLinks != nil:
		t.pendingLinks = append(t.pendingLinks, change.PendingLinks...)
	case change.Release != nil:
		id := getReferencedID(change.Release)
		if released = t.FindIntent(change.Release.Key, id); released != nil {
			for _, lock := range released.Locks {
				t.locks.Delete(lockItem{key: lock.Key, id: id})
			}
			t.removeIdempotencyLock(released)
			t.stats.ByteCount -= measureIntent(released)
			if change.LinkVersion != 0 {
				t.addLink(released.Locks[0].Key, released.Attempt.Home, change.LinkVersion)
			}
		}
	default:
		if removed, isFound := t.decisions.Delete(decisionItem{id: getReferencedID(change.Forget)}); isFound {
			t.stats.ByteCount -= measureDecision(removed.decision)
		}
	}
	t.stats.LockCount, t.stats.DecisionCount = t.locks.Len(), t.decisions.Len()
	return released
}

// NewReference returns the reference to attempt's intent that locks key, or with a nil key, to its decision.
func NewReference(attempt *pb.TxnAttempt, key []byte) *statepb.TxnReference {
	return &statepb.TxnReference{IdHigh: attempt.IdHigh, IdLow: attempt.IdLow, Key: key}
}

func getReferencedID(reference *statepb.TxnReference) pb.TxnAttemptID {
	return pb.TxnAttemptID{High: reference.IdHigh, Low: reference.IdLow}
}

func measureIntent(intent *statepb.TxnIntent) int {
	elementCount := 1 + len(intent.Locks)
	if intent.ResultLock != nil {
		elementCount++
	}
	return intent.SizeVT() + elementOverheadBytes*elementCount
}

// measureDecision counts a shared value each time, because each flush and each release copies it.
func measureDecision(decision *statepb.TxnDecision) int {
	return decision.SizeVT() + elementOverheadBytes*(1+len(decision.Participants)+len(decision.Result.GetRecords()))
}

// FindIntent returns the intent with which the attempt locks key, or nil.
func (t *Table) FindIntent(key []byte, id pb.TxnAttemptID) *statepb.TxnIntent {
	if !t.HasLocks() {
		return nil
	}
	item, _ := t.locks.Get(lockItem{key: key, id: id})
	return item.Intent
}

// FindDecision returns nil if the attempt is undecided or forgotten.
func (t *Table) FindDecision(id pb.TxnAttemptID) *statepb.TxnDecision {
	if t.GetStats().DecisionCount == 0 {
		return nil
	}
	item, _ := t.decisions.Get(decisionItem{id: id})
	return item.decision
}

// VisitLocks passes the locks from start on to visit, in key order, until it returns false.
func (t *Table) VisitLocks(start []byte, visit func(HeldLock) (more bool)) {
	if t.HasLocks() {
		t.locks.AscendGreaterOrEqual(lockItem{key: start}, func(item lockItem) bool { return visit(item.HeldLock) })
	}
}

// Intents iterates over the intents, in the order of their first keys.
func (t *Table) Intents(yield func(*statepb.TxnIntent) bool) {
	t.VisitLocks(nil, func(lock HeldLock) bool { return lock.TxnLock != lock.Intent.Locks[0] || yield(lock.Intent) })
}

// Decisions iterates over the decisions, in the order of their IDs.
func (t *Table) Decisions(yield func(*statepb.TxnDecision) bool) {
	if t.GetStats().DecisionCount > 0 {
		t.decisions.Ascend(func(item decisionItem) bool { return yield(item.decision) })
	}
}
