package split

import (
	"fmt"

	"github.com/finchline/splitkv/internal/storage"
)

const (
	// replayBatchRunCount runs are replayed between two flushes of the parent,
	// so the backlog shrinks even if the parent flushes continuously.
	replayBatchRunCount = 8
	// A linked child compacts only above this read amplification, because a
	// compaction rewrites files that it shares with the parent.
	pausedReadAmplification = storage.HealthyReadAmplification * 3 / 4
)

func (s *Staging) startReplay() error {
	s.deferCompactions(true)
	if err := s.removeDurably(s.makePath(copyName)); err != nil {
		return err
	}
	var cutBytes int64
	for _, child := range s.children {
		cutBytes += child.FileBytes()
	}
	if err := s.warmChildren(); err != nil {
		return err
	}
	s.updateProgress(func(p *Progress) { p.Stage, p.CutBytes, p.CutTotalBytes = StageReplaying, cutBytes, cutBytes })
	return s.replayBacklog()
}

// warmChildren loads the indexes of the children's files, which their first
// reads would otherwise do inside the pause.
func (s *Staging) warmChildren() error {
	for _, child := range s.children {
		s.warmingCount.Add(1)
		if err := child.LoadTableIndex(func() { s.warmingCount.Add(-1) }); err != nil {
			return err
		}
	}
	return nil
}

// replayBacklog repeats until no run is left and the children's reads are as
// cheap as the parent's.
func (s *Staging) replayBacklog() error {
	for range min(len(s.backlog), replayBatchRunCount) {
		if err := s.replayOldestRun(); err != nil {
			return err
		}
	}
	excess := s.reviewChildren()
	switch {
	case len(s.backlog) > 0:
		s.postStep(s.replayBacklog)
	case excess > 0:
		s.setBottleneck(bottleneckCompactions)
		s.postStepAfter(pollInterval, s.replayBacklog)
		return nil
	default:
		s.updateProgress(func(p *Progress) { p.Stage, p.Bottleneck = StageReady, "" })
	}
	return s.updateDiskBytes()
}

// replayOldestRun costs one ingestion per child, whatever the number of rows.
func (s *Staging) replayOldestRun() error {
	r := s.backlog[0]
	directory := r.formatName()
	if err := s.runForEachChild(func(childIndex int, _ Child) error {
		child := s.children[childIndex]
		index := child.DurableIndex()
		if index >= r.to {
			return nil // replayed before a restart
		}
		if index != r.from {
			return fmt.Errorf("child %d is at index %d, but the next run is %s", childIndex, index, directory)
		}
		var paths []string
		for fileIndex := range r.fileCounts[childIndex] {
			paths = append(paths, s.makePath(directory, formatTableName(childIndex, fileIndex)))
		}
		s.options.Runtime.HitFailpoint("replay.ingest.before")
		if err := child.IngestFlush(paths); err != nil {
			return fmt.Errorf("replay %s into child %d: %w", directory, childIndex, err)
		}
		s.options.Runtime.HitFailpoint("replay.ingest.after")
		return nil
	}); err != nil {
		return err
	}
	s.backlog = s.backlog[1:]
	s.ingestedBytes += r.appliedBytes
	s.ingestedCount++
	s.reviewChildren()
	// If a crash undoes the removal, loadBacklog repeats it.
	if err := s.options.FS.RemoveAll(s.makePath(directory)); err != nil || len(s.backlog) > 0 {
		return err
	}
	return s.warmChildren()
}

// reviewChildren starts the compactions that the children need, publishes the
// progress of replay, and returns the excess of their read amplification.
func (s *Staging) reviewChildren() (excess int) {
	limit := max(storage.HealthyReadAmplification, s.options.Parent.ReadAmplification())
	for _, child := range s.children {
		if s.options.Copy || child.ReadAmplification() > pausedReadAmplification {
			child.ResumeCompactions()
		}
		excess = max(excess, child.ReadAmplification()-limit)
	}
	// Each excess level is about one run.
	unmergedBytes := int64(excess) * s.ingestedBytes / max(s.ingestedCount, 1)
	s.updateProgress(func(p *Progress) { p.ReplayedBytes = max(p.ReplayedBytes, s.ingestedBytes-unmergedBytes) })
	return excess
}
