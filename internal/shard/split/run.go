package split

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
)

// run is one flush of the parent: the changes in the log indexes (from, to].
// It is a directory of hard links, whose name holds these fields. The
// directory appears atomically, before the parent ingests the flush.
type run struct {
	from, to     ids.Index
	fileCounts   []int // per child, including its link to the state table
	byteCount    int64 // on disk
	appliedBytes int64 // before rows of the same key were coalesced
}

const temporaryRunName = "run" + temporarySuffix

func (r run) formatName() string {
	name := fmt.Appendf(nil, "run-%d-%d", r.from, r.to)
	for _, fileCount := range r.fileCounts {
		name = fmt.Appendf(name, "-%d", fileCount)
	}
	return fmt.Sprintf("%s-%d-%d", name, r.byteCount, r.appliedBytes)
}

func parseRunName(name string, childCount int) (r run, ok bool) {
	r.fileCounts = make([]int, childCount)
	fields := []any{&r.from, &r.to}
	for index := range r.fileCounts {
		fields = append(fields, &r.fileCounts[index])
	}
	fields = append(fields, &r.byteCount, &r.appliedBytes)
	_, err := fmt.Sscanf(name, "run"+strings.Repeat("-%d", len(fields)), fields...)
	return r, err == nil && name == r.formatName()
}

func formatTableName(childIndex, fileIndex int) string {
	return fmt.Sprintf("%d-%d", childIndex, fileIndex)
}

// recorder is the Staging's storage.FlushObserver.
type recorder struct{ staging *Staging }

func (s *Staging) startRecording() {
	var spans []keys.Span
	for _, child := range s.options.Children {
		spans = append(spans, child.Range.Spans()...)
	}
	s.options.Parent.SetFlushObserver(recorder{s}, spans)

	appliedBytes, recordedBytes := s.options.Parent.AppliedBytes()
	for _, r := range s.backlog {
		recordedBytes += r.appliedBytes
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isRecording, s.recordedOffset = true, recordedBytes-appliedBytes
}

func (r recorder) BeforeIngest(flush storage.Flush) {
	r.staging.runStep(func() error { return r.staging.linkRun(flush) })
}

func (r recorder) AfterIngest() { r.staging.runStep(r.staging.appendRun) }

func (s *Staging) linkRun(flush storage.Flush) error {
	if s.pendingRun != nil { // the parent retries a failed ingestion
		if err := s.removeDurably(s.makePath(s.pendingRun.formatName())); err != nil {
			return err
		}
		s.pendingRun = nil
	}
	if flush.From == flush.To {
		if len(flush.RowTables) > 0 {
			return fmt.Errorf("flush has rows but does not advance from index %d", flush.From)
		}
		return nil
	}

	s.options.Runtime.HitFailpoint("run.link.before")
	defer s.options.Runtime.HitFailpoint("run.link.after")
	if err := s.options.FS.MkdirAll(s.makePath(temporaryRunName), 0o755); err != nil {
		return err
	}
	r := run{from: flush.From, to: flush.To, fileCounts: make([]int, len(s.options.Children)), appliedBytes: flush.AppliedBytes}
	for childIndex, child := range s.options.Children {
		paths := []string{flush.StatePath}
		for _, table := range flush.RowTables {
			if slices.ContainsFunc(child.Range.Spans(), func(span keys.Span) bool { return span.Contains(table.FirstKey) }) {
				paths = append(paths, table.Path)
				r.byteCount += table.ByteCount
			}
		}
		r.fileCounts[childIndex] = len(paths)
		for fileIndex, path := range paths {
			if err := s.options.FS.Link(path, s.makePath(temporaryRunName, formatTableName(childIndex, fileIndex))); err != nil {
				return err
			}
		}
	}
	if err := diskio.SyncDirectory(s.options.FS, s.makePath(temporaryRunName)); err != nil {
		return err
	}
	s.pendingRun = &r
	return s.renameDurably(s.makePath(temporaryRunName), s.makePath(r.formatName()))
}

func (s *Staging) appendRun() error {
	if s.pendingRun == nil {
		return nil
	}
	s.backlog, s.pendingRun = append(s.backlog, *s.pendingRun), nil
	// Behind an older run, replayBacklog is pending and reaches this one.
	if s.children != nil && len(s.backlog) == 1 {
		if err := s.replayOldestRun(); err != nil {
			return err
		}
	}
	return s.updateDiskBytes()
}

func (s *Staging) updateDiskBytes() error {
	byteCount, err := s.measureRetainedBytes()
	for _, r := range s.backlog {
		byteCount += r.byteCount
	}
	s.updateProgress(func(p *Progress) { p.DiskBytes = byteCount })
	return err
}

// loadBacklog finds the runs that take each of stores to the parent's durable
// index, and deletes the others.
func (s *Staging) loadBacklog(stores ...*storage.Store) error {
	parentIndex := s.options.Parent.DurableIndex()
	oldestIndex := parentIndex
	for _, store := range stores {
		oldestIndex = min(oldestIndex, store.DurableIndex())
	}
	names, err := s.options.FS.List(s.options.Directory)
	slices.Sort(names)
	var runs []run
	for _, name := range names {
		r, isRun := parseRunName(name, len(s.options.Children))
		if isRun && oldestIndex < r.to && r.to <= parentIndex {
			runs = append(runs, r)
		} else if isRun || name == temporaryRunName {
			err = errors.Join(err, s.removeDurably(s.makePath(name)))
		}
	}
	if err != nil {
		return err
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.to, b.to) })

	for _, store := range stores {
		startIndex := store.DurableIndex()
		index := startIndex
		for _, r := range runs {
			if r.from == index {
				index = r.to
			}
		}
		// A child that was activated before the restart is ahead of the parent.
		if index != parentIndex {
			return fmt.Errorf("runs lead from index %d to %d, but the parent is durable at %d", startIndex, index, parentIndex)
		}
	}
	s.backlog = runs
	return nil
}
