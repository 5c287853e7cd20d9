package raftlog

import "slices"

// entryCache bounds the entries that groups keep in memory after their sync.
// Only the writer's task uses it.
type entryCache struct {
	limitBytes int64
	usedBytes  int64
	// Both are oldest first. pinnedRuns have left runs, and take pinnedBytes of usedBytes.
	runs, pinnedRuns []cachedRun
	pinnedBytes      int64
}

type cachedRun struct {
	entryRun
	byteCount int64
}

// EntryMemoryBytes is what a received entry holds beside its data: its structs, and its part of a frame.
const EntryMemoryBytes = 320

func (c *entryCache) addRun(run entryRun, extents []extent) {
	var byteCount int64
	for _, extent := range extents {
		byteCount += int64(extent.length) + EntryMemoryBytes
	}
	c.runs = append(c.runs, cachedRun{run, byteCount})
	for c.usedBytes += byteCount; c.usedBytes > c.limitBytes; {
		c.removeOldestRun()
	}
}

// removeOldestRun leaves a quarter of the cache to the newest entries, whatever is pinned.
func (c *entryCache) removeOldestRun() {
	var oldest cachedRun
	if len(c.pinnedRuns) > 0 && (c.pinnedBytes > c.limitBytes/4*3 || !c.pinnedRuns[0].group.isPinned.Load()) {
		oldest, c.pinnedRuns = c.pinnedRuns[0], c.pinnedRuns[1:]
		c.pinnedBytes -= oldest.byteCount
	} else if oldest, c.runs = c.runs[0], c.runs[1:]; oldest.group.isPinned.Load() {
		c.pinnedRuns, c.pinnedBytes = append(c.pinnedRuns, oldest), c.pinnedBytes+oldest.byteCount
		return
	}
	oldest.evictFromCache()
	c.usedBytes -= oldest.byteCount
}

// ReleaseMemory empties the cache, whose runs also keep deleted groups in memory, and drops the buffer of the largest batch so far.
func (l *Log) ReleaseMemory() {
	w := l.writer
	w.queue.Post(func() {
		for _, run := range slices.Concat(w.cache.pinnedRuns, w.cache.runs) {
			run.evictFromCache()
		}
		w.cache = entryCache{limitBytes: w.cache.limitBytes}
		if len(w.records) == 0 { // Otherwise a batch awaits the retry of its write.
			w.buffer, w.extents, w.records = nil, nil, nil
		}
	})
}

// SetPinned makes the cache evict the entries of other groups first. One group's entries
// lie between those of all others, so reading them back costs about as much as the whole log.
func (g *Group) SetPinned(isPinned bool) { g.isPinned.Store(isPinned) }
