package storage

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/storage/compaction"
)

// HealthyReadAmplification is the most that causes no Pressure.
const HealthyReadAmplification = compaction.HealthyDepth

// fileStats is the latest reading of a store's files.
type fileStats struct {
	mu        sync.Mutex // keeps an older reading from replacing a newer one
	byteCount atomic.Int64
	depth     atomic.Int64
}

// IsBacklogged reports whether the caller must stop applying until OnDurable.
func (s *Store) IsBacklogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buffer.IsBacklogged()
}

// Pressure is 0 while flushes and compactions keep up, and rises with their
// backlog. At 1 or more, the leader should admit no writes.
func (s *Store) Pressure() float64 {
	return max(0, s.buffer.GetPressure(), s.compactions.GetPressure())
}

// GetUrgency rises from 0 to 1 as the backlog of flushes or compactions comes close to causing Pressure.
func (s *Store) GetUrgency() float64 {
	return min(max(0, 1+2*s.buffer.GetPressure(), 1+s.compactions.GetPressure()), 1)
}

// ResumeCompactions lets a store compact after OpenStaged or CutByLink.
func (s *Store) ResumeCompactions() { s.compactions.Resume() }

// DeferCompactions keeps the store from starting a compaction until resume is
// called, once, unless that is about to cause Pressure. Neither call blocks.
func (s *Store) DeferCompactions() (resume func()) { return s.compactions.Defer() }

// ReadAmplification returns the number of level-0 sublevels. It is 0 in a
// deterministic engine, where no compaction would reduce it.
func (s *Store) ReadAmplification() int { return int(s.fileStats.depth.Load()) }

// MemoryBytes returns the size of the memory tables that await a flush.
func (s *Store) MemoryBytes() int64 { return s.buffer.GetByteCount() }

// AppliedBytes returns the cumulative size of the applied rows, and the part
// of it that MemoryBytes counts, at one instant.
func (s *Store) AppliedBytes() (total, unflushed int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buffer.GetTotalBytes(), s.buffer.GetByteCount()
}

// GetSurgeBytes returns how much garbage the store may hold until its surge of writes has ended.
func (s *Store) GetSurgeBytes() int64 { return s.compactions.GetSurgeBytes() }

// FileBytes returns the size of the live table files.
func (s *Store) FileBytes() int64 { return s.fileStats.byteCount.Load() }

// DiskBytes estimates the size of the store once its memory tables are flushed.
func (s *Store) DiskBytes() int64 { return s.FileBytes() + s.MemoryBytes() }

func (s *Store) updateFileStats() {
	if !s.opened.Load() {
		return // a compaction ended before openStore did
	}
	s.fileStats.mu.Lock()
	defer s.fileStats.mu.Unlock()
	metrics := s.db.Metrics()
	s.fileStats.byteCount.Store(metrics.Total().TablesSize)
	if s.engine.options.Deterministic {
		return
	}
	levelZero := metrics.Levels[0]
	s.fileStats.depth.Store(int64(levelZero.Sublevels))
	files := compaction.Files{
		Depth: int(levelZero.Sublevels), TotalBytes: s.FileBytes(), LevelZeroBytes: levelZero.TablesSize,
		DeletedBytes: int64(metrics.Table.Garbage.PointDeletionsBytesEstimate),
	}
	for _, level := range metrics.Levels[1:] {
		files.BaseLevelBytes = cmp.Or(files.BaseLevelBytes, level.TablesSize)
		files.LargestLevelBytes = max(files.LargestLevelBytes, level.TablesSize)
	}
	s.compactions.SetFiles(files)
}

func (s *Store) completeCompaction() {
	s.updateFileStats()
	s.renewIndex()
}
