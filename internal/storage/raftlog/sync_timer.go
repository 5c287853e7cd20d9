package raftlog

import (
	"sync"
	"time"
)

// SyncTimes measures batches from the start of their write to the end of their sync.
type SyncTimes struct {
	Count uint64
	Total time.Duration
	// Pending is the age of the batch that is not yet durable, or zero.
	Pending time.Duration
}

type syncTimer struct {
	mu        sync.Mutex
	times     SyncTimes
	start     time.Duration
	isRunning bool
}

func (t *syncTimer) startBatch(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.start, t.isRunning = now, true
}

func (t *syncTimer) finishBatch(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.times.Count++
	t.times.Total += now - t.start
	t.isRunning = false
}

// GetSyncTimes returns the times since Open.
func (l *Log) GetSyncTimes() SyncTimes {
	t := &l.syncTimer
	t.mu.Lock()
	defer t.mu.Unlock()
	times := t.times
	if t.isRunning {
		times.Pending = l.options.Runtime.Elapsed() - t.start
	}
	return times
}
