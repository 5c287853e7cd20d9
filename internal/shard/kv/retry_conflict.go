package kv

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// A conflict reports a record, so a request of a few bytes can have a result of 1 MiB.
// Without room for that in the table or the log, a conflict is kept without its value. A key
// and a version identify a value, so a retry takes it from the record that it fetched,
// or from the cache of conflict_values.go.

const (
	// A value of at most smallValueBytes is always kept.
	smallValueBytes = 64
	// Other values of first attempts take at most this much of a shard's log.
	conflictValueBytesPerSecond, conflictValueBurstBytes = 32 << 10, 128 << 10
	// A write in doubt always keeps the value of a conflict of at most smallConflictBytes.
	smallConflictBytes = 512
	// A larger one keeps it only while the table stays within maxValueTableBytes.
	maxValueTableBytes = 8 << 20
)

// conflictValueOmitted is stored in place of the value. Its message is short, because each such result logs it.
var conflictValueOmitted = &pb.Failure{Reason: pb.Failure_REASON_INVALID, ConflictValueLost: true, Message: "conflicted"}

// conflictValueReplaced has a reason that ends the retries, because a version never returns.
var conflictValueReplaced = &pb.Failure{
	Reason: pb.Failure_REASON_INVALID, ConflictValueLost: true,
	Message: "the write conflicted and will not apply, but the conflicting value was not kept and has been replaced",
}

// omitConflictValue returns any result but a conflict with a value unchanged.
func (r result) omitConflictValue() result {
	var response pb.Response
	if response.UnmarshalVTUnsafe(r.detail) != nil || len(response.Current.GetValue()) == 0 {
		return r
	}
	return newResultWithoutValue(&response, conflictValueOmitted, 0)
}

// newResultWithoutValue stores reference, a cached value's sequence or a value row's
// checksum, in Id. A replay overwrites that field.
func newResultWithoutValue(conflict *pb.Response, failure *pb.Failure, reference uint64) result {
	current := conflict.Current
	return newResult(&pb.Response{
		Id: reference, Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: failure, Replayed: conflict.Replayed,
		Current: &pb.Record{Key: current.Key, Version: current.Version, ExpiresAtMicros: current.ExpiresAtMicros},
	})
}

func isValueOmitted(stored *pb.Response) bool {
	return stored.Outcome == pb.Outcome_OUTCOME_UNKNOWN && stored.Current != nil
}

func (e *Evaluator) newBoundedResult(write *Write, response *pb.Response) result {
	switch {
	case write.isPlain() && response.Outcome == pb.Outcome_OUTCOME_APPLIED && len(response.Counters) == 1:
		return e.detail.newCounterResult(response.Version, response.Counters[0])
	case len(response.Records) > 0:
		return e.newReadResult(write, response)
	case len(response.Current.GetValue()) <= smallValueBytes || e.admitConflictValue(response.SizeVT(), write.id.isInDoubt):
		return newResult(response)
	case write.idempotency != nil: // Its row has the value.
		return newResultWithoutValue(response, conflictValueOmitted, 0)
	}
	if index := write.findCondition(response.Current.Key); index >= 0 && write.isPlain() && e.clusterVersion.Allows(ids.FeatureConditionResults) {
		reference := e.cacheConflictValue(response.Current, write.conditions[index].hash, write.id.deadline)
		return e.detail.newConditionResult(index, response.Current, reference)
	}
	reference := e.cacheConflictValue(response.Current, hashKey(response.Current.Key).hash, write.id.deadline)
	return newResultWithoutValue(response, conflictValueOmitted, reference)
}

// admitConflictValue lets values take a quarter of the table's limit, so that they alone cause no refusal.
// A watermark frees that room at once, so it does not bound the rate at which values are logged.
func (e *Evaluator) admitConflictValue(conflictBytes int, isInDoubt bool) bool {
	hasRoom := e.retries.canKeepValue(conflictBytes) && (e.maxRetryBytes == 0 || e.retries.ownBytes+conflictBytes <= e.maxRetryBytes/4)
	if isInDoubt {
		return hasRoom || conflictBytes <= smallConflictBytes
	}
	// The limiter gains no tokens until log time advances.
	refused := &e.conflictValues.lastRefusal
	if !hasRoom || refused.logTime == e.entry.LogTime && conflictBytes >= refused.byteCount {
		return false
	}
	isAllowed := e.conflictValueLimiter.AllowN(e.entry.LogTime.Time(), conflictBytes)
	if !isAllowed {
		refused.logTime, refused.byteCount = e.entry.LogTime, conflictBytes
	}
	return isAllowed
}

func (t *RetryTable) canKeepValue(detailBytes int) bool {
	return detailBytes <= smallConflictBytes || t.byteCount+detailBytes <= maxValueTableBytes
}

// replayResult leaves the outcome unknown if the value of a conflict is not stored, fetched or cached.
func (e *Evaluator) replayResult(write *Write, stored *result, response *pb.Response) error {
	if err := stored.fillResponse(response); err != nil {
		return err
	}
	if e.restoreReadValues(write, response); !isValueOmitted(response) {
		return nil
	}
	write.restoreConflictKey(response)
	current := response.Current
	if current.Value = e.findConflictValue(write, current); len(current.Value) == 0 {
		current.Value = e.retries.findValue(conflictValuesClient, response.Id, current)
	}
	if response.Id = 0; len(current.Value) > 0 {
		response.Outcome, response.Failure = pb.Outcome_OUTCOME_CONFLICT, nil
	} else {
		response.Failure, response.Current, response.Replayed = conflictValueReplaced, nil, false
	}
	return nil
}

// findConflictValue returns the value that conflict's key had at conflict's version, or nil.
func (e *Evaluator) findConflictValue(write *Write, conflict *pb.Record) []byte {
	// The row holds the whole conflict, which a restore may have brought from another cluster.
	if row := write.idempotency; row != nil {
		value := e.idempotency.get(row.hashedKey, &row.stored).value
		var first pb.Response
		if !row.matchesFingerprint(value) || e.replayIdempotencyRow(write, value, &first) != nil || first.Current.GetVersion() != conflict.Version {
			return nil
		}
		return first.Current.GetValue()
	}
	// The retry of a commit carries the conflict of another partition.
	if prepared := write.phase.GetPrepared().GetCurrent(); prepared != nil && prepared.Version == conflict.Version && bytes.Equal(prepared.Key, conflict.Key) {
		return prepared.Value
	}
	return e.findOperandValue(write, conflict)
}

func (e *Evaluator) findOperandValue(write *Write, conflict *pb.Record) []byte {
	for index, key := range write.listOperandKeys() {
		if index >= len(write.operands) || !bytes.Equal(key.key, conflict.Key) {
			continue
		}
		for _, candidate := range [...]record{write.operands[index], e.records.get(key, &write.operands[index])} {
			// An operand has no value if the version cache supplied it, or the fetch dropped it.
			if candidate.version == ids.Version(conflict.Version) && len(candidate.value) > 0 {
				return candidate.value
			}
		}
	}
	return nil
}
