package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// Resume finishes a Restore that was interrupted, and ends one that still runs. It compares store
// with the backup, and writes nothing if store holds any other record, or if that Restore has
// finished: a missing record has then been deleted.
func (b *Verified) Resume(ctx context.Context, store Store, progress *Progress) error {
	if err := CheckEmpty(ctx, store); err == nil {
		return b.startFirstRestore(ctx, store, progress)
	} else if !errors.Is(err, ErrNotEmpty) {
		return err
	}
	run := b.newRestoreRun(store, progress)
	if err := run.marker.readValue(ctx); err != nil {
		return err
	}
	isUnfinished := run.marker.version != 0
	if err := run.resumeRecoveryCheck(ctx); err != nil {
		return err
	}
	progress.startPhase("compared", b.getByteCount())
	if err := visitSections(ctx, b.sections, commandLoadCount, func(ctx context.Context, next *section) error {
		defer progress.add(int(next.RecordCount), int(next.ByteCount))
		return run.compareSection(ctx, next, isUnfinished)
	}); err != nil || !isUnfinished {
		progress.startPhase("restored", 0)
		return run.recovery.checkResult(ctx, err)
	}
	if err := run.takeOwnership(ctx); err != nil {
		return err
	}
	if run.marker.getValue().LoadID == "" {
		if err := waitForEarlierLoads(ctx, run.marker.getLoadTimeout()); err != nil {
			return err
		}
	}
	return run.finishRestore(ctx)
}

// resumeRecoveryCheck starts a new check if there is no marker, because the run then compares every record.
func (r *restoreRun) resumeRecoveryCheck(ctx context.Context) error {
	if r.marker.version == 0 {
		return r.recovery.readStartEpoch(ctx)
	}
	r.recovery.startEpoch = r.marker.getValue().RecoveryEpoch
	return r.recovery.checkRoutes(ctx)
}

// startFirstRestore refuses an empty store whose version counters show that it has been restored.
func (b *Verified) startFirstRestore(ctx context.Context, store Store, progress *Progress) error {
	if lastVersion, err := getLastVersion(ctx, store); err != nil {
		return err
	} else if lastVersion >= minRestoreOffset {
		return fmt.Errorf("%w: an earlier restore into this cluster has ended, and its records may have been deleted since; "+
			"omit --resume to restore again", ErrResumeMismatch)
	}
	return b.Restore(ctx, store, progress)
}

// compareSection fails if the store holds another record in the section's span, or lacks one after the restore has finished.
func (r *restoreRun) compareSection(ctx context.Context, next *section, isUnfinished bool) error {
	if next.span == nil {
		return nil
	}
	if isUnfinished {
		if err := checkRangeEmptyExcept(ctx, r.store, string(next.span.Start), string(next.span.End), r.isOwnKey); !errors.Is(err, ErrNotEmpty) {
			return err
		}
	}
	isComplete := true
	recordCount, err := r.visitMissingRecords(ctx, next, func(missing []client.Record) error {
		if isComplete = isComplete && len(missing) == 0; isUnfinished {
			return nil
		}
		deleted, err := r.expiry.listDeleted(ctx, missing)
		if len(deleted) > 0 {
			return fmt.Errorf("%w: it lacks key %.100q, but holds no unfinished restore of this backup", ErrNotEmpty, deleted[0].Key)
		}
		return err
	})
	if isComplete {
		r.completeSections.Store(next, recordCount)
	}
	return err
}

// visitMissingRecords is listMissingRecords for a whole section, of whose records it returns the count.
func (r *restoreRun) visitMissingRecords(ctx context.Context, next *section, visit func([]client.Record) error) (recordCount int, _ error) {
	start := next.span.Start
	compareUntil := func(end []byte, records []*pb.Record) error {
		missing, err := r.listMissingRecords(ctx, keys.Range{Start: start, End: end}, convertRecords(records))
		if start, recordCount = end, recordCount+len(records); err != nil {
			return err
		}
		return visit(missing)
	}
	// A block's span ends at the first key of the next.
	var previous []*pb.Record
	err := next.readBlocks(ctx, func(content *pb.LoadRequest, _ int) (err error) {
		if len(content.Records) == 0 {
			return nil
		}
		if len(previous) > 0 {
			err = compareUntil(content.Records[0].Key, previous)
		}
		previous = content.Records
		return err
	})
	if err == nil {
		err = compareUntil(next.span.End, previous)
	}
	return recordCount, err
}

// listMissingRecords returns those of records that the store lacks, or ErrNotEmpty if it holds another in span.
func (r *restoreRun) listMissingRecords(ctx context.Context, span keys.Range, records []client.Record) (missing []client.Record, _ error) {
	for start := string(span.Start); ; {
		page, err := scanPage(ctx, r.store, start, string(span.End), pb.MaxScanLimit)
		if err != nil {
			return nil, err
		}
		for _, stored := range page.Records {
			index, isFound := slices.BinarySearchFunc(records, stored.Key, func(record client.Record, key string) int {
				return cmp.Compare(record.Key, key)
			})
			if !isFound && r.isOwnKey(stored.Key) {
				continue
			}
			if !isFound || !hasEqualContent(stored, records[index]) {
				return nil, fmt.Errorf("%w: its record with key %.100q is not from this backup", ErrNotEmpty, stored.Key)
			}
			missing, records = append(missing, records[:index]...), records[index+1:]
		}
		if start = page.NextStart; start == "" {
			return append(missing, records...), nil
		}
	}
}
