package raftlog

// entryCache bounds the entries that groups keep in memory after their sync.
// Only the writer's task uses it.
type entryCache struct {
	limitBytes int64
	usedBytes  int64
	runs       []cachedRun // oldest first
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
	for c.usedBytes += byteCount; c.usedBytes > c.limitBytes; c.runs = c.runs[1:] {
		c.runs[0].evictFromCache()
		c.usedBytes -= c.runs[0].byteCount
	}
}
