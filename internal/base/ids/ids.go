// Package ids gives each kind of identifier, counter and instant its own type.
// The zero value of every identifier means "none".
package ids

import "time"

type (
	// NodeID identifies one data directory. An emptied directory gets a new ID.
	NodeID uint64
	// ShardID identifies one Raft group. A shard's key range never changes.
	ShardID uint64
	// ReplicaID is the Raft ID of a shard's member. A shard never reuses one.
	ReplicaID uint64
	// SplitID identifies one attempt to split a shard.
	SplitID uint64
	// Index is a position in a shard's Raft log.
	Index uint64
	// Term is a Raft term.
	Term uint64
	// Version identifies one state of a record. It never repeats for a key.
	Version uint64
	// Timestamp is a wall-clock instant in microseconds since the Unix epoch.
	Timestamp int64
)

// SystemShard holds the node registry, the ID counters and the route
// directory. Its keys are separate from user keys, and it never splits.
const SystemShard ShardID = 1

// EntryID identifies a Raft log entry.
type EntryID struct {
	Term  Term
	Index Index
}

// Less reports whether a log ending at e is less up to date than one ending at other.
func (e EntryID) Less(other EntryID) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// NewTimestamp converts t to a Timestamp.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Add returns t+d.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d.Microseconds()) }

// Sub returns t-other.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	return time.Duration(t-other) * time.Microsecond
}

// Time converts t to a time.Time.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)) }

// RecoveryEpochStride times the epoch of a `shard recover` is the first generation of each shard that it builds.
const RecoveryEpochStride = 1_000_000
