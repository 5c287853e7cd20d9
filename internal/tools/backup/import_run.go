package backup

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordsort"
)

// importBatchBytes bounds a request, and so the time for which it delays its shard's other writes.
const importBatchBytes = 512 << 10

// importRun is one command's part of an import.
type importRun struct {
	store    Store
	input    *recordsort.Input
	options  ImportOptions
	progress *Progress
	expiry   expiryChecker
	// offset is added to the input's versions, not to the shards' counters, so
	// repeated and resumed imports of one input do not accumulate offsets.
	offset   epochOffset
	leaders  leaderSlots
	recovery recoveryCheck

	// These are set before the first range is loaded.
	root markName
	plan *importPlan
	// comparesEarlierRuns means that the user may not know of those runs, and expects every line to be written.
	comparesEarlierRuns bool

	// mutex also serializes options.Notify.
	mutex     sync.Mutex
	omissions Omissions
	// childMarks, which include the epoch marks, are deleted after the root.
	childMarks []markName
}

func newImportRun(store Store, input *recordsort.Input, options ImportOptions, progress *Progress) *importRun {
	var probeScope string
	if options.AllowedKeys != nil {
		probeScope = string(options.AllowedKeys[0].Start)
	}
	return &importRun{
		store: store, input: input, options: options, progress: progress, expiry: expiryChecker{store: store, probeScope: probeScope},
		offset: drawEpochOffset(minImportOffset), leaders: leaderSlots{store: store, slotCount: importRequestsPerLeader},
		recovery: recoveryCheck{
			store: store, remedy: "repeat the import with --restart, which writes all its keys again",
			isLoaded: func(span keys.Range) bool {
				cursor, err := input.NewCursor(span)
				return err != nil || cursor.HasNext()
			},
		},
	}
}

func (r *importRun) checkUnfinished(ctx context.Context) error {
	_, err := readMark(ctx, r.store, r.root)
	return err
}

func (r *importRun) loadInput(ctx context.Context) (err error) {
	// The epoch covers the keys that the input lacks, which may have existed in its source.
	// Its probes also fence the requests that other imports have sent.
	if err := r.startEpoch(ctx); err != nil {
		return err
	}
	if r.plan, err = newImportPlan(ctx, r.store, r.input); err != nil {
		return err
	}
	if err := r.createEpochMark(ctx, r.input.GetLastKey()); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, key := range selectKeysBetween(slices.SortedFunc(slices.Values(r.input.ListSampleKeys()), bytes.Compare), r.root.start, r.input.GetLastKey()) {
		group.Go(func() error { return r.createEpochMark(ctx, key) })
	}
	r.startRange(ctx, group, r.root, nil)
	return group.Wait()
}

// startRange loads the keys from name.start up to end, through that mark and its descendants.
func (r *importRun) startRange(ctx context.Context, group *errgroup.Group, name markName, end []byte) {
	group.Go(func() error {
		if err := r.plan.rangeSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.plan.rangeSlots.Release(1)
		mark, err := r.loadRange(ctx, name, end)
		if err != nil || mark == nil || !mark.isDivided() {
			return err
		}
		// If a recovery has undone an earlier division, other marks have handled the keys of these children.
		if err := r.recovery.checkRoutes(ctx); err != nil {
			return err
		}
		for index := range mark.state.ChildStarts {
			childEnd := end
			if index+1 < len(mark.state.ChildStarts) {
				childEnd = mark.state.ChildStarts[index+1]
			}
			r.startRange(ctx, group, mark.getChildName(index), childEnd)
		}
		return nil
	})
}

