package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const segmentNameFormat = "%016x.log"

var errSegmentFreed = errors.New("segment was freed")

// segmentNumber orders segments, from 1. It is never reused for other batches.
type segmentNumber uint64

// String returns the segment's file name.
func (n segmentNumber) String() string { return fmt.Sprintf(segmentNameFormat, uint64(n)) }

func parseSegmentName(name string) (number segmentNumber, ok bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &number)
	return number, err == nil && name == number.String()
}

// segment is one file of the log. A long log has thousands, so each is open only while it is read.
type segment struct {
	number segmentNumber
	fs     vfs.FS
	path   string
	// Guarded by segmentSet.mu. A recycled file is larger than its used part.
	usedBytes, fileBytes int64
	// isDamaged is set by ScrubSegment or a read. isBeingReplaced is set while a shrink renames its file to path. segmentSet.mu guards both.
	isDamaged, isBeingReplaced bool
	// isShrunk is set if a shrink wrote the file, and shrunkLiveBytes is the size of the entries that it kept.
	isShrunk        bool
	shrunkLiveBytes int64
	// isShrinking is set from when ShrinkSegments selects the segment.
	isShrinking atomic.Bool
	// mayHaveIndexFile is set from when the segment is selected for one.
	mayHaveIndexFile atomic.Bool

	closeMutex  sync.RWMutex // keeps the file from being reused during a read
	closeReason error

	fileMutex sync.Mutex
	file      vfs.File // open while userCount is positive
	userCount int
}

// runWithFile keeps the file open during use, so that all readers meanwhile share it, even if its path gets another.
func (s *segment) runWithFile(use func() error) (err error) {
	s.fileMutex.Lock()
	if s.userCount == 0 {
		if s.file, err = s.fs.Open(s.path); err != nil {
			s.fileMutex.Unlock()
			return err
		}
	}
	s.userCount++
	s.fileMutex.Unlock()

	err = use()

	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	if s.userCount--; s.userCount == 0 {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (s *segment) readAt(buffer []byte, offset int64) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.closeReason != nil {
		return s.closeReason
	}
	return s.runWithFile(func() error {
		if count, err := s.file.ReadAt(buffer, offset); count < len(buffer) {
			return fmt.Errorf("read %d bytes at offset %d of raft log segment %s: %w", len(buffer), offset, s.number, err)
		}
		return nil
	})
}

// close waits for the running reads, and makes later ones return reason. Only the first call has an effect.
func (s *segment) close(reason error) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.closeReason == nil {
		s.closeReason = reason
	}
}
