package tableindex

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileCache bounds the open files, with second-chance eviction. A table keeps its pages while its file is closed.
type fileCache struct {
	maxCount int
	mu       sync.Mutex // ordered after cachedFile.mu
	entries  list.List  // of *cachedFile; the front is evicted next
}

// cachedFile is a table's file, while that is open.
type cachedFile struct {
	mu      sync.RWMutex
	file    vfs.File
	wasRead atomic.Bool
	element *list.Element // under fileCache.mu; nil from the start of an eviction
}

func (f *cachedFile) useIfOpen(use func(vfs.File) error) (isOpen bool, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.file == nil {
		return false, nil
	}
	if !f.wasRead.Load() {
		f.wasRead.Store(true)
	}
	return true, use(f.file)
}

// closeFile waits for running reads, and may free a deleted file, so the caller must not hold fileCache.mu.
func (f *cachedFile) closeFile() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file != nil {
		_ = f.file.Close() // it was only read
		f.file = nil
	}
}

// addFile takes over file.
func (c *fileCache) addFile(entry *cachedFile, file vfs.File) {
	entry.mu.Lock()
	if entry.file != nil {
		entry.mu.Unlock()
		_ = file.Close() // a concurrent read has opened it too
		return
	}
	c.mu.Lock()
	var evicted *cachedFile
	for remainingCount := c.entries.Len(); c.entries.Len() >= c.maxCount; remainingCount-- {
		if front := c.entries.Front(); front.Value.(*cachedFile).wasRead.Swap(false) && remainingCount > 0 {
			c.entries.MoveToBack(front)
		} else {
			evicted = c.entries.Remove(front).(*cachedFile)
			evicted.element = nil
		}
	}
	entry.file, entry.element = file, c.entries.PushBack(entry)
	c.mu.Unlock()
	entry.mu.Unlock()
	if evicted != nil {
		evicted.closeFile()
	}
}

func (c *fileCache) removeFile(entry *cachedFile) {
	c.mu.Lock()
	if entry.element != nil {
		c.entries.Remove(entry.element)
		entry.element = nil
	}
	c.mu.Unlock()
	entry.closeFile()
}
