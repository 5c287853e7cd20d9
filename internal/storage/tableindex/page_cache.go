package tableindex

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// A page's use count saturates at maxUseFactor times its minUseCount. Only then may it evict
	// others, so that pages of equal popularity seldom replace each other.
	maxUseFactor = 4
	// maxEvictionSteps bounds the pages that one miss inspects.
	maxEvictionSteps = 256
	// The memory is short for shortageDuration after shortageMissCount misses within that time.
	shortageMissCount = 2048
	shortageDuration  = 20 * time.Second
)

// page is a part of a filter or a block index. Its content is immutable, and nil unless cached, so a reader needs no lock.
type page[Content any] struct {
	content atomic.Pointer[Content]
	pageUsage
}

type pageUsage struct {
	// useCount also counts while the page is not cached.
	useCount atomic.Int32
	// minUseCount uses for each revolution of the clock hand keep the page. It is higher where more memory saves one read.
	minUseCount int32
	memoryBytes int64
}

type evictablePage interface {
	getUsage() *pageUsage
	dropContent() (wasCached bool)
}

func (p *page[Content]) dropContent() bool {
	return p.content.Load() != nil && p.content.Swap(nil) != nil
}

func (u *pageUsage) getUsage() *pageUsage { return u }

func (u *pageUsage) isSaturated() bool { return u.useCount.Load() >= maxUseFactor*u.minUseCount }

// recordUse does not write to a busy page, whose cache line all cores share.
func (u *pageUsage) recordUse() {
	if !u.isSaturated() {
		u.useCount.Add(1)
	}
}

// accessCounts collects the statistics of one lookup or scan.
type accessCounts struct{ hitCount, missCount uint64 }

func (c *accessCounts) add(other accessCounts) {
	c.hitCount += other.hitCount
	c.missCount += other.missCount
}

// pageCache keeps the pages with the most uses for each byte, by a generalized CLOCK algorithm.
type pageCache struct {
	runtime                  env.Runtime
	maxBytes                 int64
	byteCount, requiredBytes atomic.Int64

	mu     sync.Mutex
	tables []*loadedTable
	// These are the position of the clock hand.
	tableIndex, pageIndex int

	_                   cpu.CacheLinePad
	hitCount, missCount atomic.Uint64
	// These are times: when missCount last passed a multiple of shortageMissCount, and until when the memory is short.
	missPeriodStart, shortageEnd atomic.Int64
}

func (c *pageCache) hasRoom() bool { return c.byteCount.Load()+filterPageBytes <= c.maxBytes }

func (c *pageCache) reserveBytes(byteCount int64) bool {
	for {
		usedBytes := c.byteCount.Load()
		if usedBytes+byteCount > c.maxBytes {
			return false
		}
		if c.byteCount.CompareAndSwap(usedBytes, usedBytes+byteCount) {
			return true
		}
	}
}

// addTable takes a result of readMetadata, and drops its pages that do not fit.
func (c *pageCache) addTable(t *loadedTable) {
	requiredBytes := t.getPinnedBytes()
	c.byteCount.Add(requiredBytes)
	for index := range t.getPageCount() {
		page := t.getPage(index)
		requiredBytes += page.getUsage().memoryBytes
		if !c.reserveBytes(page.getUsage().memoryBytes) {
			page.dropContent()
		}
	}
	c.requiredBytes.Add(requiredBytes)
	c.mu.Lock()
	defer c.mu.Unlock()
	t.cacheIndex, c.tables = len(c.tables), append(c.tables, t)
	c.evictLocked(0, maxEvictionSteps*t.getPageCount())
}

// removeTable requires that t has no reader.
func (c *pageCache) removeTable(t *loadedTable) {
	c.mu.Lock()
	lastIndex := len(c.tables) - 1
	last := c.tables[lastIndex]
	c.tables[t.cacheIndex], last.cacheIndex = last, t.cacheIndex
	c.tables[lastIndex], c.tables = nil, c.tables[:lastIndex]
	c.mu.Unlock()
	requiredBytes := t.getPinnedBytes()
	c.byteCount.Add(-requiredBytes)
	for index := range t.getPageCount() {
		requiredBytes += t.getPage(index).getUsage().memoryBytes
		c.evictPage(t.getPage(index))
	}
	c.requiredBytes.Add(-requiredBytes)
}

func (c *pageCache) evictPage(page evictablePage) {
	if page.dropContent() {
		c.byteCount.Add(-page.getUsage().memoryBytes)
	}
}

// evictLocked advances the clock hand until freeBytes are free, by at most stepCount pages.
func (c *pageCache) evictLocked(freeBytes int64, stepCount int) {
	for ; stepCount > 0 && c.byteCount.Load()+freeBytes > c.maxBytes; stepCount-- {
		if c.pageIndex++; c.tableIndex >= len(c.tables) || c.pageIndex >= c.tables[c.tableIndex].getPageCount() {
			c.tableIndex, c.pageIndex = min(c.tableIndex+1, len(c.tables))%len(c.tables), 0
		}
		if !c.tables[c.tableIndex].hasRows() {
			continue
		}
		page := c.tables[c.tableIndex].getPage(c.pageIndex)
		usage := page.getUsage()
		useCount := usage.useCount.Load()
		if useCount > 0 {
			usage.useCount.Store(max(useCount-usage.minUseCount, 0))
		}
		if useCount < usage.minUseCount {
			c.evictPage(page)
		}
	}
}

// admit caches the result of readContent if there is room, or if p is used more than other pages. It returns nil otherwise.
func (p *page[Content]) admit(c *pageCache, readContent func() (*Content, error)) (*Content, error) {
	isReserved := c.reserveBytes(p.memoryBytes)
	if !isReserved && p.isSaturated() && c.mu.TryLock() {
		c.evictLocked(p.memoryBytes, maxEvictionSteps)
		isReserved = c.reserveBytes(p.memoryBytes)
		c.mu.Unlock()
	}
	if !isReserved {
		return nil, nil
	}
	content, err := readContent()
	if err != nil || !p.content.CompareAndSwap(nil, content) {
		c.byteCount.Add(-p.memoryBytes)
	}
	return content, err
}

func (c *pageCache) recordAccesses(counts *accessCounts) {
	if counts.hitCount > 0 {
		c.hitCount.Add(counts.hitCount)
	}
	if counts.missCount > 0 && c.missCount.Add(counts.missCount)%shortageMissCount < counts.missCount {
		now := c.runtime.Elapsed()
		if now-time.Duration(c.missPeriodStart.Swap(int64(now))) < shortageDuration {
			c.shortageEnd.Store(int64(now + shortageDuration))
		}
	}
}

func (c *pageCache) isShort() bool {
	return c.requiredBytes.Load() > c.maxBytes && c.runtime.Elapsed() < time.Duration(c.shortageEnd.Load())
}
