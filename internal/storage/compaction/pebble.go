package compaction

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleScheduler is a store's pebble.CompactionScheduler.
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
	s.addRunningLocked(1)
	return true, &grant{Scheduler: s.Scheduler}
}

func (pebbleScheduler) UpdateGetAllowedWithoutPermission() {}

// grant is the pebble.CompactionGrantHandle of one compaction.
type grant struct {
	*Scheduler
	writtenBytes uint64
}

func (s *grant) CumulativeStats(stats pebble.CompactionGrantHandleStats) {
	s.updateDemand(func(d *demand) { d.countCompaction(int64(stats.CumWriteBytes - s.writtenBytes)) })
	s.writtenBytes = stats.CumWriteBytes
}

func (s *grant) Done() {
	s.callDB(s.onDone)
	s.budget.mu.Lock()
	s.demand.excessSeekCount = 0
	s.addRunningLocked(-1)
	s.budget.mu.Unlock()
	s.budget.grant()
}

func (*grant) Started()                                  {}
func (*grant) MeasureCPU(pebble.CompactionGoroutineKind) {}
