package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A restore of a prefix keeps the idempotency rows, because a repeated transaction would apply
// twice outside the prefix. But the retry of a write that it has undone must not report success.
//
// An entry describes the undone writes exactly until it expires. The row of a range delete can outlive that, because each replay
// renews it. So a key that has had an entry always keeps one, whose last_version covers every write that was undone there.

// maxUndoneRangeCount bounds what each flush stores. Beyond it, a backup's entries are joined into one for the whole shard.
const maxUndoneRangeCount = 4 * maxFenceCount

// maxExactWriteAge is the age of a write up to which no entry that covers it can have expired, even with an offset between two clocks.
const maxExactWriteAge = maxIdempotencyWindow - time.Minute

func isOldWrite(writtenByMicros int64, now ids.Timestamp) bool {
	return ids.Timestamp(writtenByMicros) <= now.Add(-maxExactWriteAge)
}

// recordReplacement requires that part is fenced, so that it has had its last write.
func (e *Evaluator) recordReplacement(step *pb.RestoreStep, part keys.Range) {
	version := uint64(e.assignVersion())
	if len(e.txns.ListLinks(part)) > 0 {
		renewal := &pb.TxnLink{Start: part.Start, End: part.End, Version: version, Others: step.ReplacedRanges}
		e.logTxnChange(&statepb.TxnChange{RenewedLinks: renewal.CloneVT()})
	}
	e.addUndoneWrites(step, part, version, e.ttlBase.Add(maxIdempotencyWindow))
}

// recordUnreportedReplacement assumes the worst of the keys for which the run of fence has recorded nothing, as the command
// of v0.5.0 does not: that its backup has none of their writes, and that it has replaced all other keys too.
func (e *Evaluator) recordUnreportedReplacement(fence *pb.RestoreFence, part keys.Range) {
	if !e.clusterVersion.Allows(ids.FeatureRestoreHistory) {
		return
	}
	var recorded keys.RangeSet
	for _, undone := range e.txns.ListUndoneWrites(part) {
		if undone.RunId == fence.RunId {
			recorded = append(recorded, undone.Range())
		}
	}
	for _, gap := range recorded.ListGaps(part) {
		e.recordReplacement(&pb.RestoreStep{Fence: fence, ReplacedRanges: []*pb.TxnLink{{}}}, gap)
	}
}

// recordRestoredUndoneWrites requires that the shard's versions have passed those of the backup. It covers no later write.
func (e *Evaluator) recordRestoredUndoneWrites(step *pb.RestoreStep, part keys.Range) {
	if len(e.txns.ListUndoneWrites(keys.Range{})) >= maxUndoneRangeCount {
		part = e.keyRange
	}
	if expiry := min(ids.Timestamp(step.UndoneExpiryMicros), e.ttlBase.Add(maxIdempotencyWindow)); expiry > e.entry.LogTime {
		e.addUndoneWrites(step, part, min(step.LastUndoneVersion, uint64(e.assignVersion())), expiry)
	}
}

// addUndoneWrites joins the writes after step's source, through lastVersion, with the unexpired entries that overlap part.
func (e *Evaluator) addUndoneWrites(step *pb.RestoreStep, part keys.Range, lastVersion uint64, expiry ids.Timestamp) {
	next := &statepb.UndoneWrites{
		AfterMicros: step.SourceTimeMicros, AfterVersion: step.SourceVersion, LastVersion: lastVersion, ExpiryMicros: int64(expiry),
		HomeVersions: slices.Clone(step.HomeVersions), RunId: step.Fence.RunId,
	}
	e.joinExpiredUndoneWrites()
	for _, earlier := range e.txns.ListUndoneWrites(part) {
		next.LastVersion, next.ExpiryMicros = max(next.LastVersion, earlier.LastVersion), max(next.ExpiryMicros, earlier.ExpiryMicros)
		if ids.Timestamp(earlier.ExpiryMicros) > e.entry.LogTime {
			next.AfterMicros, next.AfterVersion = min(next.AfterMicros, earlier.AfterMicros), min(next.AfterVersion, earlier.AfterVersion)
			for _, homes := range earlier.HomeVersions {
				if !slices.ContainsFunc(next.HomeVersions, homes.EqualVT) {
					next.HomeVersions = pb.LimitHomeVersions(append(next.HomeVersions, homes))
				}
			}
		}
	}
	e.logTxnChange(&statepb.TxnChange{UndoneWrites: next.WithRange(part)})
}

