package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/compaction"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

// garbageSampleCount rows give the share of garbage with a standard error of at most 6% of the files.
const garbageSampleCount = 64

// garbageCollector is the state of CollectGarbage.
type garbageCollector struct {
	isRunning atomic.Bool
	// deferralEnd is zero unless the last run found the cores busy. Only the running task uses it.
	deferralEnd time.Duration
	// ctx ends when the store is frozen.
	ctx    context.Context
	cancel func()

	measurement atomic.Pointer[garbageMeasurement] // the latest, or nil
	// hasFailed makes the next run draw new samples. Only the running task uses it.
	hasFailed bool
}

// garbageMeasurement holds while the size of the files is unchanged. Its unflushed
// part also requires that the number of the active table's deletions is.
type garbageMeasurement struct {
	fileBytes, deletionCount int64
	// flushed is what the files hide by themselves, and unflushed what only the memory tables hide.
	flushed, unflushed compaction.Garbage
	// flushedKeys are the keys of the samples that count as flushed.
	flushedKeys [][]byte
	// liveKeys are those of the other samples. Each stands for sampleBytes.
	liveKeys    [][]byte
	sampleBytes int64
}

func (m *garbageMeasurement) sumBytes() int64 {
	return m.flushed.DeletedBytes + m.flushed.ReplacedBytes + m.unflushed.DeletedBytes + m.unflushed.ReplacedBytes
}

// CollectGarbage starts to reclaim the space of deleted and replaced rows, and small tables, which
// a store with few writes would otherwise keep for ever. It calls flush, from any
// task, if that needs a Seal. It does not block, and should be called periodically.
func (s *Store) CollectGarbage(flush func()) {
	mayHaveGarbage := s.DiskBytes() >= compaction.MinGarbageBytes
	if !mayHaveGarbage && s.engine.options.Deterministic || s.garbage.isRunning.Swap(true) {
		return
	}
	s.engine.options.Runtime.Go(func() {
		err := s.db.Use(func() error {
			backlogErr := s.db.CompactUnattendedBacklog(s.garbage.ctx)
			if !mayHaveGarbage {
				return backlogErr
			}
			s.sampleStoredRows()
			return errors.Join(backlogErr, s.collectDeletedSpans(flush), s.collectScannedGarbage(flush), s.collectGarbage(flush))
		})
		s.coalesceSmallTables(func(coalesceErr error) {
			defer s.garbage.isRunning.Store(false)
			if err := errors.Join(err, coalesceErr); err != nil && !errors.Is(err, ErrClosed) && s.garbage.ctx.Err() == nil {
				s.engine.options.Logger.Warn("reclaiming space failed", "directory", s.Directory(), "error", err)
			}
		})
	})
}

func (s *Store) collectGarbage(flush func()) error {
	if s.defersGarbageSampling() {
		return nil
	}
	s.db.UpdateStats() // Pebble estimates a flush's deletions some time after it
	s.mu.Lock()
	deletions := s.buffer.GetDeletions()
	s.mu.Unlock()
	isDiskShort, measured := s.db.Compactions.IsDiskShort(), s.garbage.measurement.Load()
	hadDeletions := measured != nil && measured.flushed.DeletedBytes+measured.unflushed.DeletedBytes > 0
	if deletions.Count == 0 && !hadDeletions && !s.db.Compactions.HasDeletions() && !isDiskShort {
		measured = &garbageMeasurement{}
	} else if measured == nil || s.garbage.hasFailed || measured.fileBytes != s.FileBytes() {
		measured = s.measureGarbage(deletions.Count)
	} else if measured.deletionCount != deletions.Count {
		measured = s.updateUnflushedGarbage(*measured, deletions.Count)
	}
	s.garbage.measurement.Store(measured)
	hiddenBytes := deletions.HiddenMemoryBytes + measured.unflushed.DeletedBytes
	if deletions.Count > 0 &&
		(isDiskShort || s.ExceedsSpareSpace(hiddenBytes) || hiddenBytes >= max(s.DiskBytes()/4, compaction.MinGarbageBytes)) {
		flush()
	}
	stateBytes, err := s.db.EstimateReplacedStateBytes()
	if err != nil {
		return err
	}
	garbage, garbageKeys := measured.flushed, measured.flushedKeys
	if garbage.DeletedBytes += stateBytes; stateBytes >= compaction.MinGarbageBytes {
		garbageKeys = append(slices.Clip(garbageKeys), keys.StateKey())
	}
	err = s.db.CompactGarbage(s.garbage.ctx, garbage, garbageKeys)
	s.garbage.hasFailed = err != nil
	return err
}

// measureGarbage looks up rows that it picks from the files in proportion to their
// size, so the result depends neither on the sizes of other rows nor on a restart.
func (s *Store) measureGarbage(deletionCount int64) *garbageMeasurement {
	measured := &garbageMeasurement{fileBytes: s.FileBytes(), deletionCount: deletionCount}
	snapshot, err := s.Snapshot()
	if err != nil {
		return &garbageMeasurement{}
	}
	defer snapshot.Close()
	err = s.db.SampleRows(garbageSampleCount, func(key, sampled []byte, byteCount int64) {
		s.engine.scanYielder.Yield()
		newest, closer, err := snapshot.files.GetReader().Get(key)
		if err != nil {
			if errors.Is(err, pebble.ErrNotFound) {
				measured.flushed.DeletedBytes += byteCount
				measured.flushedKeys = append(measured.flushedKeys, bytes.Clone(key))
			}
			return // Pebble reports corruption by itself.
		}
		defer closer.Close()
		if !bytes.Equal(newest, sampled) {
			measured.flushed.ReplacedBytes += byteCount
			measured.flushedKeys = append(measured.flushedKeys, bytes.Clone(key))
		} else {
			measured.liveKeys, measured.sampleBytes = append(measured.liveKeys, bytes.Clone(key)), byteCount
		}
	})
	// A compaction may have deleted a table, and the rows of a later flush look deleted to snapshot.
	if err != nil || !snapshot.files.IsCurrent() {
		return &garbageMeasurement{}
	}
	measured.countUnflushed(snapshot)
	return measured
}

// updateUnflushedGarbage reads no file. The files of a store with steady deletions change far less often than its memory tables.
func (s *Store) updateUnflushedGarbage(measured garbageMeasurement, deletionCount int64) *garbageMeasurement {
	snapshot, err := s.Snapshot()
	if err != nil {
		return &garbageMeasurement{}
	}
	defer snapshot.Close()
	measured.deletionCount = deletionCount
	measured.countUnflushed(snapshot)
	return &measured
}

func (m *garbageMeasurement) countUnflushed(snapshot *Snapshot) {
	m.unflushed = compaction.Garbage{}
	for _, key := range m.liveKeys {
		if value, found := memtable.Get(snapshot.views, key); found && len(value) == 0 {
			m.unflushed.DeletedBytes += m.sampleBytes
		} else if found {
			m.unflushed.ReplacedBytes += m.sampleBytes
		}
	}
}

// EstimateLiveBytes returns DiskBytes without the garbage that CollectGarbage has measured.
func (s *Store) EstimateLiveBytes() int64 {
	m := s.garbage.measurement.Load()
	if m == nil || s.FileBytes() < m.fileBytes {
		return s.DiskBytes()
	}
	return max(s.DiskBytes()-m.sumBytes(), 0)
}
