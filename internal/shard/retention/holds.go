// Package retention decides how much of the Raft log a node keeps beyond what its stores need.
//
// The newest part of the log stays in any case. Whoever needs older entries of a
// shard, such as an absent follower or a watch, registers a Hold. A hold never
// delays a write, and never keeps more than its own limit and the node's Plan
// allow: it is dropped, and its owner is told.
package retention

import (
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Owner names a hold within its shard.
type Owner struct {
	Kind Kind
	// ID is the replica ID of a member.
	ID uint64
}

// Kind is a kind of owner.
type Kind string

const (
	// KindMember is a member of the shard that has yet to receive entries.
	KindMember Kind = "member"
	// KindWatch stands for all watches that may resume. No copy of the shard can replace their entries.
	KindWatch Kind = "watch"
	// KindArchive is the continuous backup, which no copy can serve either.
	KindArchive Kind = "archive"
)

// Reason says why a hold was dropped.
type Reason string

// The reasons of Holds.Release.
const (
	ReasonTruncated Reason = "the log no longer has the entries"
	ReasonHoldLimit Reason = "the entries are larger than a copy of the shard"
	ReasonLogLimit  Reason = "the node's log has reached its share of the disk or of the memory, or is damaged"
	ReasonDiskLow   Reason = "the disk is nearly full"
)

// Hold keeps the entries of one shard that follow After.
type Hold struct {
	Owner Owner
	After ids.Index
	// IsUrgent exempts the hold from Request.ForcedThrough. It is for the entries that follow
	// a snapshot: without them, a large and busy shard would send snapshots forever.
	IsUrgent bool
}

// Drop is a hold that Holds.Release has removed.
type Drop struct {
	Hold
	Reason Reason
}

// Log is one shard's part of the log.
type Log interface {
	FirstIndex() (uint64, error)
	BytesAfter(ids.Index) int64
}

// Request asks a shard to truncate its log.
type Request struct {
	// Through is the last entry that only a hold keeps, and ForcedThrough the last that only an urgent one does.
	Through, ForcedThrough ids.Index
	// DamagedThrough is the last entry in or before a damaged segment, which no hold keeps.
	DamagedThrough ids.Index
	// IsDiskLow drops every hold that is in the way.
	IsDiskLow bool
}

// Holds is the set of one replica's holds. The zero value is empty.
type Holds struct{ holds []Hold }

// Put adds hold, in place of any other of its owner.
func (h *Holds) Put(hold Hold) {
	h.Remove(hold.Owner)
	h.holds = append(h.holds, hold)
}

// Remove removes the hold of owner, if it has one.
func (h *Holds) Remove(owner Owner) {
	h.holds = slices.DeleteFunc(h.holds, func(hold Hold) bool { return hold.Owner == owner })
}

// RemoveKind removes the holds of all owners of kind.
func (h *Holds) RemoveKind(kind Kind) {
	h.holds = slices.DeleteFunc(h.holds, func(hold Hold) bool { return hold.Owner.Kind == kind })
}

// Release returns the index through which log may be truncated, and the holds that it dropped for that.
// A member's hold keeps at most copyBytes, beyond which it is better served by a copy of the shard.
func (h *Holds) Release(request Request, log Log, copyBytes int64) (through ids.Index, drops []Drop) {
	first, _ := log.FirstIndex() // cannot fail
	through = request.Through
	h.holds = slices.DeleteFunc(h.holds, func(hold Hold) bool {
		var reason Reason
		switch {
		case hold.After >= request.Through:
			return false
		case uint64(hold.After)+1 < first:
			reason = ReasonTruncated
		case request.IsDiskLow:
			reason = ReasonDiskLow
		case hold.Owner.Kind != KindWatch && hold.Owner.Kind != KindArchive && log.BytesAfter(hold.After) > copyBytes:
			reason = ReasonHoldLimit
		case hold.After < request.ForcedThrough && !hold.IsUrgent, hold.After < request.DamagedThrough:
			reason = ReasonLogLimit
		default:
			through = min(through, hold.After)
			return false
		}
		drops = append(drops, Drop{hold, reason})
		return true
	})
	return through, drops
}
