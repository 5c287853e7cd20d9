package storage

import (
	"sync"

	"github.com/finchline/splitkv/internal/base/env"
)

// maxSmallFlushBytes is the size up to which a flush mostly waits for its syncs.
const maxSmallFlushBytes = 8 << 20

// getSmallFlushLimit returns how many small flushes may run at once. On a saturated disk, concurrent flushes
// all end late, and none frees memory before its end, so together they hold only a part of memoryBytes.
func getSmallFlushLimit(coreCount int, memoryBytes int64) int {
	const minCount, memoryDivisor = 4, 8
	return max(min(coreCount/2, int(memoryBytes/memoryDivisor/maxSmallFlushBytes)), minCount)
}

// flushLimiter bounds the flushes that write their files at once. Shards that
// share a log tend to flush together, and each large flush takes a core.
type flushLimiter struct {
	runtime env.Runtime

	mu        sync.Mutex
	freeCount int
	waiting   []func()
}

// start runs flush, after those that were started before it have begun.
func (l *flushLimiter) start(flush func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, flush)
	l.startWaitingLocked()
}

func (l *flushLimiter) startWaitingLocked() {
	if l.freeCount == 0 || len(l.waiting) == 0 {
		return
	}
	flush := l.waiting[0]
	l.waiting[0], l.waiting, l.freeCount = nil, l.waiting[1:], l.freeCount-1
	l.runtime.Go(func() {
		flush()
		l.mu.Lock()
		defer l.mu.Unlock()
		l.freeCount++
		l.startWaitingLocked()
	})
}
