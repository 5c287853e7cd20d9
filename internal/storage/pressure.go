package storage

import (
	"github.com/finchline/splitkv/internal/storage/compaction"
)

// HealthyReadAmplification is the most that causes no Pressure.
const HealthyReadAmplification = compaction.HealthyDepth

// IsBacklogged reports whether the caller must stop applying until OnDurable.
func (s *Store) IsBacklogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buffer.IsBacklogged()
}

// Pressure is 0 while flushes and compactions keep up, and rises with their
// backlog. At 1 or more, the leader should admit no writes.
func (s *Store) Pressure() float64 {
	return max(0, s.buffer.GetPressure(), s.db.Compactions.GetPressure())
}

// GetUrgency rises from 0 to 1 as the backlog of flushes or compactions comes close to causing Pressure.
func (s *Store) GetUrgency() float64 {
	return min(max(0, 1+2*s.buffer.GetPressure(), 1+s.db.Compactions.GetPressure()), 1)
}

// ResumeCompactions lets a store compact after OpenStaged or CutByLink.
func (s *Store) ResumeCompactions() { s.db.Compactions.Resume() }

// DeferCompactions keeps the store from starting a compaction until resume is
// called, once, unless that is about to cause Pressure. Neither call blocks.
func (s *Store) DeferCompactions() (resume func()) { return s.db.Compactions.Defer() }

// ReadAmplification returns the number of level-0 sublevels. It is 0 in a
// deterministic engine, where no compaction would reduce it.
func (s *Store) ReadAmplification() int { return s.db.GetDepth() }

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
func (s *Store) GetSurgeBytes() int64 { return s.db.Compactions.GetSurgeBytes() }

// ExceedsSpareSpace reports whether the disk is too full for the store to keep garbageBytes.
func (s *Store) ExceedsSpareSpace(garbageBytes int64) bool {
	return s.db.Compactions.ExceedsSpareSpace(garbageBytes)
}

// FileBytes returns the size of the live table files.
func (s *Store) FileBytes() int64 { return s.db.GetFileBytes() }

// DiskBytes estimates the size of the store once its memory tables are flushed.
func (s *Store) DiskBytes() int64 { return s.FileBytes() + s.MemoryBytes() }
