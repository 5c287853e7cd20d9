package splitkvv1

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
)

// CheckKeyAccess returns an error that names what the request could read or change outside
// allowed. It refuses a kind without a rule. The request need not be valid.
func (r *Request) CheckKeyAccess(allowed keys.RangeSet) error {
	kind := r.Kind()
	if kind.checkKeyAccess == nil {
		return fmt.Errorf("a request of kind %s needs every key", kind.Name)
	}
	return kind.checkKeyAccess(r, allowed)
}

// CheckKeyAccess is as for a Request. A cursor cannot extend the range.
func (r *WatchRequest) CheckKeyAccess(allowed keys.RangeSet) error {
	return checkRangeAccess(keys.Range{Start: r.Start, End: r.End}, allowed)
}

func checkKeyAccess(key []byte, allowed keys.RangeSet) error {
	if !allowed.Contains(key) {
		return fmt.Errorf("key %.100q is not allowed", key)
	}
	return nil
}

func checkKeyListAccess[T any](elements []T, getKey func(T) []byte, allowed keys.RangeSet) error {
	for _, element := range elements {
		if err := checkKeyAccess(getKey(element), allowed); err != nil {
			return err
		}
	}
	return nil
}

func getOwnKey(key []byte) []byte { return key }

func checkRangeAccess(requested keys.Range, allowed keys.RangeSet) error {
	if !allowed.Covers(requested) {
		return fmt.Errorf("range %.300s has keys that are not allowed", requested)
	}
	return nil
}

// checkKeyAccess includes the conditions, because a conflict returns the record of one.
func (r *TxnRequest) checkKeyAccess(allowed keys.RangeSet) error {
	if r.Phase != nil {
		return errors.New("a transaction with a phase needs every key")
	}
	return cmp.Or(checkKeyListAccess(r.Conditions, (*Condition).GetKey, allowed), checkKeyListAccess(r.Mutations, (*Mutation).GetKey, allowed))
}

// checkKeyAccess includes the cursor's keys, because a leader compares their digest with the cursor's.
func (r *ScanRequest) checkKeyAccess(allowed keys.RangeSet) error {
	scanned := keys.Range{Start: r.Start, End: r.End}
	if cursor, isContinued := keys.DecodeCursor(r.Cursor, r.Start); isContinued {
		scanned = scanned.Extend(keys.Range{Start: cursor.Start, End: r.End})
	}
	return checkRangeAccess(scanned, allowed)
}

func (r *LoadRequest) checkKeyAccess(allowed keys.RangeSet) error {
	// A session's receipt and missing_results_ms concern a whole shard, and a result can hold any key of its transaction.
	if r.Session != nil || len(r.IdempotencyResults) > 0 {
		return errors.New("a load with a session or idempotency_results needs every key")
	}
	if r.Mark != nil {
		if err := cmp.Or(checkKeyAccess(r.Mark.Start, allowed), checkKeyListAccess(r.Mark.ChildStarts, getOwnKey, allowed)); err != nil {
			return err
		}
	}
	return cmp.Or(checkKeyListAccess(r.Records, (*Record).GetKey, allowed), checkKeyListAccess(r.ConditionalRecords, (*Record).GetKey, allowed))
}

// IsWithin reports whether the response reveals only keys of allowed. A stored result is
// not bound to its request, so a caller that names another's write ID gets that write's.
func (r *Response) IsWithin(allowed keys.RangeSet) bool {
	isForbidden := func(key []byte) bool { return len(key) > 0 && !allowed.Contains(key) }
	return r.Session == nil && r.RestoreStatus == nil && !isForbidden(r.Current.GetKey()) &&
		!slices.ContainsFunc(r.Records, func(record *Record) bool { return isForbidden(record.Key) }) &&
		!isForbidden(r.Mark.GetLastKey()) && !isForbidden(r.Mark.GetFirstConflictingKey()) && !slices.ContainsFunc(r.Mark.GetChildStarts(), isForbidden)
}
