package splitkvv1

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	fmt "fmt"

	"github.com/finchline/splitkv/internal/base/keys"
)

// newKeyRange replaces an empty start by the lowest valid key, which has a partition and a route like any other.
func newKeyRange(start, end []byte) keys.Range {
	return keys.Range{Start: start, End: end}.Intersect(keys.Range{Start: []byte{0}})
}

// Range returns the keys to delete. Its start is not empty.
func (r *DeleteRangeRequest) Range() keys.Range { return newKeyRange(r.Start, r.End) }

// ComputeFingerprint returns a digest of the range, which differs from that of any transaction.
func (r *DeleteRangeRequest) ComputeFingerprint() []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "delete_range %x %x", r.Range().Start, r.End))
	return digest[:FingerprintBytes:FingerprintBytes]
}

func validateRange(r keys.Range) error {
	switch {
	// The end that follows the longest key is one byte longer.
	case len(r.Start) > MaxKeyBytes || len(r.End) > MaxKeyBytes+1:
		return fmt.Errorf("range bound is %d bytes; the limit is %d", max(len(r.Start), len(r.End)), MaxKeyBytes)
	case r.IsEmpty():
		return fmt.Errorf("range start %.100q is not before end %.100q", r.Start, r.End)
	}
	return nil
}

func (r *DeleteRangeRequest) validate() error {
	switch {
	case len(r.End) == 0 && !r.AllowUnbounded:
		return fmt.Errorf("range end is empty, which would delete every key from %.100q on; that needs allow_unbounded, or AllowUnbounded in Go", r.Start)
	case len(r.IdempotencyKey) == 0:
		return errors.New("a range delete on a stream needs an idempotency_key")
	}
	return cmp.Or(validateRange(r.Range()), validateIdempotencyKey(r.IdempotencyKey), validateNoUnknownField("DeleteRangeRequest", r.unknownFields))
}

// ExecuteParts passes execute the request and then each remainder, and returns the response for the whole range.
// That is rejected only if no part was deleted, and replayed only if earlier calls had deleted all. An error of execute ends it.
func (r *DeleteRangeRequest) ExecuteParts(execute func(*Request) (*Response, error)) (*Response, error) {
	whole, isNewKey := &Response{Outcome: Outcome_OUTCOME_APPLIED, Replayed: !r.IsNewKey}, r.IsNewKey
	for part := r; part != nil; {
		request := &Request{DeleteRange: part.CloneVT()}
		request.DeleteRange.IsNewKey = isNewKey
		request.SetWriteID(r.WriteId.CloneVT())
		response, err := execute(request)
		switch {
		case response.GetOutcome() == Outcome_OUTCOME_APPLIED:
			// A part that is not replayed derives the next key from a new version.
			isNewKey, part = isNewKey || !response.Replayed, response.Remainder
			whole.Replayed = whole.Replayed && response.Replayed && !response.ReplayedForWriteId
		case part == r || response == nil:
			return response, err
		default:
			failure := cmp.Or(response.Failure.CloneVT(), &Failure{})
			failure.Message = fmt.Sprintf("the range is deleted only up to key %.100q: %s", part.Start, failure.Message)
			return &Response{Outcome: Outcome_OUTCOME_UNKNOWN, Failure: failure}, nil
		}
	}
	return whole, nil
}

// Range returns the keys that the event changes.
func (e *WatchEvent) Range() keys.Range {
	if e.Kind == WatchEvent_KIND_DELETE_RANGE {
		return keys.Range{Start: e.Record.Key, End: e.RangeEnd}
	}
	return keys.Range{Start: e.Record.Key, End: keys.Successor(e.Record.Key)}
}

// NewDeleteRangeEvent copies the bounds of deleted.
func NewDeleteRangeEvent(deleted keys.Range) *WatchEvent {
	return &WatchEvent{Kind: WatchEvent_KIND_DELETE_RANGE, Record: &Record{Key: bytes.Clone(deleted.Start)}, RangeEnd: bytes.Clone(deleted.End)}
}

// GetDeletedPart returns the keys for which applied, the request's response, stands.
func (r *DeleteRangeRequest) GetDeletedPart(applied *Response) keys.Range {
	part := r.Range()
	if applied.Remainder != nil {
		part.End = applied.Remainder.Start
	}
	return part
}
