package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A backup has the results of undone writes, so it must also say that they were undone. Each entry travels as a result
// with a reserved key, whose conflict holds the step that records it again. So every command and every path that
// copies results copies it, and to an earlier release it is a valid result that no request can name.

// undoneKeyPrefix is too long to equal the digest in the key of a value row.
const undoneKeyPrefix = pb.ReservedIdempotencyKeyPrefix + "writes-undone-by-restore/"

// undoneWritesLoaded stops a command that does not know these results, because it would tell no other shard of their ranges.
var undoneWritesLoaded = &pb.Failure{
	Reason:  pb.Failure_REASON_INVALID,
	Message: "the backup has writes that a prefix restore had just undone; repeat the restore with --resume, with a command later than v0.5.0",
}

// listUndoneResults returns a result for each unexpired entry of keyRange, in order.
func (s *ShardReader) listUndoneResults(keyRange keys.Range) (results []*pb.IdempotencyResult) {
	if s.Reader.Locks == nil {
		return nil
	}
	for _, undone := range s.Reader.Locks.ListUndoneWrites(keyRange) {
		if ids.Timestamp(undone.ExpiryMicros) > s.Reader.LogTime {
			results = append(results, encodeUndoneWrites(undone))
		}
	}
	slices.SortFunc(results, pb.CompareIdempotencyResults)
	return results
}

// ReplaceOldResult returns what a restore at time now loads for the value of an idempotency row. A backup has no expired entry,
// so that is a missing result if renewals have kept the row for over maxExactWriteAge.
func ReplaceOldResult(value []byte, now ids.Timestamp) []byte {
	if first, err := decodeIdempotencyRow(value); err == nil && first.WrittenByMicros != 0 && isOldWrite(first.WrittenByMicros, now) {
		return missingResult.appendTo(slices.Clip(value[:fingerprintBytes]))
	}
	return value
}

func encodeUndoneWrites(undone *statepb.UndoneWrites) *pb.IdempotencyResult {
	start := []byte(cmp.Or(string(undone.Start), "\x00"))
	step, _ := (&pb.RestoreStep{
		Action: pb.RestoreStep_ACTION_RECORD_UNDONE_WRITES, Fence: &pb.RestoreFence{Start: start, End: undone.End, RunId: 1},
		SourceTimeMicros: undone.AfterMicros, SourceVersion: undone.AfterVersion, HomeVersions: undone.HomeVersions,
		LastUndoneVersion: undone.LastVersion, UndoneExpiryMicros: undone.ExpiryMicros,
	}).MarshalVT() // cannot fail
	digest, conflict := sha256.Sum256(step), &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: &pb.Record{Value: step}}
	return &pb.IdempotencyResult{
		Partition: keys.Partition(start), IdempotencyKey: append([]byte(undoneKeyPrefix), digest[:16]...),
		Result: newResult(conflict).appendTo(make([]byte, fingerprintBytes)), ExpiresAtMicros: undone.ExpiryMicros,
	}
}

// DecodeUndoneWrites returns the step that records the undone writes which result describes, or nil for any other result.
func DecodeUndoneWrites(result *pb.IdempotencyResult) *pb.RestoreStep {
	if !bytes.HasPrefix(result.IdempotencyKey, []byte(undoneKeyPrefix)) {
		return nil
	}
	step := &pb.RestoreStep{}
	conflict, err := decodeIdempotencyRow(result.Result)
	// A load can store any content under the key.
	if err != nil || step.UnmarshalVT(conflict.Current.GetValue()) != nil ||
		step.Action != pb.RestoreStep_ACTION_RECORD_UNDONE_WRITES || (&pb.Request{RestoreStep: step}).Validate() != nil {
		return nil
	}
	return step
}

// IsUndoneWrites reports whether DecodeUndoneWrites accepts result.
func IsUndoneWrites(result *pb.IdempotencyResult) bool { return DecodeUndoneWrites(result) != nil }
