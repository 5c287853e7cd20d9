package pointintime

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	memoryTableBytes = 64 << 20
	// A writer sorts batchBytes of rows, because Pebble inserts ascending keys several times faster than random ones.
	batchBytes = 16 << 20
	// rowOverheadBytes is the memory of a row in a writer, beside its key and value.
	rowOverheadBytes = 64
)

// changeStore holds the last row that the log gives each store key. An empty row is a deletion.
type changeStore struct {
	directory string
	database  *pebble.DB
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openChangeStore(parent string) (*changeStore, error) {
	directory, err := os.MkdirTemp(parent, "splitkv-replay-")
	if err != nil {
		return nil, fmt.Errorf("create a spool for the archive's log: %w", err)
	}
	logger := quietLogger{pebble.DefaultLogger}
	database, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: memoryTableBytes, MemTableStopWritesThreshold: 4, Logger: logger,
		// The rows are read about twice, so merging them earlier seldom pays.
		L0CompactionThreshold: 64, L0CompactionFileThreshold: 1 << 20, L0StopWritesThreshold: 256,
		// Pebble would repeat a flush for ever, as on a full disk.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			logger.Fatalf("spool the archive's log: %v", errors.Join(err, os.RemoveAll(directory)))
		}},
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &changeStore{directory, database}, nil
}

func (s *changeStore) close() error {
	return errors.Join(s.database.Close(), os.RemoveAll(s.directory))
}

func (s *changeStore) newIterator(span keys.Span) (*pebble.Iterator, error) {
	return s.database.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
}

// Get implements kv.RowSource.
func (s *changeStore) Get(storeKey []byte) ([]byte, error) {
	row, closer, err := s.database.Get(storeKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(row), nil
}

// Prefetch implements kv.RowSource.
func (*changeStore) Prefetch([][]byte) {}

// Scan implements kv.RowSource.
func (s *changeStore) Scan(span keys.Span, visit func(storeKey, row []byte) (more bool)) error {
	rows, err := s.newIterator(span)
	if err != nil {
		return err
	}
	for more := rows.First(); more; {
		more = (len(rows.Value()) == 0 || visit(rows.Key(), rows.Value())) && rows.Next()
	}
	return rows.Close()
}

// changeWriter writes the changes of one lineage.
type changeWriter struct {
	store     *changeStore
	rows      map[string][]byte
	byteCount int
	deleted   keys.RangeSet
}

func (s *changeStore) newWriter() *changeWriter {
	return &changeWriter{store: s, rows: map[string][]byte{}}
}

var recordSpan = keys.Range{}.RecordSpan()

// applyEffects keeps the effects on ranges.
func (w *changeWriter) applyEffects(effects []byte, ranges keys.RangeSet) (rowCount int, _ error) {
	var deleteErr error
	err := storage.RangeEffects(effects, func(storeKey, row []byte) {
		rowCount++
		key := keys.UserKey(storeKey)
		if !recordSpan.Contains(storeKey) {
			key, _ = keys.DecodeIdempotencyKey(storeKey)
		}
		if ranges.Contains(key) {
			w.rows[string(storeKey)] = bytes.Clone(row)
			w.byteCount += rowOverheadBytes + len(storeKey) + len(row)
		}
	}, func(span keys.Span) {
		for _, deleted := range ranges.Intersect(keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}.UserRange()) {
			span, w.deleted = deleted.RecordSpan(), w.deleted.Add(deleted)
			deleteErr = cmp.Or(deleteErr, w.flush(), w.store.database.DeleteRange(span.Start, span.End, pebble.NoSync))
		}
	})
	if err = cmp.Or(err, deleteErr); err == nil && w.byteCount >= batchBytes {
		err = w.flush()
	}
	return rowCount, err
}

func (w *changeWriter) flush() error {
	batch := w.store.database.NewBatchWithSize(w.byteCount)
	defer batch.Close()
	for _, storeKey := range slices.Sorted(maps.Keys(w.rows)) {
		row := w.rows[storeKey]
		operation := batch.SetDeferred(len(storeKey), len(row))
		copy(operation.Key, storeKey)
		copy(operation.Value, row)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	clear(w.rows)
	w.byteCount = 0
	return batch.Commit(pebble.NoSync)
}
