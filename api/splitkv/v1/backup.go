package splitkvv1

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	codes "google.golang.org/grpc/codes"
	status "google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// CaptureRetention is how long a node keeps a capture after RetainCapture, or after its own restart.
const CaptureRetention = time.Hour

// BackupTokenFile holds the token of a BackupTarget.
const BackupTokenFile = "splitkv-backup.token"

// CompareIdempotencyResults orders results by partition, and then by key.
func CompareIdempotencyResults(a, b *IdempotencyResult) int {
	return cmp.Or(bytes.Compare(a.Partition, b.Partition), bytes.Compare(a.IdempotencyKey, b.IdempotencyKey))
}

// ValidateIdempotencyResults checks the sizes and the order of results.
func ValidateIdempotencyResults(results []*IdempotencyResult) error {
	size := 0
	for index, result := range results {
		if err := ValidateRecord(result.GetPartition(), nil); err != nil {
			return fmt.Errorf("partition of an idempotency result: %w", err)
		}
		key := result.IdempotencyKey
		if !keys.IsPartitionBoundary(result.Partition) || len(key) == 0 || len(key) > MaxIdempotencyKeyBytes || result.ExpiresAtMicros <= 0 {
			return fmt.Errorf("idempotency result %.100q needs a partition, a key of 1 to %d bytes and an expiry", key, MaxIdempotencyKeyBytes)
		}
		if index > 0 && CompareIdempotencyResults(results[index-1], result) >= 0 {
			return fmt.Errorf("idempotency results must ascend by partition and key, but %q does not", key)
		}
		size += len(result.Partition) + len(key) + len(result.Result)
	}
	return validateSize(size)
}

// IsRunning accepts a nil config.
func (c *ArchiveConfig) IsRunning() bool { return c.GetLocation() != "" }

// CheckChange returns, as a gRPC status, why c cannot replace current in a cluster at version.
func (c *ArchiveConfig) CheckChange(current *ArchiveConfig, version ids.ClusterVersion) error {
	switch {
	case !version.Allows(ids.FeatureArchive):
		return status.Errorf(codes.FailedPrecondition, "an archive needs cluster version %d, and the cluster is at version %d", ids.FeatureArchive, version)
	case c.IsRunning() && min(c.RetentionSeconds, c.BaseIntervalSeconds) == 0:
		return status.Error(codes.InvalidArgument, "an archive's retention and base interval must be positive")
	case c.IsRunning() && current.IsRunning() && c.Location != current.Location:
		return status.Errorf(codes.FailedPrecondition, "an archive is running in %s; stop it first", current.Location)
	}
	return nil
}

// HasBase accepts a nil position.
func (p *ArchivePosition) HasBase() bool { return p.GetBaseIndex() > 0 && p.BaseIndex >= p.SinceIndex }

// GetCompleteIndex returns the index through which the archive needs no entry of shard, which has the position,
// from a log that begins after logStart.
func (p *ArchivePosition) GetCompleteIndex(shard ids.ShardID, logStart ids.Index) ids.Index {
	index := p.Index
	for _, gap := range p.Gaps {
		if gap.ShardId == uint64(shard) && gap.ThroughIndex > uint64(logStart) {
			index = min(index, gap.AfterIndex)
		}
	}
	for _, span := range p.MissingSpans {
		if span.ShardId == uint64(shard) {
			index = min(index, span.AfterIndex)
		}
	}
	return ids.Index(index)
}

// Overlaps reports whether the spans share an entry.
func (s *ArchivePosition_Span) Overlaps(other *ArchivePosition_Span) bool {
	return s.ShardId == other.ShardId && max(s.AfterIndex, other.AfterIndex) < min(s.ThroughIndex, other.ThroughIndex)
}

// SkipThrough returns a position at index or later, from which shard's entries up to there are missing. It accepts a nil position.
func (p *ArchivePosition) SkipThrough(shard ids.ShardID, index ids.Index) *ArchivePosition {
	if p == nil || p.Index >= uint64(index) {
		return p
	}
	next := p.CloneVT()
	next.Index = uint64(index)
	next.MissingSpans = append(next.MissingSpans, &ArchivePosition_Span{ShardId: uint64(shard), AfterIndex: p.Index, ThroughIndex: next.Index})
	return next
}

// MergeArchivePositions returns the position of a merge's child, whose log begins after index. Each parent's
// has been advanced to its cutover by SkipThrough, or is nil.
func MergeArchivePositions(index ids.Index, left, right *ArchivePosition) *ArchivePosition {
	if left == nil && right == nil {
		return nil
	}
	merged := &ArchivePosition{ArchiveId: max(left.GetArchiveId(), right.GetArchiveId()), Index: uint64(index), SinceIndex: uint64(index)}
	for _, parent := range []*ArchivePosition{left, right} {
		if parent != nil && parent.ArchiveId == merged.ArchiveId {
			merged.MissingSpans, merged.Gaps = appendNewSpans(merged.MissingSpans, parent.MissingSpans), appendNewSpans(merged.Gaps, parent.Gaps)
		}
	}
	if left.HasBase() && right.HasBase() && left.ArchiveId == right.ArchiveId {
		// The indexes of two logs cannot be compared. With the lowest, every missing entry counts as one that follows a base.
		merged.SinceIndex, merged.BaseIndex, merged.BaseTimeMicros = 1, 1, min(left.BaseTimeMicros, right.BaseTimeMicros)
		merged.RestorableTimeMicros = min(left.RestorableTimeMicros, right.RestorableTimeMicros)
		merged.RestorableSinceMicros = max(left.RestorableSinceMicros, right.RestorableSinceMicros)
	}
	return merged
}

// appendNewSpans omits each added span that one of spans contains.
func appendNewSpans(spans, added []*ArchivePosition_Span) []*ArchivePosition_Span {
	for _, span := range added {
		if !slices.ContainsFunc(spans, func(other *ArchivePosition_Span) bool {
			return other.ShardId == span.ShardId && other.AfterIndex <= span.AfterIndex && other.ThroughIndex >= span.ThroughIndex
		}) {
			spans = append(spans, span)
		}
	}
	return spans
}