// loadRange returns once the mark has reached end or is divided. A range without records has no mark.
func (r *importRun) loadRange(ctx context.Context, name markName, end []byte) (*loadMark, error) {
	cursor, err := r.input.NewCursor(keys.Range{Start: name.start, End: end})
	if err != nil || !cursor.HasNext() {
		return nil, err
	}
	mark, err := r.openMark(ctx, name)
	if err != nil {
		return nil, err
	}
	// compared is the part of the mark's counts that a comparison replaces.
	compared := &pb.LoadMark{}
	if len(mark.state.LastKey) > 0 {
		handled := keys.Range{Start: name.start, End: keys.Successor(mark.state.LastKey)}
		if r.comparesEarlierRuns {
			compared, err = mark.state, r.compareRange(ctx, handled)
		} else {
			r.progress.TotalBytes.Add(-r.input.EstimateBytes(handled))
		}
		if err != nil {
			return nil, err
		}
		if cursor, err = r.input.NewCursor(keys.Range{Start: handled.End, End: end}); err != nil {
			return nil, err
		}
	}
	if err := r.advanceMark(ctx, mark, cursor, end); err != nil {
		return nil, err
	}
	r.addOmissions(Omissions{
		ExpiredCount:  mark.state.ExpiredCount - compared.ExpiredCount,
		ConflictCount: mark.state.ConflictCount - compared.ConflictCount, ConflictingKey: mark.state.FirstConflictingKey,
	}, nil)
	return mark, nil
}

func (r *importRun) openMark(ctx context.Context, name markName) (mark *loadMark, _ error) {
	var group errgroup.Group
	group.Go(func() error { return r.createEpochMark(ctx, name.start) })
	group.Go(func() (err error) {
		if name.generation != 0 {
			mark, err = readMark(ctx, r.store, name)
		} else if mark, err = createMark(ctx, r.store, name); err == nil {
			r.addChildMark(mark.markName)
		}
		return err
	})
	if err := group.Wait(); err != nil || name.generation != 0 || mark.isStarted() {
		return mark, err
	}
	return mark, r.checkUnfinished(ctx)
}

func (r *importRun) addChildMark(name markName) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.childMarks = append(r.childMarks, name)
}

// advanceMark sends the records of cursor, until none remains or the mark is divided.
func (r *importRun) advanceMark(ctx context.Context, mark *loadMark, cursor *recordsort.Cursor, end []byte) error {
	_, slots, err := r.leaders.findLeader(ctx, mark.start)
	if err != nil {
		return err
	}
	var batch []*pb.Record
	for !mark.isDivided() && (len(batch) > 0 || cursor.HasNext()) {
		if len(batch) == 0 {
			batch, err = r.readBatch(cursor)
		} else {
			if !cursor.HasNext() {
				end = keys.Successor(batch[len(batch)-1].Key)
			}
			err = r.sendBatch(ctx, mark, slots, batch, end)
		}
		if err != nil {
			return err
		}
		handledCount := sort.Search(len(batch), func(index int) bool { return bytes.Compare(batch[index].Key, mark.state.LastKey) > 0 })
		batch = batch[handledCount:]
		r.addProgress(handledCount)
	}
	return nil
}

func (r *importRun) readBatch(cursor *recordsort.Cursor) ([]*pb.Record, error) {
	batch, err := cursor.ReadBatch(importBatchBytes)
	now := time.Now()
	for _, record := range batch {
		if record.Version != 0 { // The shards' counters are already above the offset itself.
			record.Version = r.offset.raiseVersion(record.Version, now)
		}
	}
	return batch, err
}

// sendBatch divides the rest of the mark's range instead, if the plan has a boundary before end.
func (r *importRun) sendBatch(ctx context.Context, mark *loadMark, slots *semaphore.Weighted, batch []*pb.Record, end []byte) error {
	if starts := r.plan.listChildStarts(batch[0].Key, end); len(starts) > 1 {
		return mark.divideRange(ctx, starts)
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return mark.loadRecords(ctx, batch, r.options.Overwrite)
}

// addProgress assumes that all lines have the same length.
func (r *importRun) addProgress(recordCount int) {
	r.progress.add(recordCount, int(float64(recordCount)*float64(r.input.ByteCount)/float64(r.input.RecordCount)))
}

func (r *importRun) addOmissions(omissions Omissions, missingKeys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.omissions.addCounts(omissions)
	for _, key := range missingKeys {
		notifyMissingKey(r.options.Notify, key)
	}
}
