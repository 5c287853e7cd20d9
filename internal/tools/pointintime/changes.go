package pointintime

import (
	"bytes"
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

// changeWriter writes the changes of one shard.
type changeWriter struct {
	store *changeStore
	// rows and deletions await a flush.
	rows      map[string]pendingRow
	deletions []keys.Range
	byteCount int
	// deleted has the ranges of all flushed deletions.
	deleted []keys.Range
}

type pendingRow struct {
	row []byte
	// earlierCount deletions precede the row.
	earlierCount int
}

func (s *changeStore) newWriter() *changeWriter {
	return &changeWriter{store: s, rows: map[string]pendingRow{}}
}

var recordSpan = keys.Range{}.RecordSpan()

// applyEffects keeps the effects on ranges.
func (w *changeWriter) applyEffects(effects []byte, ranges keys.RangeSet) (rowCount int, _ error) {
	err := storage.RangeEffects(effects, func(storeKey, row []byte) {
		rowCount++
		key := keys.UserKey(storeKey)
		if !recordSpan.Contains(storeKey) {
			key, _ = keys.DecodeIdempotencyKey(storeKey)
		}
		if ranges.Contains(key) {
			w.rows[string(storeKey)] = pendingRow{bytes.Clone(row), len(w.deletions)}
			w.byteCount += rowOverheadBytes + len(storeKey) + len(row)
		}
	}, func(span keys.Span) {
		for _, deleted := range ranges.Intersect(keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}.UserRange()) {
			w.deletions = append(w.deletions, deleted)
			w.byteCount += rowOverheadBytes + len(deleted.Start) + len(deleted.End)
		}
	})
	if err == nil && w.byteCount >= batchBytes {
		err = w.flush()
	}
	return rowCount, err
}

// flush writes the union of the deletions, because Pebble takes quadratic time for those that overlap. The rows that survive them follow.
func (w *changeWriter) flush() error {
	batch := w.store.database.NewBatchWithSize(w.byteCount)
	defer batch.Close()
	for _, deleted := range keys.NewRangeSet(w.deletions) {
		span := deleted.RecordSpan()
		if err := batch.DeleteRange(span.Start, span.End, nil); err != nil {
			return err
		}
		w.deleted = append(w.deleted, deleted)
	}
	storeKeys := slices.Sorted(maps.Keys(w.rows))
	w.dropDeletedRows(storeKeys)
	for _, storeKey := range storeKeys {
		pending, isKept := w.rows[storeKey]
		if !isKept {
			continue
		}
		row := pending.row
		operation := batch.SetDeferred(len(storeKey), len(row))
		copy(operation.Key, storeKey)
		copy(operation.Value, row)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	clear(w.rows)
	w.deletions, w.byteCount = nil, 0
	return batch.Commit(pebble.NoSync)
}

// dropDeletedRows takes the sorted keys of the rows. The last deletion that covers a row decides it, so each is visited once.
func (w *changeWriter) dropDeletedRows(storeKeys []string) {
	// skipCounts[i] rows from i on are decided.
	skipCounts := make([]int, len(storeKeys)+1)
	findUndecided := func(index int) int {
		for ; skipCounts[index] > 0; index += skipCounts[index] {
			skipCounts[index] += skipCounts[index+skipCounts[index]]
		}
		return index
	}
	for number, deleted := range slices.Backward(w.deletions) {
		span := deleted.RecordSpan()
		index, _ := slices.BinarySearch(storeKeys, string(span.Start))
		end, _ := slices.BinarySearch(storeKeys, string(span.End))
		for index = findUndecided(index); index < end; index = findUndecided(index) {
			if skipCounts[index] = 1; w.rows[storeKeys[index]].earlierCount <= number {
				delete(w.rows, storeKeys[index])
			}
		}
	}
}
