package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// restoreVersionStep separates the Versions of consecutive blocks. As many other
	// writes to a shard take away the proof that one more block is unwritten.
	restoreVersionStep = 1 << 24
	// parallelSpanCount spans of the target are written at once.
	parallelSpanCount = 8
)

// versionPlan gives each record of a backup the same Version in every run of one restore.
type versionPlan struct {
	First uint64 `json:"first,string"`
	Max   uint64 `json:"max,string"`
}

// newVersionPlan leaves room above epochStart for the loads of idempotency results.
func newVersionPlan(epochStart uint64) versionPlan {
	const reservedVersionCount = 1 << 30
	return versionPlan{First: epochStart + reservedVersionCount, Max: max(epochStart, pb.GetMaxLoadedVersion(time.Now()))}
}

func (p versionPlan) getVersion(blockIndex int) uint64 {
	return min(p.First+uint64(blockIndex)*restoreVersionStep, p.Max)
}

// restoreRecords writes each shard of the target in key order, as ordered_load.go requires.
func (r *restoreRun) restoreRecords(ctx context.Context) error {
	spans, err := r.listSpans(ctx)
	if err != nil {
		return err
	}
	r.backup.addTotalBytes(r.progress)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelSpanCount)
	for _, span := range spans {
		group.Go(func() error { return r.restoreSpan(ctx, span) })
	}
	return group.Wait()
}

// listSpans cuts the key space at boundaries of the target's shards: at most one in each piece, so that none is read more than twice.
func (r *restoreRun) listSpans(ctx context.Context) ([]keys.Range, error) {
	var firstRoutes []*pb.Route
	for _, piece := range r.backup.Manifest.Pieces {
		routes, err := listRoutePage(ctx, r.store, piece.GetRange())
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(routes, func(route *pb.Route) bool { return piece.GetRange().Contains(route.GetShard().GetStart()) }); index >= 0 {
			firstRoutes = append(firstRoutes, routes[index])
		}
	}
	return cutAtRoutes([]keys.Range{{}}, firstRoutes), nil
}

func (r *restoreRun) restoreSpan(ctx context.Context, span keys.Range) error {
	versions := r.marker.getValue().Versions
	for _, piece := range r.backup.Manifest.Pieces {
		if overlap := span.Intersect(piece.GetRange()); !overlap.Contains(overlap.Start) {
			continue
		}
		if err := r.backup.visitPiece(ctx, piece, func(next block) error {
			overlap := span.Intersect(next.span)
			if next.results != nil || !overlap.Contains(overlap.Start) {
				return nil
			}
			blockIndex, _ := slices.BinarySearch(r.backup.blockStarts, string(next.span.Start))
			records := convertRecords(next.records)
			for index := range records {
				records[index].Version = versions.getVersion(blockIndex)
			}
			records = slices.DeleteFunc(records, func(record client.Record) bool { return !span.Contains([]byte(record.Key)) })
			if !bytes.Equal(overlap.Start, next.span.Start) {
				next.byteCount = 0 // The previous span counts them.
			}
			if err := r.restoreBlock(ctx, overlap, records); err != nil {
				return err
			}
			r.progress.add(len(records), next.byteCount)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// restoreBlock takes all the backup's records in span.
func (r *restoreRun) restoreBlock(ctx context.Context, span keys.Range, records []client.Record) (err error) {
	// vanished holds the records whose keys are absent, although they may have been written.
	var vanished []client.Record
	if r.mayHaveRecords {
		if records, vanished, err = r.classifyMissingRecords(ctx, span, records); err != nil {
			return err
		}
	}
	results, err := loadAtMostOnce(ctx, r.store, r.marker, records)
	if err != nil {
		return err
	}
	var unconfirmedKeys []string
	recordsByKey := map[string]client.Record{}
	for index, result := range results {
		if record := records[index]; result.Outcome != pb.Outcome_OUTCOME_APPLIED {
			unconfirmedKeys, recordsByKey[record.Key] = append(unconfirmedKeys, record.Key), record
		}
	}
	if err := visitRecords(ctx, r.store, unconfirmedKeys, func(current client.Record) error {
		if expected := recordsByKey[current.Key]; current.Version == 0 {
			vanished = append(vanished, expected)
		} else if !hasEqualContent(current, expected) {
			return fmt.Errorf("%w: another client wrote key %.100q during the restore", ErrNotEmpty, current.Key)
		}
		return nil
	}); err != nil {
		return err
	}
	deleted, err := r.expiry.listDeleted(ctx, vanished)
	r.missingMutex.Lock()
	defer r.missingMutex.Unlock()
	for _, record := range deleted {
		r.missingCount++
		notifyMissingKey(r.backup.Notify, record.Key)
	}
	return err
}

func (r *restoreRun) classifyMissingRecords(
	ctx context.Context, span keys.Range, records []client.Record,
) (unwritten, vanished []client.Record, err error) {
	missing, err := r.listMissingRecords(ctx, span, records)
	if err != nil {
		return nil, nil, err
	}
	isUnwritten, err := proveUnwritten(ctx, r.store, missing)
	for index := range isUnwritten {
		if isUnwritten[index] {
			unwritten = append(unwritten, missing[index])
		} else {
			vanished = append(vanished, missing[index])
		}
	}
	return unwritten, vanished, err
}
