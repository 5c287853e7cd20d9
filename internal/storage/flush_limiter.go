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

// getLargeFlushLimit returns how many large flushes may run at once. Each takes a core from requests, so more
// run only when memory is about to slow writes, and the disk is not the limit. See journal/sorted-import.md.
func getLargeFlushLimit(coreCount int, isMemoryShort, isDiskContended bool) int {
	if isMemoryShort && !isDiskContended {
		return max(coreCount/2, 1)
	}
	return max(coreCount/4, 1)
}

// flushLimiter bounds the flushes that write their files at once. Shards that
// share a log tend to flush together.
type flushLimiter struct {
	runtime env.Runtime
	// getLimit is called whenever a flush is added or ends. It must return at least 1.
	getLimit func() int

	mu           sync.Mutex
	runningCount int
	waiting      []func()
}

// start runs flush, after those that were started before it have begun.
func (l *flushLimiter) start(flush func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, flush)
	l.startWaitingLocked()
}

func (l *flushLimiter) startWaitingLocked() {
	for len(l.waiting) > 0 && l.runningCount < l.getLimit() {
		flush := l.waiting[0]
		l.waiting[0], l.waiting, l.runningCount = nil, l.waiting[1:], l.runningCount+1
		l.runtime.Go(func() {
			flush()
			l.mu.Lock()
			defer l.mu.Unlock()
			l.runningCount--
			l.startWaitingLocked()
		})
	}
}
