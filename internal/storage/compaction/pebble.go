package compaction

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleScheduler is a store's pebble.CompactionScheduler, and the
// pebble.CompactionGrantHandle of each of its compactions.
type pebbleScheduler struct{ *Scheduler }

func (s pebbleScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.db = db
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.budget.all = append(s.budget.all, s.Scheduler)
}

func (s pebbleScheduler) Unregister() {
	s.dbMu.Lock()
	s.db = nil
	s.dbMu.Unlock()
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	isSelf := func(other *Scheduler) bool { return other == s.Scheduler }
	s.budget.waiting, s.budget.all = slices.DeleteFunc(s.budget.waiting, isSelf), slices.DeleteFunc(s.budget.all, isSelf)
}

func (s pebbleScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if !s.canStartLocked() {
		s.enqueueLocked()
		return false, nil
	}
	s.budget.runningCount++
	return true, s
}

func (s pebbleScheduler) Done() {
	s.callDB(s.onDone)
	s.budget.mu.Lock()
	s.demand.excessSeekCount = 0
	s.budget.runningCount--
	s.budget.mu.Unlock()
	s.budget.grant()
}

func (pebbleScheduler) UpdateGetAllowedWithoutPermission()                {}
func (pebbleScheduler) Started()                                          {}
func (pebbleScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (pebbleScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
