package recordsort

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// defaultRunBytes of entries are sorted at a time, by each of up to maxSorterCount goroutines.
	defaultRunBytes = 32 << 20
	maxSorterCount  = 8
	// defaultMergeWidth runs of one level are merged into one of the next. That bounds
	// the open files and a Cursor's memory: 512 GiB need two levels, and 64 TiB three.
	defaultMergeWidth = 128
)

// spooler turns chunks into sorted runs, in the background. A failure ends its group.
type spooler struct {
	ctx     context.Context
	group   *errgroup.Group
	options Options
	// sorterSlots has an element for each run that is being sorted.
	sorterSlots chan struct{}

	chunks     []*chunk
	entryBytes int
	// runs are in input order, so their levels descend.
	runs []*pendingRun
}

type pendingRun struct {
	level    int
	maxBytes int64
	// run is set before done is closed, and is nil after a failure.
	run  *run
	done chan struct{}
}

func newSpooler(ctx context.Context, group *errgroup.Group, options Options) *spooler {
	options.runBytes, options.mergeWidth = cmp.Or(options.runBytes, defaultRunBytes), cmp.Or(options.mergeWidth, defaultMergeWidth)
	return &spooler{ctx: ctx, group: group, options: options, sorterSlots: make(chan struct{}, min(runtime.GOMAXPROCS(0), maxSorterCount))}
}

func (s *spooler) addChunk(next *chunk) {
	s.chunks = append(s.chunks, next)
	if s.entryBytes += len(next.entries); s.entryBytes < s.options.runBytes {
		return
	}
	s.startSort(false)
	for width := s.options.mergeWidth; len(s.runs) >= width && s.runs[len(s.runs)-width].level == s.runs[len(s.runs)-1].level; {
		s.startMerge(len(s.runs) - width)
	}
}

// finishInput keeps the last run in memory, so a small input needs no spool file.
func (s *spooler) finishInput() {
	if len(s.chunks) > 0 {
		s.startSort(true)
	}
}

// listRuns returns the finished runs. The group must have ended.
func (s *spooler) listRuns() []*run { return waitForRuns(s.runs) }

// waitForRuns omits the runs that have failed.
func waitForRuns(pendingRuns []*pendingRun) (runs []*run) {
	for _, pending := range pendingRuns {
		if <-pending.done; pending.run != nil {
			runs = append(runs, pending.run)
		}
	}
	return runs
}

func (s *spooler) startSort(isInMemory bool) {
	chunks := s.chunks
	s.sorterSlots <- struct{}{}
	s.startRun(&pendingRun{maxBytes: int64(s.entryBytes)}, func(maxBytes int64) (*run, error) {
		defer func() { <-s.sorterSlots }()
		return s.writeRun(maxBytes, isInMemory, func(writer *runWriter) error { return writeSorted(chunks, writer) })
	})
	s.chunks, s.entryBytes = nil, 0
}

// startMerge replaces the runs from firstIndex on.
func (s *spooler) startMerge(firstIndex int) {
	inputs, merged := slices.Clone(s.runs[firstIndex:]), &pendingRun{level: s.runs[firstIndex].level + 1}
	for _, input := range inputs {
		merged.maxBytes += input.maxBytes
	}
	s.runs = slices.Delete(s.runs, firstIndex, len(s.runs))
	s.startRun(merged, func(maxBytes int64) (*run, error) {
		runs := waitForRuns(inputs)
		defer closeRuns(runs)
		return s.writeRun(maxBytes, false, func(writer *runWriter) error { return writeMerged(s.ctx, runs, writer) })
	})
}

func (s *spooler) startRun(pending *pendingRun, build func(maxBytes int64) (*run, error)) {
	pending.done, s.runs = make(chan struct{}), append(s.runs, pending)
	s.group.Go(func() (err error) {
		defer close(pending.done)
		pending.run, err = build(pending.maxBytes)
		return err
	})
}

func (s *spooler) writeRun(maxBytes int64, isInMemory bool, writeEntries func(*runWriter) error) (finished *run, err error) {
	var file *os.File
	if !isInMemory {
		if file, err = createSpoolFile(s.options.SpoolDirectory); err != nil {
			return nil, err
		}
	}
	writer := newRunWriter(file, maxBytes)
	if err = writeEntries(writer); err == nil {
		finished, err = writer.finishRun()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return finished, nil
}

func writeMerged(ctx context.Context, runs []*run, writer *runWriter) error {
	cursor, err := newCursor(runs, keys.Range{})
	for entry := []byte(nil); err == nil && cursor.HasNext(); entry = entry[:0] {
		if err = cmp.Or(ctx.Err(), cursor.appendNext(&entry)); err == nil {
			err = writer.writeEntry(entry)
		}
	}
	return err
}
