package raftlog

import (
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/histogram"
)

// Stats counts a Log's work since Open.
type Stats struct {
	WrittenBytes  uint64
	SyncDurations histogram.Reading
}

type syncStats struct {
	writtenBytes atomic.Uint64
	durations    histogram.Durations
}

func (s *syncStats) recordSync(byteCount int, duration time.Duration) {
	s.writtenBytes.Add(uint64(byteCount))
	s.durations.Observe(duration, 1)
}

// Stats returns the log's counters.
func (l *Log) Stats() Stats {
	return Stats{WrittenBytes: l.stats.writtenBytes.Load(), SyncDurations: l.stats.durations.Read()}
}

// GetWrittenBytes is Stats.WrittenBytes.
func (l *Log) GetWrittenBytes() int64 { return int64(l.stats.writtenBytes.Load()) }
