package storage

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactionBudget limits the compactions that run on a node at once. Stores
// that wait for it are served round-robin.
type compactionBudget struct {
	baseLimit, limit int

	mu           sync.Mutex // ordered after Pebble's locks
	runningCount int
	waiting      []*compactionClient
}

func (b *compactionBudget) getRunningCount() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.runningCount
}

// grant starts waiting compactions until the budget is used.
func (b *compactionBudget) grant() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		index := slices.IndexFunc(b.waiting, (*compactionClient).canStartLocked)
		if index < 0 {
			return
		}
		client := b.waiting[index]
		b.waiting = slices.Delete(b.waiting, index, index+1)
		b.runningCount++
		b.mu.Unlock()
		started := false
		client.callDB(func() { started = client.db.Schedule(client) })
		b.mu.Lock()
		if started {
			client.enqueueLocked() // Pebble does not ask again until it has refused a grant
		} else {
			b.runningCount--
		}
	}
}

// compactionClient is one store's pebble.CompactionScheduler, and the
// pebble.CompactionGrantHandle of each of its compactions.
type compactionClient struct {
	budget *compactionBudget
	onDone func()           // called after each compaction, while the database is open
	demand compactionDemand // guarded by budget.mu

	dbMu sync.RWMutex // ordered before Pebble's locks
	db   pebble.DBForCompaction
}

func (c *compactionClient) canStartLocked() bool {
	return c.budget.runningCount < min(c.demand.getLimit(c.budget.baseLimit), c.budget.limit)
}

// updateDemand reports whether update lets the store start a compaction that it could not before.
func (c *compactionClient) updateDemand(update func(*compactionDemand)) (needsGrant bool) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	couldStart := c.canStartLocked()
	update(&c.demand)
	return !couldStart && c.canStartLocked()
}

func (c *compactionClient) enqueueLocked() {
	if !slices.Contains(c.budget.waiting, c) {
		c.budget.waiting = append(c.budget.waiting, c)
	}
}

// callDB runs call unless the database is closing.
func (c *compactionClient) callDB(call func()) {
	c.dbMu.RLock()
	defer c.dbMu.RUnlock()
	if c.db != nil {
		call()
	}
}

func (c *compactionClient) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactionClient) Unregister() {
	c.dbMu.Lock()
	c.db = nil
	c.dbMu.Unlock()
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.budget.waiting = slices.DeleteFunc(c.budget.waiting, func(other *compactionClient) bool { return other == c })
}

func (c *compactionClient) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	if !c.canStartLocked() {
		c.enqueueLocked()
		return false, nil
	}
	c.budget.runningCount++
	return true, c
}

func (c *compactionClient) Done() {
	c.callDB(c.onDone)
	c.budget.mu.Lock()
	c.budget.runningCount--
	c.budget.mu.Unlock()
	c.budget.grant()
}

func (*compactionClient) UpdateGetAllowedWithoutPermission()                {}
func (*compactionClient) Started()                                          {}
func (*compactionClient) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionClient) CumulativeStats(pebble.CompactionGrantHandleStats) {}
