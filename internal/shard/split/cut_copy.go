package split

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	defaultCopyBytesPerSecond = 128 << 20
	// A file is one step of the copy: it bounds how long a flush waits for the
	// I/O queue, and how much work a crash loses.
	copyFilesPerSecond = 4
	maxCopyFileBytes   = 16 << 20
	// maxCopyLag bounds the delay that later steps make up.
	maxCopyLag = time.Second
	// A file reports its progress, and may be canceled, after each copyStepBytes.
	copyStepBytes = 256 << 10
)

// copyPacer spaces the files of a copy cut.
type copyPacer struct {
	bytesPerSecond atomic.Int64
	// The last file was due at fileTime, and had fileBytes of rows.
	fileTime  time.Duration
	fileBytes int64
}

func (p *copyPacer) getDueTime() time.Duration {
	return p.fileTime + time.Duration(p.fileBytes)*time.Second/time.Duration(p.bytesPerSecond.Load())
}

// SetCopyRate changes the pace of a copy cut. bytesPerSecond must be positive.
func (s *Staging) SetCopyRate(bytesPerSecond int64) { s.copyPacer.bytesPerSecond.Store(bytesPerSecond) }

func (s *Staging) makeSourcePath() string { return s.makePath(copyName, "source") }

func (s *Staging) makeCopyPath(childIndex, fileIndex int) string {
	return s.makePath(copyName, formatTableName(childIndex, fileIndex))
}

// findCopySpan returns the rest of the span that is being copied, if any.
func (s *Staging) findCopySpan() (childIndex int, span keys.Span, found bool) {
	spanIndex := s.manifest.SpanIndex
	for childIndex, child := range s.options.Children {
		spans := child.Range.Spans()
		if spanIndex < len(spans) {
			if span = spans[spanIndex]; s.manifest.NextKey != nil {
				span.Start = s.manifest.NextKey
			}
			return childIndex, span, true
		}
		spanIndex -= len(spans)
	}
	return 0, span, false
}

// copyNextFile writes one file, records it, and schedules the next.
func (s *Staging) copyNextFile() error {
	s.reportCopiedBytes(0)
	now, dueTime := s.options.Runtime.Elapsed(), s.copyPacer.getDueTime()
	if now < dueTime {
		// The rate may rise meanwhile.
		s.postStepAfter(min(dueTime-now, time.Second/copyFilesPerSecond), s.copyNextFile)
		return nil
	}
	childIndex, span, found := s.findCopySpan()
	if !found {
		s.setBottleneck(bottleneckDisk)
		return s.completeCopy()
	}
	s.reviewCopyPace()
	s.options.Runtime.HitFailpoint("copy.file.before")
	path := s.makeCopyPath(childIndex, s.manifest.FileCounts[childIndex])
	byteCount, nextKey, err := s.writeCopyFile(path, span)
	if err != nil {
		return fmt.Errorf("copy from key %q: %w", span.Start, err)
	}
	s.options.Runtime.HitFailpoint("copy.file.after")

	if s.manifest.NextKey = nextKey; nextKey == nil {
		s.manifest.SpanIndex++
	}
	if byteCount > 0 {
		info, err := s.options.FS.Stat(path)
		if err != nil {
			return err
		}
		s.manifest.FileCounts[childIndex]++
		s.manifest.CopiedBytes += info.Size() // in the unit of the source's FileBytes
		if err := s.writeManifest(); err != nil {
			return err
		}
	}
	s.copyPacer.fileTime, s.copyPacer.fileBytes = max(dueTime, now-maxCopyLag), byteCount
	s.postStep(s.copyNextFile)
	return nil
}

// reviewCopyPace finds out whether the rate or the disk limits the copy. A copy
// that keeps its rate leaves room for the compactions that the parent's scans need.
func (s *Staging) reviewCopyPace() {
	isLate := s.options.Runtime.Elapsed()-s.copyPacer.getDueTime() > maxCopyLag
	if s.deferCompactions(isLate); isLate {
		s.setBottleneck(bottleneckDisk)
	} else {
		s.setBottleneck(bottleneckCopyRate)
	}
}

// writeCopyFile copies the first rows of span to a durable file at path.
// nextKey is the first row that it did not copy, or nil if there is none.
func (s *Staging) writeCopyFile(path string, span keys.Span) (byteCount int64, nextKey []byte, err error) {
	snapshot, err := s.source.Snapshot()
	if err != nil {
		return 0, nil, err
	}
	defer snapshot.Close()
	maxBytes := min(max(s.copyPacer.bytesPerSecond.Load()/copyFilesPerSecond, 1), maxCopyFileBytes)
	byteCount, nextKey, err = copyRows(snapshot, span, path, maxBytes, func(fileBytes int64) error {
		s.reportCopiedBytes(fileBytes)
		if s.reviewCopyPace(); s.isInterrupted() {
			return errors.New("the copy was canceled")
		}
		return nil
	})
	return byteCount, nextKey, errors.Join(err, diskio.SyncDirectory(s.options.FS, s.makePath(copyName)))
}

func copyRows(
	snapshot *storage.Snapshot, span keys.Span, path string, maxBytes int64, onProgress func(fileBytes int64) error,
) (byteCount int64, nextKey []byte, err error) {
	writer, err := snapshot.NewCopyWriter(path)
	if err != nil {
		return 0, nil, err
	}
	var writeErr error
	var reportedBytes int64
	err = snapshot.Scan(span, func(key, value []byte) bool {
		if byteCount >= maxBytes {
			nextKey = bytes.Clone(key)
			return false
		}
		byteCount += int64(len(key) + len(value))
		if writeErr = writer.Add(key, value); writeErr == nil && writer.ByteCount() >= reportedBytes+copyStepBytes {
			reportedBytes = writer.ByteCount()
			writeErr = onProgress(reportedBytes)
		}
		return writeErr == nil
	})
	return byteCount, nextKey, errors.Join(err, writeErr, writer.Close())
}

// reportCopiedBytes publishes the finished files and fileBytes of the next one.
func (s *Staging) reportCopiedBytes(fileBytes int64) {
	copiedBytes := s.manifest.CopiedBytes + fileBytes
	s.updateProgress(func(p *Progress) { p.CutBytes, p.CutTotalBytes = copiedBytes, max(copiedBytes, s.source.FileBytes()) })
}

// completeCopy creates the children from the copied files.
func (s *Staging) completeCopy() error {
	mark, state, err := s.source.DurableState()
	if err != nil {
		return err
	}
	s.closeStores()
	if err := s.removeChildren(); err != nil {
		return err
	}
	s.children = make([]*storage.Store, len(s.options.Children))
	if err := s.runForEachChild(func(childIndex int, child Child) (err error) {
		var paths []string
		for fileIndex := range s.manifest.FileCounts[childIndex] {
			paths = append(paths, s.makeCopyPath(childIndex, fileIndex))
		}
		s.options.Runtime.HitFailpoint("copy.create.before")
		defer s.options.Runtime.HitFailpoint("copy.create.after")
		s.children[childIndex], err = s.options.Engine.Create(child.Directory, mark, state, paths)
		return err
	}); err != nil {
		return err
	}
	s.manifest.IsCut = true
	if err := s.writeManifest(); err != nil {
		return err
	}
	return s.startReplay()
}
