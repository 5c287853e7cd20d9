// Package compaction decides when a store compacts.
//
// Pebble picks each compaction's files and runs it, but first asks the store's
// Scheduler for permission. The Scheduler answers from the state of the store's
// files (policy.go) and from the node's Budget.
package compaction

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// MaxRunningCount bounds the compactions of a node, however many cores it has.
	MaxRunningCount = 4
	// retryDelay keeps a full disk from causing a busy loop. It doubles up to maxRetryShift times while space is lacking.
	retryDelay    = time.Second
	maxRetryShift = 5
)

// Budget limits the compactions that run on a node at once. Stores that wait
// for it are served round-robin.
type Budget struct {
	runtime          env.Runtime
	baseLimit, limit int

	mu           sync.Mutex // ordered after Pebble's locks
	runningCount int
	waiting, all []*Scheduler
	updateTime   time.Duration
}

// NewBudget returns the budget of a node with coreCount cores.
func NewBudget(runtime env.Runtime, coreCount int) *Budget {
	return &Budget{
		runtime: runtime, baseLimit: max(coreCount/8, 1), limit: min(max(coreCount/2, 1), MaxRunningCount),
	}
}

// GetRunningCount returns the number of running compactions.
func (b *Budget) GetRunningCount() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.runningCount
}

// Update advances the time of every store, and reports the disk's free space. It should be called several times a second.
func (b *Budget) Update(diskFreeBytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var recentFlushBytes float64
	var files Files
	elapsed := b.runtime.Elapsed() - b.updateTime
	b.updateTime += elapsed
	for _, s := range b.all {
		// A split's staged children and its frozen parent share their files with other stores.
		if s.demand.countTime(elapsed); s.demand.isPaused || s.demand.isStopped {
			continue
		}
		recentFlushBytes += s.demand.recentFlushBytes
		files.LevelZeroBytes += s.demand.LevelZeroBytes
		files.TotalBytes += s.demand.TotalBytes
	}
	node := newNodeState(recentFlushBytes, files, diskFreeBytes)
	for _, s := range b.all {
		s.demand.nodeState = node
		s.publishBacklogLocked()
	}
	if slices.ContainsFunc(b.waiting, (*Scheduler).canStartLocked) {
		b.runtime.Go(b.grant)
	}
}

// grant starts waiting compactions until the budget is used.
func (b *Budget) grant() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		index := slices.IndexFunc(b.waiting, (*Scheduler).canStartLocked)
		if index < 0 {
			return
		}
		s := b.waiting[index]
		b.waiting = slices.Delete(b.waiting, index, index+1)
		s.addRunningLocked(1)
		b.mu.Unlock()
		started := false
		s.callDB(func() { started = s.db.Schedule(&grant{Scheduler: s}) })
		b.mu.Lock()
		if started {
			s.enqueueLocked() // Pebble does not ask again until it has refused a grant
		} else {
			s.addRunningLocked(-1)
		}
	}
}

// Scheduler permits the compactions of one store. Its methods are safe for
// concurrent use, and do not block.
type Scheduler struct {
	budget *Budget
	onDone func()

	demand       demand        // guarded by budget.mu
	runningCount int           // guarded by budget.mu
	backlog      atomic.Uint64 // the bits of demand.getBacklog()

	dbMu sync.RWMutex // ordered before Pebble's locks
	db   pebble.DBForCompaction
}

// NewScheduler returns the scheduler of a store that is about to open. onDone
// runs after each compaction, while the database is open.
func (b *Budget) NewScheduler(isPaused bool, onDone func()) *Scheduler {
	return &Scheduler{budget: b, onDone: onDone, demand: demand{isPaused: isPaused}}
}

// Configure makes the database that opens with options obey s.
func (s *Scheduler) Configure(options *pebble.Options) {
	options.Experimental.CompactionScheduler = pebbleScheduler{s}
}

func (s *Scheduler) canStartLocked() bool {
	return s.budget.runningCount < min(s.demand.getLimit(s.budget.baseLimit), s.budget.limit)
}

func (s *Scheduler) addRunningLocked(count int) {
	s.runningCount += count
	s.budget.runningCount += count
}

// updateDemand starts, in the background, the compactions that update permits.
func (s *Scheduler) updateDemand(update func(*demand)) {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	couldStart := s.canStartLocked()
	update(&s.demand)
	s.publishBacklogLocked()
	if !couldStart && s.canStartLocked() {
		s.budget.runtime.Go(s.budget.grant)
	}
}

func (s *Scheduler) publishBacklogLocked() { s.backlog.Store(math.Float64bits(s.demand.getBacklog())) }

// GetPressure is at most 0 while compactions keep up, and 1 where no write should be admitted.
func (s *Scheduler) GetPressure() float64 {
	return (math.Float64frombits(s.backlog.Load()) - healthyBacklog) / (maxBacklog - healthyBacklog)
}

// GetSurgeBytes returns how much space the store may waste because of its recent writes.
func (s *Scheduler) GetSurgeBytes() int64 {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.getSurgeBytes()
}

// IsDiskShort reports whether the disk has no space to spare for deferred work.
func (s *Scheduler) IsDiskShort() bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.isDiskShort
}

