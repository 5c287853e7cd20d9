package kv

import (
	"bytes"
	"slices"
)

// A watch reports each effect of the log. So a request that writes a key twice logs only the last record, which is the one that is stored.

// deferredRecord is in the overlay, and not yet in the entry.
type deferredRecord struct {
	key []byte
	record
}

// mayRepeatKey is false if the write changes no key twice.
func (w *PreparedWrite) mayRepeatKey() bool {
	for index := 1; index < len(w.mutations); index++ {
		for earlier := range index {
			if w.mutations[earlier].equals(w.mutations[index].hashedKey) {
				return true
			}
		}
	}
	if load := w.request.GetLoad(); load != nil {
		records := load.ListRecords()
		for index := 1; index < len(records); index++ {
			if bytes.Compare(records[index-1].Key, records[index].Key) >= 0 {
				return true
			}
		}
	}
	return false
}

// logDeferredRecords logs the last record of each key, in the order of their writes.
func (e *Evaluator) logDeferredRecords() {
	deferred := e.deferred
	e.deferred, e.defersRecords = nil, false
	isSeen, first := make(map[string]bool, len(deferred)), len(deferred)
	for _, next := range slices.Backward(deferred) {
		if !isSeen[string(next.key)] {
			first--
			deferred[first], isSeen[string(next.key)] = next, true
		}
	}
	for _, last := range deferred[first:] {
		e.logRecord(last.key, last.record)
	}
}
