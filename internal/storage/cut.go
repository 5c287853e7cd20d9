package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
)

// CutByLink creates a store in directory with the durable rows in spans, which
// must be in order, and the durable state. It shares its files and their loaded
// table index with s, and its compactions are paused. CutByLink must run on the
// I/O queue.
func (s *Store) CutByLink(directory string, spans []keys.Span) (*Store, error) {
	// A later index could list a file whose number the child gives to another.
	index := s.lastIndex.acquire()
	child, err := s.openExcisedCheckpoint(directory, spans)
	if err == nil {
		child.lastIndex.replace(index)
	} else if index != nil {
		index.Release()
	}
	if IsCorruption(err) {
		s.health.reportCorruption(err)
	}
	return child, err
}

func (s *Store) openExcisedCheckpoint(directory string, spans []keys.Span) (*Store, error) {
	if err := s.linkFiles(directory, spans); err != nil {
		return nil, err
	}
	return s.engine.openStore(directory, openMode{pauseCompactions: true}, func(child *Store) error {
		record, err := readStateRecord(child.db)
		if err == nil {
			err = s.checkCheckpointIndex(record.mark.Index, s.DurableIndex())
		}
		if err != nil {
			return err
		}
		s.engine.options.Runtime.HitFailpoint("excise.before")
		defer s.engine.options.Runtime.HitFailpoint("excise.after")
		// A file that crosses a bound of spans still has rows outside them.
		readErrorCount := s.engine.fs.readErrorCount.Load()
		for _, gap := range complementSpans(spans) {
			if err := child.db.Excise(context.Background(), pebble.KeyRange(gap)); err != nil {
				return err
			}
		}
		// Excise takes a failed seek for the end of a file, and silently drops
		// the rows that it should have kept.
		if child.health.hasBadBlock.Load() {
			return fmt.Errorf("%w: the link cut of %s read a damaged block", errCorruption, s.directory)
		}
		if s.engine.fs.readErrorCount.Load() != readErrorCount {
			return errors.New("a read failed during the link cut")
		}
		return nil
	})
}

// complementSpans returns the row keys outside spans, which must be in order.
func complementSpans(spans []keys.Span) (gaps []keys.Span) {
	start := rowSpan.Start
	for _, span := range spans {
		if bytes.Compare(start, span.Start) < 0 {
			gaps = append(gaps, keys.Span{Start: start, End: span.Start})
		}
		start = span.End
	}
	return append(gaps, keys.Span{Start: start, End: rowSpan.End})
}

// FindKeyOutside returns the key of a row outside spans, or nil if there is
// none. Unlike Scan, it also sees what a child's files hold outside its range.
func (s *Snapshot) FindKeyOutside(spans []keys.Span) (foundKey []byte, err error) {
	unclipped := Snapshot{files: s.files, views: s.views}
	if s.spans != nil {
		unclipped.views = nil // inherited tables hold the sibling's rows too
	}
	for _, gap := range complementSpans(spans) {
		err := unclipped.Scan(gap, func(key, _ []byte) bool {
			foundKey = bytes.Clone(key)
			return false
		})
		if foundKey != nil || err != nil {
			return foundKey, err
		}
	}
	return nil, nil
}

// IngestFlush moves files of the parent's next Flush, including its state
// table, into a store that was cut from the parent. The store must have no
// writer. After Inherit, the call has no visible effect, because the inherited
// tables hold the same rows.
func (s *Store) IngestFlush(paths []string) error {
	return s.withDB(func() error {
		if err := s.ingest(paths); err != nil {
			return err
		}
		s.updateFileStats()
		record, err := readStateRecord(s.db)
		if err != nil {
			return err
		}
		s.mu.Lock()
		generation := s.files.generation
		if s.durable = record; !s.inherited {
			s.mark, generation = record.mark, s.engine.rowCache.NewGeneration()
			s.namespace = s.engine.rowCache.NewNamespace()
		}
		if s.onClosed == nil {
			defer s.publishFilesLocked(generation).releaseBlocking()
		}
		s.mu.Unlock()
		return nil
	})
}

// Directory returns the directory that holds the store's files.
func (s *Store) Directory() string { return s.directory }