// ExceedsSpareSpace reports whether the disk is too full for the store to keep garbageBytes.
func (s *Scheduler) ExceedsSpareSpace(garbageBytes int64) bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.exceedsSpareSpace(garbageBytes)
}

// HasDeletions reports whether the store's files are known to hold any.
func (s *Scheduler) HasDeletions() bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.DeletedBytes > 0
}

// IsTooDeep reports whether the depth of level 0 calls for compaction without a pause.
func (s *Scheduler) IsTooDeep() bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.getDepthBacklog() >= 1
}

// IsBacklogUnattended reports whether level 0 is due, and Pebble neither runs a compaction nor asks for one.
func (s *Scheduler) IsBacklogUnattended() bool {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.demand.getBacklog() >= 1 && !s.demand.isPaused && !s.demand.isStopped && s.runningCount == 0 && !slices.Contains(s.budget.waiting, s)
}

// Inherit gives s an equal share, as one of childCount, of the surge that parent is in.
func (s *Scheduler) Inherit(parent *Scheduler, childCount int) {
	s.updateDemand(func(d *demand) { d.recentFlushBytes = parent.demand.recentFlushBytes / float64(childCount) })
}

// BeginReclaim reports whether the store should compact all its files. If so, it
// permits that until EndReclaim.
func (s *Scheduler) BeginReclaim(measured Garbage) (isDue bool) {
	s.updateDemand(func(d *demand) {
		isDue = d.hasGarbage(measured)
		d.isReclaiming = isDue
	})
	return isDue
}

// EstimateDeferredBytes returns what the deferred compactions of level 0 would write. Pebble runs them before any manual one.
func (s *Scheduler) EstimateDeferredBytes() int64 {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if s.demand.Depth < MinDepth {
		return 0
	}
	return s.demand.LevelZeroBytes + s.demand.BaseLevelBytes
}

// ForceReclaim is BeginReclaim for a caller that has its own reason.
func (s *Scheduler) ForceReclaim() { s.updateDemand(func(d *demand) { d.isReclaiming = true }) }

// PermitTemporarily permits the compactions that Pebble asks for within permitDuration.
func (s *Scheduler) PermitTemporarily() {
	s.updateDemand(func(d *demand) { d.permittedDuration = permitDuration })
}

// EndReclaim follows the compactions of BeginReclaim.
func (s *Scheduler) EndReclaim() { s.updateDemand(func(d *demand) { d.isReclaiming = false }) }

// ReportDone follows a compaction that the scheduler has not granted.
func (s *Scheduler) ReportDone() { s.callDB(s.onDone) }

// Resume ends the pause with which the scheduler began.
func (s *Scheduler) Resume() { s.updateDemand(func(d *demand) { d.isPaused = false }) }

// Stop permits no further compaction, because the store is about to close.
func (s *Scheduler) Stop() { s.updateDemand(func(d *demand) { d.isStopped = true }) }

// Defer permits no compaction until resume is called, once, unless that is about to slow writes.
func (s *Scheduler) Defer() (resume func()) {
	s.updateDemand(func(d *demand) { d.deferralCount++ })
	return func() { s.updateDemand(func(d *demand) { d.deferralCount-- }) }
}

// DeferRoutine is Defer, but permits the compactions that remove garbage, which may be what keeps the cores busy.
func (s *Scheduler) DeferRoutine() (resume func()) {
	s.updateDemand(func(d *demand) { d.isRoutineDeferred = true })
	return func() { s.updateDemand(func(d *demand) { d.isRoutineDeferred = false }) }
}

// SetFiles reports the state of the store's files.
func (s *Scheduler) SetFiles(files Files) { s.updateDemand(func(d *demand) { d.setFiles(files) }) }

// CountFlush reports the bytes that a flush wrote. It precedes the SetFiles that shows them.
func (s *Scheduler) CountFlush(byteCount int64) {
	s.updateDemand(func(d *demand) { d.countFlush(byteCount) })
}

// CountScan reports a scan while level 0 has the given depth.
func (s *Scheduler) CountScan(depth int) {
	if depth > MinDepth {
		s.updateDemand(func(d *demand) { d.excessSeekCount += int64(depth - MinDepth) })
	}
}

// CountFailure reports a compaction that failed.
func (s *Scheduler) CountFailure(err error) {
	delay := retryDelay
	s.updateDemand(func(d *demand) {
		if d.isPaused = true; errors.Is(err, syscall.ENOSPC) {
			delay <<= min(d.noSpaceCount, maxRetryShift)
			d.noSpaceCount++
		}
	})
	s.budget.runtime.After(delay, s.Resume)
}

// CountSuccess reports a compaction that has written its output.
func (s *Scheduler) CountSuccess() { s.updateDemand(func(d *demand) { d.noSpaceCount = 0 }) }

func (s *Scheduler) enqueueLocked() {
	if !slices.Contains(s.budget.waiting, s) {
		s.budget.waiting = append(s.budget.waiting, s)
	}
}

// callDB runs call unless the database is closing.
func (s *Scheduler) callDB(call func()) {
	s.dbMu.RLock()
	defer s.dbMu.RUnlock()
	if s.db != nil {
		call()
	}
}
