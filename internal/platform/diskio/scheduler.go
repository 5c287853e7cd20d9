package diskio

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// LogCategory marks the files of the Raft log, whose writes go first.
	LogCategory vfs.DiskWriteCategory = "raft-log"
	// CompactionCategory is Pebble's mark on the output of compactions, whose writes go last.
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

const (
	// A background write is admitted in pieces of pieceDuration of the bandwidth.
	pieceDuration = time.Millisecond
	minPieceBytes = 4 << 10
	// burstDuration is the budget that an idle disk saves. It absorbs timer overshoot.
	burstDuration = 10 * time.Millisecond
	// logReserveDuration is a further budget that only the log may spend. Without
	// it, a flush would make each batch of the log wait for its own bytes.
	logReserveDuration = 10 * time.Millisecond
	// maxDebtDuration bounds how long background writes wait after a burst of the log.
	maxDebtDuration = 20 * time.Millisecond
)

// Scheduler is a file system that shares a disk's write bandwidth by priority:
// the Raft log, then flushes and snapshots, then compactions.
//
// A disk with a bandwidth cap serves writes in arrival order, so one flush at
// full speed stalls every commit behind it. The Scheduler keeps the sum of all
// writes just below the bandwidth, and so keeps the disk's queue empty. A write
// sleeps in real time, so a simulation must not use a Scheduler.
type Scheduler struct {
	vfs.FS
	start time.Time
	// backgroundSemaphore admits background writes in arrival order. A flush
	// holds it for a whole write, and a compaction for one piece.
	backgroundSemaphore chan struct{}

	mu        sync.Mutex
	bandwidth bandwidthEstimator
	// busyUntil is when the disk will have written all that was admitted.
	busyUntil time.Duration
}

// NewScheduler wraps fs. A positive maxBytesPerSecond caps all writes, the
// log's included. With zero, the Scheduler measures the bandwidth, and delays
// nothing until background writes have stalled the log.
func NewScheduler(fs vfs.FS, maxBytesPerSecond int64) *Scheduler {
	return &Scheduler{
		FS: fs, start: time.Now(), backgroundSemaphore: make(chan struct{}, 1),
		bandwidth: bandwidthEstimator{rate: float64(maxBytesPerSecond), isFixed: maxBytesPerSecond > 0},
	}
}

// GetUtilization returns the share of the bandwidth that the log's present rate
// needs, with its flushes and compactions. It is zero while the bandwidth is unknown.
func (s *Scheduler) GetUtilization() float64 {
	s.lockAndAdvance()
	defer s.mu.Unlock()
	return s.bandwidth.getUtilization()
}

// lockAndAdvance locks mu, brings the bandwidth estimate up to date, and returns the time.
func (s *Scheduler) lockAndAdvance() time.Duration {
	s.mu.Lock()
	now := time.Since(s.start)
	s.bandwidth.advance(now)
	return now
}

// reserveLocked books byteCount, and returns how long the disk needs for all that is booked.
func (s *Scheduler) reserveLocked(now time.Duration, byteCount int) time.Duration {
	if rate := s.bandwidth.rate; rate > 0 {
		s.busyUntil = max(s.busyUntil, now-burstDuration) + time.Duration(float64(byteCount)/rate*float64(time.Second))
	}
	return s.busyUntil - now
}

func (s *Scheduler) admitLog(byteCount int) {
	now := s.lockAndAdvance()
	s.bandwidth.current.logBytes += byteCount
	delay := s.reserveLocked(now, byteCount) - logReserveDuration
	if !s.bandwidth.isFixed {
		delay, s.busyUntil = 0, min(s.busyUntil, now+maxDebtDuration)
	}
	s.mu.Unlock()
	time.Sleep(delay)
}

func (s *Scheduler) admitFlush(byteCount int) {
	s.backgroundSemaphore <- struct{}{}
	defer func() { <-s.backgroundSemaphore }()
	for byteCount > 0 {
		byteCount -= s.admitPiece(byteCount)
	}
}

func (s *Scheduler) admitCompaction(byteCount int) {
	for byteCount > 0 {
		s.backgroundSemaphore <- struct{}{}
		byteCount -= s.admitPiece(byteCount)
		<-s.backgroundSemaphore
	}
}

// admitPiece waits until the first piece of byteCount may be written, and returns its size.
func (s *Scheduler) admitPiece(byteCount int) int {
	now := s.lockAndAdvance()
	if rate := s.bandwidth.rate; rate > 0 {
		byteCount = min(byteCount, max(int(rate*pieceDuration.Seconds()), minPieceBytes))
	}
	delay := s.reserveLocked(now, byteCount)
	s.bandwidth.current.backgroundBytes += byteCount
	s.bandwidth.current.isLimited = s.bandwidth.current.isLimited || delay > 0
	s.mu.Unlock()
	time.Sleep(delay)
	return byteCount
}

// Unwrap implements vfs.FS.
func (s *Scheduler) Unwrap() vfs.FS { return s.FS }

// Create implements vfs.FS.
func (s *Scheduler) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return s.wrapFile(file, category, err)
}

// OpenReadWrite implements vfs.FS.
func (s *Scheduler) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return s.wrapFile(file, category, err)
}

// ReuseForWrite implements vfs.FS.
func (s *Scheduler) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.ReuseForWrite(oldName, newName, category)
	return s.wrapFile(file, category, err)
}

func (s *Scheduler) wrapFile(file vfs.File, category vfs.DiskWriteCategory, err error) (vfs.File, error) {
	switch {
	case err != nil:
		return nil, err
	case category == LogCategory:
		return &logFile{scheduledFile: scheduledFile{file, s.admitLog}, scheduler: s}, nil
	case category == CompactionCategory:
		return &scheduledFile{file, s.admitCompaction}, nil
	default:
		return &scheduledFile{file, s.admitFlush}, nil
	}
}

type scheduledFile struct {
	vfs.File
	admitBytes func(byteCount int)
}

func (f *scheduledFile) Write(data []byte) (int, error) {
	f.admitBytes(len(data))
	return f.File.Write(data)
}

func (f *scheduledFile) WriteAt(data []byte, offset int64) (int, error) {
	f.admitBytes(len(data))
	return f.File.WriteAt(data, offset)
}

// logFile times each batch of the log, from its WriteAt to the end of its SyncData.
type logFile struct {
	scheduledFile
	scheduler *Scheduler
	writeTime time.Time
}

func (f *logFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writeTime = time.Now()
	return f.scheduledFile.WriteAt(data, offset)
}

func (f *logFile) SyncData() error {
	err := f.File.SyncData()
	if s := f.scheduler; !f.writeTime.IsZero() {
		s.lockAndAdvance()
		s.bandwidth.observeLogLatency(time.Since(f.writeTime))
		s.mu.Unlock()
		f.writeTime = time.Time{}
	}
	return err
}
