package leadership

import "github.com/finchline/splitkv/internal/base/ids"

// A leader is stalled once work has waited for stallTicks without progress, and
// gives up after stepDownTicks. Ticks do not count a pause of the process.
const stallTicks, stepDownTicks = 16, 80

// handoverSyncCount is the cost of a handover on busy logs. The candidate's vote, the other votes
// and the first entry each wait for the running sync, and then for their own.
const handoverSyncCount = 6

// StallCause says why no write of a shard can commit. The values are metric labels.
type StallCause string

// The causes of a stall.
const (
	NoStall       StallCause = ""
	ApplyStall    StallCause = "apply"
	QuorumStall   StallCause = "quorum"
	FetchStall    StallCause = "fetch"
	StorageStall  StallCause = "storage"
	ClockStall    StallCause = "clock"
	DiskFullStall StallCause = "disk_full"
)

// StallDescriptions explains each cause but NoStall.
var StallDescriptions = map[StallCause]string{
	ApplyStall:    "the leader's store applies no committed entry",
	QuorumStall:   "no majority of the replicas acknowledges the leader's entries",
	FetchStall:    "reads of the leader's store do not finish",
	StorageStall:  "flushes, compactions or a split are too far behind",
	ClockStall:    "no majority of the replicas' clocks confirms the time",
	DiskFullStall: "the leader's disk is full",
}

// Progress is a leader's state at one tick.
type Progress struct {
	Applied, Commit, Last ids.Index
	// MatchSum is the sum of the followers' match indexes, which rises while one catches up.
	MatchSum ids.Index
	// FetchCount rises with each read for writes that ends, even if those have expired.
	FetchCount int
	// WaitCause is what unproposed writes wait for, if any do.
	WaitCause StallCause
	// IsAwaitingLog means that the store is idle, because the leader's log has not synced the next committed entry.
	IsAwaitingLog bool
	// PeerSyncTicks is the duration of a sync on the other voter with the fastest log, or zero if that is unknown.
	PeerSyncTicks float64
}

// StallDetector finds a leader that is alive, but makes no progress.
type StallDetector struct {
	last      Progress
	cause     StallCause
	tickCount int
	// extensionTicks is the part of tickCount that the other voters' logs explain.
	extensionTicks int
}

// Tick takes the leader's present state.
func (d *StallDetector) Tick(progress Progress) {
	// The waits for a quorum and for the log are not the store's fault.
	hasCommitted := d.cause == QuorumStall && progress.Commit != d.last.Commit
	hasSynced := d.last.IsAwaitingLog && !progress.IsAwaitingLog
	switch {
	case progress.Applied < progress.Commit:
		d.cause = ApplyStall
	case progress.Commit < progress.Last:
		d.cause = QuorumStall
	default:
		d.cause = progress.WaitCause
	}
	isCatchingUp := d.cause == QuorumStall && progress.MatchSum != d.last.MatchSum
	hasFetched := d.cause == FetchStall && progress.FetchCount != d.last.FetchCount
	if d.tickCount++; d.cause == NoStall || hasFetched || progress.Applied != d.last.Applied || isCatchingUp || hasCommitted || hasSynced {
		d.tickCount, d.extensionTicks = 0, 0
	}
	if progress.IsAwaitingLog {
		// A peer also reports the age of a running sync, so the highest value counts.
		// An idle peer's value may be outdated, so stepDownTicks bounds the wait.
		d.extensionTicks = max(d.extensionTicks, min(int(handoverSyncCount*progress.PeerSyncTicks), stepDownTicks)-stallTicks)
	}
	d.last = progress
}

// GetCause returns NoStall unless the leader is stalled.
func (d *StallDetector) GetCause() StallCause {
	if d.tickCount < stallTicks+d.extensionTicks {
		return NoStall
	}
	return d.cause
}

// IsStoreStalled reports a stall in the leader's own store, which a transfer ends.
func (d *StallDetector) IsStoreStalled() bool {
	return d.GetCause() == ApplyStall || d.GetCause() == FetchStall
}

// MustStepDown reports that no transfer has ended a stall which another leader might not have.
func (d *StallDetector) MustStepDown() bool {
	return d.tickCount >= stepDownTicks+d.extensionTicks && (d.IsStoreStalled() || d.cause == QuorumStall)
}
