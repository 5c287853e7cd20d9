package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
)

// ListSegmentNames returns the file names of the live segments.
func (l *Log) ListSegmentNames() (names []string) {
	l.segments.mu.Lock()
	defer l.segments.mu.Unlock()
	for _, live := range l.segments.live {
		names = append(names, live.number.String())
	}
	return names
}

// ScrubSegment verifies the disk's copy of a live segment's batches, and returns their size. It blocks.
//
// A damaged segment would stop the next Open. From now on it counts as older than any keepBytes, so
// that the groups truncate it away, and the checkpoint that frees it restates the rest from memory.
func (l *Log) ScrubSegment(name string) (byteCount int64, isDamaged bool, err error) {
	s := l.segments
	s.mu.Lock()
	index := slices.IndexFunc(s.live, func(live *segment) bool { return live.number.String() == name && !live.isDamaged })
	if index < 0 {
		s.mu.Unlock()
		return 0, false, nil
	}
	live, byteCount := s.live[index], s.live[index].usedBytes
	s.mu.Unlock()
	if s.verifySegment(live, byteCount) == nil {
		return byteCount, false, nil
	}
	// The repair costs held entries, so a second read must confirm the damage.
	err = s.verifySegment(live, byteCount)

	s.mu.Lock()
	defer s.mu.Unlock()
	// A shrink or a reuse replaces the file under a reader.
	if err == nil || !slices.Contains(s.live, live) || live.isBeingReplaced {
		return byteCount, false, nil
	}
	if isDamage(err) {
		s.markDamagedLocked(live)
	}
	return byteCount, live.isDamaged, err
}

// isDamage reports whether err, from the read of a segment, blames its file or the disk.
func isDamage(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, io.EOF) || health.IsCorruption(err) || health.IsMediaError(err)
}

// markDamaged reports whether the damage is news, and concerns a live segment.
func (s *segmentSet) markDamaged(damaged *segment) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew = !damaged.isDamaged && slices.Contains(s.live, damaged); isNew {
		s.markDamagedLocked(damaged)
	}
	return isNew
}

func (s *segmentSet) markDamagedLocked(live *segment) {
	live.isDamaged, s.isSpareRequested = true, true
	s.queue.Post(func() {
		s.maintainFiles()
		s.log.Append(nil) // seals the segment, if it is the active one
	})
}

func (s *segmentSet) verifySegment(live *segment, usedBytes int64) error {
	file, err := diskio.ScrubFS{FS: s.fs}.Open(live.path)
	if err != nil {
		return err
	}
	defer file.Close() // it was only read
	content := make([]byte, usedBytes)
	if count, err := file.ReadAt(content, 0); count < len(content) && !errors.Is(err, io.EOF) {
		return err
	}
	summary, err := summarizeSegment(content, batchAddress{LogID: s.log.id, Segment: live.number})
	if err == nil && summary.usedBytes != usedBytes {
		return fmt.Errorf("%w: the batch at offset %d of segment %s is invalid", ErrCorrupt, summary.usedBytes, live.number)
	}
	return err
}

// HasDamagedSegment reports whether a segment that ScrubSegment or a read has found damaged still exists.
func (l *Log) HasDamagedSegment() bool {
	s := l.segments
	s.mu.Lock()
	defer s.mu.Unlock()
	isDamaged := func(file *segment) bool { return file.isDamaged }
	return slices.ContainsFunc(s.live, isDamaged) || slices.ContainsFunc(s.obsolete, isDamaged)
}