// joinExpiredUndoneWrites replaces each run of expired entries with one, which rejects no write younger than maxExactWriteAge.
func (e *Evaluator) joinExpiredUndoneWrites() {
	for entries := e.txns.ListUndoneWrites(keys.Range{}); len(entries) > 0; entries = entries[1:] {
		first := entries[0]
		if ids.Timestamp(first.ExpiryMicros) > e.entry.LogTime {
			continue
		}
		joined := &statepb.UndoneWrites{Start: first.Start, End: first.End, AfterMicros: math.MaxInt64, LastVersion: first.LastVersion, ExpiryMicros: first.ExpiryMicros}
		for ; len(entries) > 1 && ids.Timestamp(entries[1].ExpiryMicros) <= e.entry.LogTime; entries = entries[1:] {
			joined.End, joined.LastVersion = entries[1].End, max(joined.LastVersion, entries[1].LastVersion)
		}
		if !joined.EqualVT(first) {
			e.logTxnChange(&statepb.TxnChange{UndoneWrites: joined})
		}
	}
}

// checkUndoneResult takes the response that replays the write's idempotency row, and returns nil if this shard allows that.
// The node that has received the write asks the other shards of its keys; see transactions/replays.go.
func (e *Evaluator) checkUndoneResult(write *Write, stored record, replayed *pb.Response) *pb.Failure {
	if replayed.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return nil
	}
	partition, _ := keys.DecodeIdempotencyKey(write.idempotency.key)
	// This exceeds the time of the write by expiryGrace, which covers the offset between two clocks. A renewed row stores it.
	writtenBy := cmp.Or(replayed.WrittenByMicros, int64(stored.expiry.Add(-write.getIdempotencyWindow())))
	written, deletion := keys.GetPartitionRange(partition), write.request.DeleteRange
	if deletion != nil {
		written = deletion.GetDeletedPart(replayed)
	}
	if replayed.WrittenByMicros = 0; (deletion != nil || write.phase != nil) && e.clusterVersion.Allows(ids.FeatureRestoreHistory) {
		replayed.WrittenByMicros = writtenBy
	}
	return e.checkReplayedWrite(&pb.ReplayedWrite{Home: replayed.GetReplayedHome(partition), Version: replayed.Version, WrittenByMicros: writtenBy}, written)
}

// checkReplayedWrite returns nil if no restore can have undone what replayed wrote to the shard's part of written.
func (e *Evaluator) checkReplayedWrite(replayed *pb.ReplayedWrite, written keys.Range) *pb.Failure {
	if fence := findClearedFence(e.txns, written); fence != nil { // The restore may not have recorded its replacement yet.
		return fence.NewFailure()
	}
	isOld := isOldWrite(replayed.WrittenByMicros, e.entry.LogTime)
	for _, undone := range e.txns.ListUndoneWrites(written) {
		afterVersion := undone.AfterVersion
		for _, homes := range undone.HomeVersions {
			if homes.Range().Contains(replayed.Home) {
				afterVersion = min(afterVersion, homes.Version)
			}
		}
		if replayed.Version <= undone.LastVersion && (isOld || replayed.Version > afterVersion && replayed.WrittenByMicros > undone.AfterMicros) {
			expiry := ids.Timestamp(min(replayed.WrittenByMicros, int64(e.ttlBase))).Add(pb.IdempotencyWindow)
			delay := expiry.Sub(e.entry.LogTime).Truncate(time.Second) + time.Second
			if delay <= 0 { // A replay has renewed the row.
				delay = pb.IdempotencyWindow
			}
			return &pb.Failure{
				Reason: pb.Failure_REASON_RESULTS_MISSING, RetryDelayMs: uint32(delay.Milliseconds()),
				Message: fmt.Sprintf("the write with this idempotency key applied, but a restore of its prefix may have undone it; "+
					"the key is accepted again in %v", delay),
			}
		}
	}
	return nil
}
