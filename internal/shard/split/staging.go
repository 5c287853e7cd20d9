package split

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage"
)

// Child is the location and key range of one child's store.
type Child struct {
	Directory string
	Range     keys.Range
	// IsAbandoned, if set, reports that Activate need not retry the child's cut.
	IsAbandoned func() bool
	// IsClaimed, if set, reports that Directory belongs to a replica that may return to service from its files.
	IsClaimed func() bool
}

// StagingOptions configures StartStaging.
type StagingOptions struct {
	Engine  *storage.Engine
	FS      vfs.FS
	Runtime env.Runtime
	Logger  *slog.Logger
	Parent  *storage.Store
	// Directory is this split's scratch directory.
	Directory string
	// Children is in key order. If Start will not be called, it may omit children.
	Children []Child
	// Copy selects the cut that rewrites the rows, instead of linking files.
	Copy bool
	// CopyBytesPerSecond paces the copy. Zero selects a default.
	CopyBytesPerSecond int64
	// BeginIndex is the index of the split's first entry.
	BeginIndex ids.Index
	// WaitsForFlush delays the cut until the parent is durable through BeginIndex,
	// at or after which it must have been sealed. Otherwise the cut takes the files
	// as they are, and the children get the rest as they get later changes.
	WaitsForFlush bool
	// Deferred builds nothing until Start or Activate.
	Deferred bool
}

// Staging builds the children's stores on one replica while the parent serves.
// It cuts the parent's files, records each later flush as a run, and replays
// the runs. Once it is ready, each flush reaches the parent and the children
// together, so the children lack only what the parent has in memory.
//
// All of its I/O runs on the parent's I/O queue, so no ingestion overlaps a step.
type Staging struct {
	options StagingOptions

	// Only the I/O queue's tasks change these fields. Activate reads children
	// in StageReady, when it is constant.
	stopped       bool
	manifest      manifest
	source        *storage.Store   // the checkpoint that a copy cut reads
	children      []*storage.Store // set once the cut is complete
	copyPacer     copyPacer
	backlog       []run
	pendingRun    *run // linked, but not ingested by the parent yet
	ingestedBytes int64
	ingestedCount int64
	released      []bool // per child: its directory belongs to the caller of Activate
	// resumeCompactions is set while the parent's compactions are deferred.
	resumeCompactions func()

	warmingCount atomic.Int32 // children whose table index is loading

	mu             sync.Mutex
	progress       Progress
	isRecording    bool
	isWarm         bool  // Progress has reported StageReady
	recordedOffset int64 // RecordedBytes minus the parent's AppliedBytes
	activating     bool  // Activate has been called, and keeps or deletes the children
	ended          bool  // Discard or Close has been called
}

// pollInterval is the delay between checks for the parent's flush and the
// children's compactions.
const pollInterval = 20 * time.Millisecond

// StartStaging resumes the staging that is in options.Directory, or starts
// over if there is none that is usable. It returns at once.
func StartStaging(options StagingOptions) *Staging {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("directory", options.Directory)
	s := &Staging{options: options, progress: Progress{Bottleneck: bottleneckOtherCuts, IsDeferred: true}, released: make([]bool, len(options.Children))}
	s.SetCopyRate(cmp.Or(options.CopyBytesPerSecond, defaultCopyBytesPerSecond))
	if !options.Deferred {
		s.Start()
	}
	return s
}

// Start ends StagingOptions.Deferred. Later calls have no effect.
func (s *Staging) Start() {
	s.updateProgress(func(p *Progress) {
		if p.IsDeferred {
			p.IsDeferred, p.Bottleneck = false, bottleneckDisk
			s.postStep(s.begin)
		}
	})
}

// postStep runs step on the I/O queue, unless the staging has stopped by then.
// An error fails the staging.
func (s *Staging) postStep(step func() error) {
	s.options.Parent.PostIO(func() { s.runStep(step) })
}

func (s *Staging) postStepAfter(delay time.Duration, step func() error) {
	s.options.Runtime.After(delay, func() { s.postStep(step) })
}

func (s *Staging) runStep(step func() error) {
	if !s.stopped && !s.isInterrupted() {
		if err := step(); err != nil {
			s.Drop(err)
		}
	}
}

// isInterrupted reports whether the result of further steps would be thrown away.
func (s *Staging) isInterrupted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ended || s.progress.Stage == StageFailed || s.activating && s.progress.Stage != StageReady
}

// Drop deletes everything that was staged, and sets StageFailed with reason.
// It has no effect after Activate.
func (s *Staging) Drop(reason error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.activating || s.ended || s.progress.Stage == StageFailed {
		return
	}
	s.options.Logger.Warn("dropping a split's staging stores", "error", reason)
	s.progress = Progress{Stage: StageFailed, Err: reason}
	s.options.Parent.PostIO(s.stopAndRemove)
}

// Discard deletes everything that was staged, except for activated children,
// and then calls done.
func (s *Staging) Discard(done func()) { s.end(s.stopAndRemove, done) }

// Close keeps the files for a later StartStaging, and calls done once they are
// closed. It must precede the parent's Close.
func (s *Staging) Close(done func()) { s.end(s.stop, done) }

func (s *Staging) end(task, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = true
	s.options.Parent.PostIO(func() {
		task()
		done()
	})
}

// stop ends recording and closes the stores that the staging owns.
func (s *Staging) stop() {
	if !s.stopped {
		s.stopped = true
		s.options.Parent.SetFlushObserver(nil, nil)
	}
	s.deferCompactions(false)
	s.closeStores()
}

// deferCompactions leaves the disk to the split. The cutover discards what the
// parent compacts after the cut.
func (s *Staging) deferCompactions(isDeferred bool) {
	if isDeferred && s.resumeCompactions == nil {
		s.resumeCompactions = s.options.Parent.DeferCompactions()
	} else if !isDeferred && s.resumeCompactions != nil {
		s.resumeCompactions()
		s.resumeCompactions = nil
	}
}

func (s *Staging) closeStores() {
	for _, store := range append(s.children, s.source) {
		if store != nil {
			store.CloseUnused()
		}
	}
	s.children, s.source = nil, nil
}

func (s *Staging) stopAndRemove() {
	s.stop()
	if err := s.removeFiles(); err != nil {
		s.options.Logger.Warn("deleting a split's staging files failed", "error", err)
	}
}

// begin resumes or cuts.
func (s *Staging) begin() error {
	s.deferCompactions(true)
	if s.options.WaitsForFlush && s.options.Parent.DurableIndex() < s.options.BeginIndex {
		s.setBottleneck(bottleneckFlush)
		s.postStepAfter(pollInterval, s.begin)
		return nil
	}
	s.setBottleneck(bottleneckDisk)
	// A resume cannot wait for a turn: a flush before the recording would make its files unusable.
	if err := s.resume(); err == nil {
		return s.continueAfterCut()
	} else if !errors.Is(err, errNoManifest) {
		s.options.Logger.Warn("a split's staging files are unusable; cutting again", "error", err)
	}
	s.closeStores()
	s.options.Parent.RunCut(func() { s.runStep(s.cutAndContinue) })
	return nil
}

func (s *Staging) cutAndContinue() error {
	if err := s.cut(); err != nil {
		return fmt.Errorf("cut: %w", err)
	}
	return s.continueAfterCut()
}

func (s *Staging) continueAfterCut() error {
	s.startRecording()
	if s.source != nil {
		s.copyPacer.fileTime = s.options.Runtime.Elapsed()
		return s.copyNextFile()
	}
	return s.startReplay()
}
