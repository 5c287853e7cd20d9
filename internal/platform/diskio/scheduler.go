package diskio

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
)

// The category with which a file is created selects the priority of its writes.
// Any other file, such as one of a flush or of an incoming snapshot, ranks between these two.
const (
	// LogCategory marks the files of the Raft log, whose writes go first.
	LogCategory vfs.DiskWriteCategory = "raft-log"
	// CompactionCategory is Pebble's mark on the output of compactions, whose writes go last.
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// IdleCategory marks a file that is written while the node serves hardly any request.
	IdleCategory vfs.DiskWriteCategory = "idle"
	// UrgentCategory marks a file that a backlog of requests waits for. Only the bandwidth delays it.
	UrgentCategory vfs.DiskWriteCategory = "urgent"
	// CutoverCategory marks a file of bounded size for which a shard's writes are paused. Its pieces go ahead of all others.
	CutoverCategory vfs.DiskWriteCategory = "cutover"

	manifestCategory vfs.DiskWriteCategory = "pebble-manifest"
)

// Scheduler is a file system that keeps background I/O from delaying requests.
//
// Requests wait for the log's writes, and for random reads that miss the page
// cache. Those go straight to the disk, as do small writes of metadata. All else
// proceeds in pieces, with one piece of each file at the disk at a time, and none
// while requests find the disk slow. A disk with a cap lets the pieces spend each
// period's budget before that, so when requests keep stalling, the pieces are also
// paced. Reads and writes are paced apart, because they may have separate caps.
//
// Pieces wait in real time, so a simulation must not use a Scheduler.
type Scheduler struct {
	vfs.FS
	reads, writes *limiter
	prober        readProber
}

// NewScheduler wraps fs. A positive maxWriteBytesPerSecond caps all writes, the
// log's included. With zero, the Scheduler measures the bandwidth.
func NewScheduler(fs vfs.FS, maxWriteBytesPerSecond int64) *Scheduler {
	return &Scheduler{FS: fs, reads: newLimiter(0), writes: newLimiter(maxWriteBytesPerSecond)}
}

// SetUrgency says how far flushes and compactions are behind, from 0 to 1, where
// writes are about to be slowed. The lower it is, the more they yield to a stalled log.
func (s *Scheduler) SetUrgency(urgency float64) {
	for _, l := range []*limiter{s.reads, s.writes} {
		l.lockAndAdvance()
		l.bandwidth.urgency = urgency
		l.mu.Unlock()
	}
}

// SetRunQueueDelay takes the wait for a core, which each measured latency includes.
// A lack of CPU would otherwise look like a disk with little bandwidth.
func (s *Scheduler) SetRunQueueDelay(delay time.Duration) {
	for _, l := range []*limiter{s.reads, s.writes} {
		l.lockAndAdvance()
		l.bandwidth.runQueueDelay = delay
		l.mu.Unlock()
	}
}

// GetUtilization returns the share of the bandwidth that the log's present rate
// needs, with its flushes. It may exceed 1, and is zero while the bandwidth is unknown.
func (s *Scheduler) GetUtilization() float64 {
	s.writes.lockAndAdvance()
	defer s.writes.mu.Unlock()
	return writeAmplification * s.writes.bandwidth.getForegroundShare()
}

// GetLogShare returns the log's present rate over the bandwidth, or zero while the disk may be slow only for a moment.
func (s *Scheduler) GetLogShare() float64 {
	s.writes.lockAndAdvance()
	defer s.writes.mu.Unlock()
	if e := &s.writes.bandwidth; e.isConfirmed() {
		return e.getForegroundShare()
	}
	return 0
}

// GetBandwidth returns the write bandwidth in bytes per second, or zero while it is unknown.
func (s *Scheduler) GetBandwidth() float64 {
	s.writes.lockAndAdvance()
	defer s.writes.mu.Unlock()
	return s.writes.bandwidth.getBandwidth()
}

// GetWait returns how long requests have recently waited for one log batch or one read.
func (s *Scheduler) GetWait() time.Duration { return max(s.writes.getWait(), s.reads.getWait()) }

// IsWriteLimited reports whether a write has waited for the bandwidth within the last minute.
func (s *Scheduler) IsWriteLimited() bool {
	now := s.writes.lockAndAdvance()
	defer s.writes.mu.Unlock()
	e := &s.writes.bandwidth
	return e.isConfirmed() && e.limitedTime > 0 && now-e.limitedTime < time.Minute
}

// IsPageCacheCold reports whether many random reads have recently waited for the disk.
func (s *Scheduler) IsPageCacheCold() bool {
	const minColdBytesPerSecond = 2 << 20
	s.reads.lockAndAdvance()
	defer s.reads.mu.Unlock()
	return s.reads.bandwidth.foregroundRate >= minColdBytesPerSecond
}

// Unwrap implements vfs.FS.
func (s *Scheduler) Unwrap() vfs.FS { return s.FS }

// Open implements vfs.FS. vfs.RandomReadsOption marks a file that requests read,
// and vfs.SequentialReadsOption one that a single task reads once.
func (s *Scheduler) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	// The kernel's read-ahead would not be paced.
	file, err := s.FS.Open(name, vfs.RandomReadsOption)
	switch keepsCore := slices.Contains(options, vfs.OpenOption(keepCoreOption{})); {
	case err != nil:
		return nil, err
	case slices.Contains(options, vfs.RandomReadsOption):
		return &foregroundReader{File: file, limiter: s.reads, prober: &s.prober}, nil
	case slices.Contains(options, vfs.OpenOption(scrubOption{})):
		return &scrubReader{File: file, limiter: s.reads}, nil
	case slices.Contains(options, vfs.SequentialReadsOption):
		return &sequentialReader{backgroundReader: backgroundReader{File: file, limiter: s.reads, keepsCore: keepsCore}}, nil
	default:
		return &backgroundReader{File: file, limiter: s.reads, keepsCore: keepsCore}, nil
	}
}

// CutoverFS creates all files with CutoverCategory.
type CutoverFS struct{ vfs.FS }

// Create implements vfs.FS.
func (c CutoverFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return c.FS.Create(name, CutoverCategory)
}

// UnyieldingFS opens files for a task that yields the core between its own steps. Over a Scheduler,
// their reads still yield the disk. On a saturated core, each further yield would take 25 ms or more.
type UnyieldingFS struct{ vfs.FS }

type keepCoreOption struct{}

func (keepCoreOption) Apply(vfs.File) {}

// Open implements vfs.FS.
func (u UnyieldingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return u.FS.Open(name, append(slices.Clip(options), keepCoreOption{})...)
}

// OpenDir implements vfs.FS.
func (s *Scheduler) OpenDir(name string) (vfs.File, error) {
	file, err := s.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return directoryFile{file}, nil
}

// Create implements vfs.FS.
func (s *Scheduler) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return s.wrapWriter(file, category, err)
}

// OpenReadWrite implements vfs.FS.
func (s *Scheduler) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return s.wrapWriter(file, category, err)
}

// ReuseForWrite implements vfs.FS.
func (s *Scheduler) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.ReuseForWrite(oldName, newName, category)
	return s.wrapWriter(file, category, err)
}

func (s *Scheduler) wrapWriter(file vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	switch {
	case err != nil:
		return nil, err
	case category == LogCategory:
		return &logWriter{File: file, limiter: s.writes, hasIdleCore: func() bool { return !maxprocs.IsLimited() && env.HasIdleCore() }}, nil
	default:
		return &backgroundWriter{File: file, limiter: s.writes, category: category}, nil
	}
}
