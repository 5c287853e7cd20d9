package kv

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A restore of a prefix keeps the idempotency rows, because a repeated transaction would apply
// twice outside the prefix. But the retry of a write that it has undone must not report success.

// maxUndoneRangeCount bounds what each flush stores. Beyond it, a backup's entries are joined into one for the whole shard.
const maxUndoneRangeCount = 4 * maxFenceCount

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
	for _, earlier := range e.txns.ListUndoneWrites(keys.Range{}) {
		if ids.Timestamp(earlier.ExpiryMicros) <= e.entry.LogTime {
			e.logTxnChange(&statepb.TxnChange{UndoneWrites: &statepb.UndoneWrites{Start: earlier.Start, End: earlier.End}})
		} else if earlier.Range().Overlaps(part) {
			next.AfterMicros, next.AfterVersion = min(next.AfterMicros, earlier.AfterMicros), min(next.AfterVersion, earlier.AfterVersion)
			next.LastVersion, next.ExpiryMicros = max(next.LastVersion, earlier.LastVersion), max(next.ExpiryMicros, earlier.ExpiryMicros)
			for _, homes := range earlier.HomeVersions {
				if !slices.ContainsFunc(next.HomeVersions, homes.EqualVT) {
					next.HomeVersions = pb.LimitHomeVersions(append(next.HomeVersions, homes))
				}
			}
		}
	}
	e.logTxnChange(&statepb.TxnChange{UndoneWrites: next.WithRange(part)})
}

// renewUndoneWrites makes the entries of part outlast the row of a range delete, which its rejected replay has renewed in another shard.
// It renews whole entries, because renewing only part would add two entries for each replay.
func (e *Evaluator) renewUndoneWrites(part keys.Range) {
	const renewalInterval = time.Minute
	expiry := e.ttlBase.Add(maxIdempotencyWindow)
	needsRenewal := func(undone *statepb.UndoneWrites) bool {
		return ids.Timestamp(undone.ExpiryMicros) < expiry && undone.Range().Overlaps(part)
	}
	if !slices.ContainsFunc(e.txns.ListUndoneWrites(part), needsRenewal) {
		return
	}
	for _, undone := range e.txns.ListUndoneWrites(e.keyRange) {
		if needsRenewal(undone) {
			undone.ExpiryMicros = int64(expiry.Add(renewalInterval))
			e.logTxnChange(&statepb.TxnChange{UndoneWrites: undone})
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
	// This exceeds the time of the write by expiryGrace, which covers the offset between two clocks.
	writtenBy := int64(stored.expiry.Add(-write.getIdempotencyWindow()))
	written, deletion := keys.GetPartitionRange(partition), write.request.DeleteRange
	if deletion != nil {
		written = deletion.GetDeletedPart(replayed)
	}
	if (deletion != nil || write.phase != nil) && e.clusterVersion.Allows(ids.FeatureRestoreHistory) {
		replayed.WrittenByMicros = writtenBy
	}
	return e.checkReplayedWrite(&pb.ReplayedWrite{Home: replayed.GetReplayedHome(partition), Version: replayed.Version, WrittenByMicros: writtenBy}, written)
}

// checkReplayedWrite returns nil if no restore can have undone what replayed wrote to the shard's part of written.
func (e *Evaluator) checkReplayedWrite(replayed *pb.ReplayedWrite, written keys.Range) *pb.Failure {
	if fence := findClearedFence(e.txns, written); fence != nil { // The restore may not have recorded its replacement yet.
		return fence.NewFailure()
	}
	for _, undone := range e.txns.ListUndoneWrites(written) {
		afterVersion := undone.AfterVersion
		for _, homes := range undone.HomeVersions {
			if homes.Range().Contains(replayed.Home) {
				afterVersion = min(afterVersion, homes.Version)
			}
		}
		if replayed.Version > afterVersion && replayed.Version <= undone.LastVersion && replayed.WrittenByMicros > undone.AfterMicros {
			expiry := ids.Timestamp(min(replayed.WrittenByMicros, int64(e.ttlBase))).Add(pb.IdempotencyWindow)
			delay := max(expiry.Sub(e.entry.LogTime), 0).Truncate(time.Second) + time.Second
			return &pb.Failure{
				Reason: pb.Failure_REASON_RESULTS_MISSING, RetryDelayMs: uint32(delay.Milliseconds()),
				Message: fmt.Sprintf("the write with this idempotency key applied, but a restore of its prefix may have undone it; "+
					"the key is accepted again in %v", delay),
			}
		}
	}
	return nil
}
