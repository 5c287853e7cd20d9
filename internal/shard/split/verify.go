package split

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

// verifyPageBytes bounds the parent's rows that Verify holds in memory.
const verifyPageBytes = 1 << 20

// ErrMismatch means that a child's rows differ from its parent's.
var ErrMismatch = errors.New("the child differs from its parent")

// Verify checks that child holds exactly the parent's rows in childRange. It
// passes each matching row to visit, and blocks until it is done.
func Verify(parent, child *storage.Snapshot, childRange keys.Range, visit func(key, value []byte)) error {
	if err := checkRange(child, childRange); err != nil {
		return err
	}
	for _, span := range childRange.Spans() {
		for rest := span; rest.Start != nil; {
			rows, nextKey, err := readPage(parent, rest)
			if err != nil {
				return err
			}
			page := rest
			if nextKey != nil {
				page.End = nextKey
			}
			if err := comparePage(child, page, rows); err != nil {
				return err
			}
			for _, row := range rows {
				visit(row.key, row.value)
			}
			rest.Start = nextKey
		}
	}
	return nil
}

// checkRange returns ErrMismatch if child has a row outside childRange.
func checkRange(child *storage.Snapshot, childRange keys.Range) error {
	if key, err := child.FindKeyOutside(childRange.Spans()); key != nil || err != nil {
		return cmp.Or(err, fmt.Errorf("%w: key %q is outside the range", ErrMismatch, key))
	}
	return nil
}

type verifiedRow struct{ key, value []byte }

// readPage returns the first rows of span, and the key after them, if any.
func readPage(snapshot *storage.Snapshot, span keys.Span) (rows []verifiedRow, nextKey []byte, err error) {
	byteCount := 0
	err = snapshot.ScanInBackground(span, func(key, value []byte) bool {
		if byteCount >= verifyPageBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		byteCount += len(key) + len(value)
		rows = append(rows, verifiedRow{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	return rows, nextKey, err
}

func comparePage(child *storage.Snapshot, span keys.Span, expected []verifiedRow) error {
	var mismatch error
	err := child.ScanInBackground(span, func(key, value []byte) bool {
		switch {
		case len(expected) == 0 || bytes.Compare(key, expected[0].key) < 0:
			mismatch = fmt.Errorf("%w: key %q is not in the parent", ErrMismatch, key)
		case !bytes.Equal(key, expected[0].key):
		case !bytes.Equal(value, expected[0].value):
			mismatch = fmt.Errorf("%w: key %q has a different value than in the parent", ErrMismatch, key)
		default:
			expected = expected[1:]
			return true
		}
		return false
	})
	if err = errors.Join(err, mismatch); err == nil && len(expected) > 0 {
		return fmt.Errorf("%w: key %q of the parent is missing", ErrMismatch, expected[0].key)
	}
	return err
}
