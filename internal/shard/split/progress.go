package split

// Stage is how far one replica has built the children's stores.
type Stage int

// A Staging passes through the stages in order, and may fail in any of them.
const (
	StageCutting Stage = iota
	StageReplaying
	StageReady
	StageFailed
)

// Bottleneck is what the current step of a Staging waits for, as an operator reads it.
type Bottleneck string

const (
	bottleneckFlush       Bottleneck = "the parent's flush"
	bottleneckDisk        Bottleneck = "the disk"
	bottleneckOtherCuts   Bottleneck = "the other replicas' cuts"
	bottleneckCopyRate    Bottleneck = "the copy rate"
	bottleneckCompactions Bottleneck = "the children's compactions"
	bottleneckIndexes     Bottleneck = "the table indexes"
)

// Progress describes a Staging.
type Progress struct {
	Stage Stage
	// IsDeferred means that the cut waits for Start.
	IsDeferred bool
	// Bottleneck is empty in StageReady and StageFailed.
	Bottleneck Bottleneck
	// ArrivedBytes is the cumulative size of the rows that the parent has applied.
	ArrivedBytes int64
	// Err is the cause of StageFailed. Activate still works.
	Err                     error
	CutBytes, CutTotalBytes int64
	// RecordedBytes and ReplayedBytes are cumulative sizes of applied rows, and
	// their difference is the backlog. Runs that still slow the children's reads
	// count as not replayed. Once the cut is complete, rows in the parent's
	// memory count as replayed, because the children inherit them.
	RecordedBytes, ReplayedBytes int64
	// DiskBytes is the size of the runs and of the files that only the cut retains.
	DiskBytes int64
	// MemoryBytes is the size of the parent's unflushed tables.
	MemoryBytes int64
}

// Progress returns the current progress.
func (s *Staging) Progress() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	progress := s.progress
	appliedBytes, memoryBytes := s.options.Parent.AppliedBytes()
	progress.ArrivedBytes, progress.MemoryBytes = appliedBytes, memoryBytes
	switch {
	case progress.Stage == StageFailed:
	case s.isRecording:
		progress.RecordedBytes = appliedBytes + s.recordedOffset
	default:
		progress.RecordedBytes = memoryBytes // what the parent's files lack
	}
	// Replay does not wait for the table indexes: its next step would follow the
	// parent's next flush, whose run brings new files to load.
	if progress.Stage == StageReady && !s.isWarm {
		if s.isWarm = s.warmingCount.Load() == 0; !s.isWarm {
			progress.Stage, progress.Bottleneck = StageReplaying, bottleneckIndexes
		}
	}
	switch progress.Stage {
	case StageReplaying:
		progress.ReplayedBytes = min(progress.ReplayedBytes+memoryBytes, progress.RecordedBytes)
	case StageReady:
		progress.ReplayedBytes = progress.RecordedBytes
	}
	return progress
}

func (s *Staging) updateProgress(update func(*Progress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.progress.Stage != StageFailed {
		update(&s.progress)
	}
}

func (s *Staging) setBottleneck(bottleneck Bottleneck) {
	s.updateProgress(func(p *Progress) { p.Bottleneck = bottleneck })
}
