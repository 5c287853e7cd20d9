package database

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
)

// scanPebble is View.Scan without the table index.
//
// One step of Pebble's iterator passes any number of deletions. It shows each key to
// SkipPoint first, so a key that another follows within a step was deleted.
// Snapshot.ScanInternal would list deletions, but ends without an error at a damaged block.
func scanPebble(reader pebble.Reader, span keys.Span, visit func(key, value []byte) (more bool)) error {
	var previousKey []byte
	more, limit := true, bytes.Clone(span.End)
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: span.Start, UpperBound: span.End,
		SkipPoint: func(key []byte) bool {
			if more = more && (len(previousKey) == 0 || visit(previousKey, nil)); !more {
				clear(limit) // ends the step at the next key
			}
			previousKey = append(previousKey[:0], key...)
			return false
		},
	})
	if err != nil {
		return err
	}
	for state := iterator.SeekGEWithLimit(span.Start, limit); more && state == pebble.IterValid; state = iterator.NextWithLimit(limit) {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
		previousKey = previousKey[:0]
	}
	return iterator.Close() // returns the iterator's error
}
