package kv

import (
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A restore of a prefix keeps the idempotency rows, because a repeated transaction would apply
// twice outside the prefix. But the retry of a write that it has undone must not report success.

// recordReplacement requires that part is fenced, so that it has had its last write.
func (e *Evaluator) recordReplacement(step *pb.RestoreStep, part keys.Range) {
	version := uint64(e.assignVersion())
	if len(e.txns.ListLinks(part)) > 0 {
		renewal := &pb.TxnLink{Start: part.Start, End: part.End, Version: version, Others: step.ReplacedRanges}
		e.logTxnChange(&statepb.TxnChange{RenewedLinks: renewal.CloneVT()})
	}
	// The row of a range delete's remainder lasts for two windows.
	next := &statepb.UndoneWrites{
		AfterMicros: step.SourceTimeMicros, AfterVersion: step.SourceVersion, LastVersion: version, ExpiryMicros: int64(e.ttlBase.Add(2 * pb.IdempotencyWindow)),
	}
	for _, earlier := range e.txns.ListUndoneWrites(keys.Range{}) {
		if ids.Timestamp(earlier.ExpiryMicros) <= e.entry.LogTime {
			e.logTxnChange(&statepb.TxnChange{UndoneWrites: &statepb.UndoneWrites{Start: earlier.Start, End: earlier.End}})
		} else if earlier.Range().Overlaps(part) {
			next.AfterMicros, next.AfterVersion = min(next.AfterMicros, earlier.AfterMicros), min(next.AfterVersion, earlier.AfterVersion)
		}
	}
	e.logTxnChange(&statepb.TxnChange{UndoneWrites: next.WithRange(part)})
}

// checkUndoneResult takes the write's unexpired idempotency row, and returns nil if its result may be replayed.
func (e *Evaluator) checkUndoneResult(write *Write, stored record) *pb.Failure {
	partition, _ := keys.DecodeIdempotencyKey(write.idempotency.key)
	written := keys.GetPartitionRange(partition)
	if deletion := write.request.DeleteRange; deletion != nil {
		written = deletion.Range()
	}
	// This exceeds the time of the write by expiryGrace, which covers the offset between two clocks.
	writtenBy := stored.expiry.Add(-write.getIdempotencyWindow())
	for _, undone := range e.txns.ListUndoneWrites(written) {
		if version := uint64(stored.version); version <= undone.AfterVersion || version > undone.LastVersion || int64(writtenBy) <= undone.AfterMicros {
			continue
		}
		if first, err := decodeIdempotencyRow(stored.value); err != nil || first.Outcome != pb.Outcome_OUTCOME_APPLIED {
			return nil
		}
		delay := stored.expiry.Sub(e.entry.LogTime).Truncate(time.Second) + time.Second
		return &pb.Failure{
			Reason: pb.Failure_REASON_RESULTS_MISSING, RetryDelayMs: uint32(delay.Milliseconds()),
			Message: fmt.Sprintf("the write with this idempotency key applied, but a restore of its prefix may have undone it; "+
				"the key is accepted again in %v", delay),
		}
	}
	return nil
}
