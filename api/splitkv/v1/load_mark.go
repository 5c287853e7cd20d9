package splitkvv1

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
)

// MaxLoadMarkChildren bounds a LoadMark, which each response repeats in the retry table.
const MaxLoadMarkChildren = 32

const maxMarkIDBytes = 64

// GetFirstMarkedKey returns the first key that a load's advance or division covers, or nil for another action.
func (r *LoadRequest) GetFirstMarkedKey() []byte {
	if records := r.ListRecords(); len(records) > 0 {
		return records[0].GetKey()
	}
	if len(r.Mark.ChildStarts) > 0 {
		return r.Mark.ChildStarts[0]
	}
	return nil
}

// CanContinueWith reports whether the advance or division of load covers only keys that m has neither handled nor given to a child.
func (m *LoadMark) CanContinueWith(load *LoadRequest) bool {
	return m.Generation != 0 && m.Generation == load.Mark.Generation && len(m.ChildStarts) == 0 &&
		bytes.Compare(load.GetFirstMarkedKey(), m.LastKey) > 0
}

func (r *LoadRequest) validateMark() error {
	mark := r.Mark
	switch firstKey := r.GetFirstMarkedKey(); {
	case r.Session != nil || len(r.ExpectedVersions)+len(r.IdempotencyResults) > 0:
		return errors.New("load has a mark, and also a session, expected_versions or idempotency_results")
	case mark.Action < LoadMarkRequest_ACTION_READ || mark.Action > LoadMarkRequest_ACTION_DELETE:
		return fmt.Errorf("mark has unknown action %v", mark.Action)
	case len(mark.Id) == 0 || len(mark.Id) > maxMarkIDBytes:
		return fmt.Errorf("mark id is %d bytes; it needs 1 to %d", len(mark.Id), maxMarkIDBytes)
	case (mark.Action == LoadMarkRequest_ACTION_ADVANCE) != (len(r.ListRecords()) > 0):
		return fmt.Errorf("load has %d records for %v", len(r.ListRecords()), mark.Action)
	case (mark.Action == LoadMarkRequest_ACTION_DIVIDE) != (len(mark.ChildStarts) > 0) || len(mark.ChildStarts) > MaxLoadMarkChildren:
		return fmt.Errorf("mark has %d child_starts for %v; a division needs 1 to %d", len(mark.ChildStarts), mark.Action, MaxLoadMarkChildren)
	case firstKey != nil && bytes.Compare(firstKey, mark.Start) < 0:
		return fmt.Errorf("key %.100q precedes the mark's start %.100q", firstKey, mark.Start)
	}
	for index, start := range mark.ChildStarts {
		if err := ValidateRecord(start, nil); err != nil {
			return fmt.Errorf("child_starts: %w", err)
		}
		if index > 0 && bytes.Compare(mark.ChildStarts[index-1], start) >= 0 {
			return fmt.Errorf("child_starts must ascend, but %.100q follows %.100q", start, mark.ChildStarts[index-1])
		}
	}
	return cmp.Or(ValidateRecord(mark.Start, nil), validateNoUnknownField("LoadMarkRequest", mark.unknownFields))
}
