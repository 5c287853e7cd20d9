// Package scrub reads all of a node's files in the background. Otherwise damage to
// cold data is found only when it is needed, by which time the other copies may be lost.
//
// It only selects and paces the reads. The owner of a file repairs it. See journal/scrub.md.
package scrub

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// maxStartDelay leaves the disk to a node that catches up after a start.
	maxStartDelay = 10 * time.Minute
	// A pass is paced to take 1/passDivisor of the interval. The rest is for busy periods and growth.
	passDivisor       = 2
	minBytesPerSecond = 1 << 20
	// minFileBytes stands for the operations that even the smallest file costs.
	minFileBytes  = 64 << 10
	busyPollDelay = time.Second
)

// Target is a set of files.
type Target struct {
	// Shard is zero for the node's log.
	Shard     ids.ShardID
	ByteCount int64
	ListFiles func() ([]string, error)
	// ScrubFile blocks. An error without isDamaged says nothing about the file's content.
	ScrubFile func(name string) (byteCount int64, isDamaged bool, err error)
}

// Options configures a Scrubber.
type Options struct {
	Runtime env.Runtime
	Logger  *slog.Logger
	// Interval is the time between the starts of two passes.
	Interval    time.Duration
	ListTargets func() []Target
	// IsBusy pauses a pass, unless it has already taken Interval.
	IsBusy    func() bool
	IsStopped func() bool
}

// Stats counts from the start of the process.
type Stats struct {
	PassCount, ReadBytes, DamagedFileCount int64
	// Age is the time since the end of the last pass, or since Start.
	Age, Interval time.Duration
}

// Scrubber runs one task at a time.
type Scrubber struct {
	options Options

	passStartTime  time.Duration
	bytesPerSecond float64
	visitedShards  map[ids.ShardID]bool
	target         Target
	pendingFiles   []string

	mu          sync.Mutex
	stats       Stats
	passEndTime time.Duration
}

// Start schedules the first pass.
func Start(options Options) *Scrubber {
	s := &Scrubber{options: options, passEndTime: options.Runtime.Elapsed()}
	s.scheduleTask(min(options.Interval, maxStartDelay), s.startPass)
	return s
}

// GetStats is safe for concurrent use.
func (s *Scrubber) GetStats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.Age, stats.Interval = s.options.Runtime.Elapsed()-s.passEndTime, s.options.Interval
	return stats
}

func (s *Scrubber) scheduleTask(delay time.Duration, task func()) {
	s.options.Runtime.After(max(delay, time.Millisecond), func() {
		if !s.options.IsStopped() {
			task()
		}
	})
}

func (s *Scrubber) startPass() {
	s.passStartTime, s.visitedShards = s.options.Runtime.Elapsed(), map[ids.ShardID]bool{}
	s.scrubNextFile()
}

func (s *Scrubber) scrubNextFile() {
	startTime := s.options.Runtime.Elapsed()
	if s.options.IsBusy() && startTime-s.passStartTime < s.options.Interval {
		s.scheduleTask(busyPollDelay, s.scrubNextFile)
		return
	}
	for len(s.pendingFiles) == 0 {
		if !s.selectTarget() {
			s.finishPass()
			return
		}
	}
	name := s.pendingFiles[0]
	s.pendingFiles = s.pendingFiles[1:]
	byteCount, isDamaged, err := s.target.ScrubFile(name)
	s.mu.Lock()
	s.stats.ReadBytes += byteCount
	if isDamaged {
		s.stats.DamagedFileCount++
	}
	s.mu.Unlock()
	if isDamaged {
		s.options.Logger.Error("scrub has found a damaged file; check the disk", "shard", s.target.Shard, "file", name, "error", err.Error())
	} else if err != nil {
		s.options.Logger.Warn("scrub skips a file", "shard", s.target.Shard, "file", name, "error", err.Error())
	}
	duration := time.Duration(float64(max(byteCount, minFileBytes)) / s.bytesPerSecond * float64(time.Second))
	s.scheduleTask(startTime+duration-s.options.Runtime.Elapsed(), s.scrubNextFile)
}

// selectTarget returns false if the pass has visited all present targets. The order
// is random, so that a node that restarts more often than Interval neglects none.
func (s *Scrubber) selectTarget() bool {
	targets, totalBytes := s.options.ListTargets(), int64(0)
	for _, target := range targets {
		totalBytes += target.ByteCount
	}
	s.bytesPerSecond = max(minBytesPerSecond, passDivisor*float64(totalBytes)/s.options.Interval.Seconds())
	if targets = slices.DeleteFunc(targets, func(target Target) bool { return s.visitedShards[target.Shard] }); len(targets) == 0 {
		return false
	}
	s.target = targets[s.options.Runtime.Uint64()%uint64(len(targets))]
	s.visitedShards[s.target.Shard] = true
	var err error
	if s.pendingFiles, err = s.target.ListFiles(); err != nil {
		s.options.Logger.Info("scrub skips a store", "shard", s.target.Shard, "error", err)
	}
	return true
}

func (s *Scrubber) finishPass() {
	now := s.options.Runtime.Elapsed()
	s.target = Target{} // may refer to a store that is deleted before the next pass
	s.mu.Lock()
	s.stats.PassCount++
	s.passEndTime = now
	s.mu.Unlock()
	s.scheduleTask(s.passStartTime+s.options.Interval-now, s.startPass)
}
