package raftlog

import (
	"sync"
	"time"
)

// Bucket i of the sync histogram ends at firstSyncBucket << i: 50 us to 6.6 s.
const (
	firstSyncBucket = 50 * time.Microsecond
	syncBucketCount = 18
)

// Stats counts a Log's work since Open. SyncCount, SyncSeconds and SyncBuckets
// are the arguments of prometheus.NewConstHistogram.
type Stats struct {
	WrittenBytes uint64
	SyncCount    uint64
	SyncSeconds  float64
	// SyncBuckets maps a duration in seconds to the number of syncs that took no longer.
	SyncBuckets map[float64]uint64
}

type syncStats struct {
	mu           sync.Mutex
	totals       Stats // without SyncBuckets
	bucketCounts [syncBucketCount]uint64
}

func (s *syncStats) recordSync(byteCount int, duration time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.WrittenBytes += uint64(byteCount)
	s.totals.SyncCount++
	s.totals.SyncSeconds += duration.Seconds()
	for i := syncBucketCount - 1; i >= 0 && duration <= firstSyncBucket<<i; i-- {
		s.bucketCounts[i]++
	}
}

// Stats returns the log's counters.
func (l *Log) Stats() Stats {
	l.stats.mu.Lock()
	defer l.stats.mu.Unlock()
	stats := l.stats.totals
	stats.SyncBuckets = make(map[float64]uint64, syncBucketCount)
	for i, count := range l.stats.bucketCounts {
		stats.SyncBuckets[(firstSyncBucket << i).Seconds()] = count
	}
	return stats
}
