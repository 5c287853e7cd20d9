package storage

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/storage/compaction"
)

// garbageCollector is the state of CollectGarbage.
type garbageCollector struct {
	isRunning atomic.Bool
	// ctx ends when the store is frozen.
	ctx    context.Context
	cancel func()

	// When the active table had sampledCount deletions, they hid meanRowBytes of the files each.
	sampledCount, meanRowBytes int64
}

// CollectGarbage starts to reclaim the space of deleted and replaced rows, which
// a store with few writes would otherwise keep for ever. It calls flush, from any
// task, if that needs a Seal. It does not block, and should be called periodically.
func (s *Store) CollectGarbage(flush func()) {
	if s.DiskBytes() < compaction.MinGarbageBytes || s.garbage.isRunning.Swap(true) {
		return
	}
	s.engine.options.Runtime.Go(func() {
		defer s.garbage.isRunning.Store(false)
		if s.hasUnflushedGarbage() {
			flush()
		}
		if err := s.db.CompactGarbage(s.garbage.ctx); err != nil && !errors.Is(err, ErrClosed) && s.garbage.ctx.Err() == nil {
			s.engine.options.Logger.Warn("reclaiming space failed", "directory", s.Directory(), "error", err)
		}
	})
}

// hasUnflushedGarbage reports whether the active table's deletions hide a quarter of the store.
func (s *Store) hasUnflushedGarbage() bool {
	s.mu.Lock()
	deletions := s.buffer.GetDeletions()
	s.mu.Unlock()
	g := &s.garbage
	if deletions.Count < g.sampledCount || 4*deletions.Count > 5*g.sampledCount {
		g.sampledCount, g.meanRowBytes = deletions.Count, s.measureMeanRowBytes(deletions.RecentKeys)
	}
	return deletions.HiddenMemoryBytes+deletions.Count*g.meanRowBytes >= max(s.DiskBytes()/4, compaction.MinGarbageBytes)
}

// measureMeanRowBytes counts zero for each of storeKeys that the files lack.
func (s *Store) measureMeanRowBytes(storeKeys [][]byte) (meanBytes int64) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return 0
	}
	defer snapshot.Close()
	for _, key := range storeKeys {
		// Pebble reports corruption by itself.
		if value, closer, err := snapshot.files.GetReader().Get(key); err == nil {
			meanBytes += int64((len(key) + len(value)) / len(storeKeys))
			_ = closer.Close()
		}
	}
	return meanBytes
}
