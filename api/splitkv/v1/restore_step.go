package splitkvv1

import (
	"bytes"
	"cmp"
	fmt "fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const maxRestoreSourceBytes = 256

// MaxReplacedRangeBytes bounds the replaced_ranges of a step, which its shard logs.
const MaxReplacedRangeBytes = 256 << 10

// maxHomeVersionBytes bounds the home_versions of a step, which its shard stores for each restored range.
const maxHomeVersionBytes = 16 << 10

// ExpiryProbePrefix starts the keys that a restore writes to learn a shard's time. No write guard notes them.
const ExpiryProbePrefix = "\x00expiry-probe/"

// Range returns the fenced keys. Its start is not empty.
func (f *RestoreFence) Range() keys.Range { return newKeyRange(f.GetStart(), f.GetEnd()) }

// WithRange returns a copy of f for other keys, which shares no memory with either argument.
func (f *RestoreFence) WithRange(r keys.Range) *RestoreFence {
	moved := f.CloneVT()
	moved.Start, moved.End, moved.Source = bytes.Clone(r.Start), bytes.Clone(r.End), strings.Clone(f.Source)
	return moved
}

// NewFailure returns the failure of a request that has met f, or nil if f is nil.
func (f *RestoreFence) NewFailure() *Failure {
	if f == nil {
		return nil
	}
	return &Failure{Reason: Failure_REASON_RESTORING, RetryDelayMs: 1000, Message: fmt.Sprintf(
		"keys %v are being restored from %s; if that command has stopped, repeat it with --resume", f.Range(), f.Source)}
}

// Range returns the keys that the link covers.
func (l *TxnLink) Range() keys.Range { return keys.Range{Start: l.Start, End: l.End} }

// Range returns the keys of r.
func (r *KeyRange) Range() keys.Range { return keys.Range{Start: r.Start, End: r.End} }

// ToLoad returns the unconditional load of the step's records.
func (s *RestoreStep) ToLoad() *LoadRequest { return &LoadRequest{Records: s.Records} }

func (s *RestoreStep) summarizeWork() WorkSummary {
	if s.Action == RestoreStep_ACTION_LOAD {
		return s.ToLoad().summarizeWork()
	}
	// A full disk would refuse the loads, so it refuses the fence.
	return WorkSummary{OnlyDeletes: s.Action != RestoreStep_ACTION_FENCE}
}

func (s *RestoreStep) validate() error {
	fenced := s.Fence.Range()
	switch {
	case s.Action < RestoreStep_ACTION_READ || s.Action > RestoreStep_ACTION_RECORD_UNDONE_WRITES:
		return fmt.Errorf("restore step has unknown action %v", s.Action)
	case s.Fence.GetRunId() == 0 || s.Fence.IsCleared || s.Fence.IsLoaded ||
		len(s.Fence.Source) > maxRestoreSourceBytes || !utf8.ValidString(s.Fence.Source):
		return fmt.Errorf("restore step needs a fence with a run_id, a source of at most %d bytes of UTF-8, and no is_cleared or is_loaded", maxRestoreSourceBytes)
	case (s.Action == RestoreStep_ACTION_LOAD) != (len(s.Records) > 0):
		return fmt.Errorf("restore step has %d records for %v", len(s.Records), s.Action)
	case slices.ContainsFunc(s.Records, func(record *Record) bool { return !fenced.Contains(record.GetKey()) }):
		return fmt.Errorf("restore step has a record outside its range %v", fenced)
	}
	return cmp.Or(validateRange(fenced), s.validateReplacement(), s.ToLoad().validateRecords(),
		validateNoUnknownField("RestoreFence", s.Fence.unknownFields), validateNoUnknownField("RestoreStep", s.unknownFields))
}

func (s *RestoreStep) validateReplacement() error {
	recordsUndone, hasSource := s.Action == RestoreStep_ACTION_RECORD_UNDONE_WRITES, len(s.HomeVersions) > 0 || s.SourceTimeMicros != 0 || s.SourceVersion != 0
	if s.Action != RestoreStep_ACTION_RECORD_REPLACEMENT && (len(s.ReplacedRanges) > 0 || hasSource && !recordsUndone) {
		return fmt.Errorf("restore step has replaced_ranges, home_versions, source_time_micros or source_version for %v", s.Action)
	}
	if recordsUndone != (s.LastUndoneVersion != 0) || recordsUndone != (s.UndoneExpiryMicros != 0) {
		return fmt.Errorf("restore step for %v must have last_undone_version and undone_expiry_micros only with %v", s.Action, RestoreStep_ACTION_RECORD_UNDONE_WRITES)
	}
	if (s.Action == RestoreStep_ACTION_CHECK_REPLAY) != (s.ReplayedWrite != nil) {
		return fmt.Errorf("restore step for %v must have replayed_write only with %v", s.Action, RestoreStep_ACTION_CHECK_REPLAY)
	}
	if measureLinks(s.HomeVersions) > maxHomeVersionBytes ||
		slices.ContainsFunc(s.HomeVersions, func(home *TxnLink) bool { return home == nil || len(home.Others)+len(home.unknownFields) > 0 }) {
		return fmt.Errorf("home_versions must each have only a start, an end and a version, and at most %d bytes together", maxHomeVersionBytes)
	}
	if (s.Action == RestoreStep_ACTION_GUARD || s.Action == RestoreStep_ACTION_UNGUARD) && s.Fence.RestoreId == 0 {
		return fmt.Errorf("restore step needs a restore_id for %v", s.Action)
	}
	if byteCount := measureLinks(s.ReplacedRanges); byteCount > MaxReplacedRangeBytes {
		return fmt.Errorf("replaced_ranges are %d bytes; the limit is %d", byteCount, MaxReplacedRangeBytes)
	}
	for index, replaced := range s.ReplacedRanges {
		if replaced == nil || replaced.Version != 0 || len(replaced.Others)+len(replaced.unknownFields) > 0 || replaced.Range().IsEmpty() ||
			index > 0 && s.ReplacedRanges[index-1].Range().Overlaps(keys.Range{Start: replaced.Start}) {
			return fmt.Errorf("replaced_ranges[%d] must have only a start and an end, and follow the previous range", index)
		}
	}
	return nil
}

func measureLinks(links []*TxnLink) (byteCount int) {
	for _, link := range links {
		byteCount += link.SizeVT()
	}
	return byteCount
}

// LimitHomeVersions returns homeVersions if a step may have them, and otherwise their lowest version for all keys.
func LimitHomeVersions(homeVersions []*TxnLink) []*TxnLink {
	if measureLinks(homeVersions) <= maxHomeVersionBytes {
		return homeVersions
	}
	return []*TxnLink{{Version: slices.MinFunc(homeVersions, func(a, b *TxnLink) int { return cmp.Compare(a.Version, b.Version) }).Version}}
}

// GetRequiredFeature returns the gate of the step's action.
func (s *RestoreStep) GetRequiredFeature() ids.Feature {
	if s.Action >= RestoreStep_ACTION_RECORD_REPLACEMENT {
		return ids.FeatureRestoreHistory
	}
	return ids.FeaturePrefixRestore
}

// GetDeletedRange returns the range of a range delete, or of the step of a restore that is one.
func (r *Request) GetDeletedRange() (_ keys.Range, deletesRange bool) {
	if r.DeleteRange == nil && r.RestoreStep.GetAction() != RestoreStep_ACTION_CLEAR {
		return keys.Range{}, false
	}
	return r.GetWrittenRange()
}
