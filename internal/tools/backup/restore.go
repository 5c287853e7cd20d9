package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	lowestKey     = "\x00"
	restoreRemedy = "repeat the restore without --resume, in a new cluster or after 'splitkv delete --all' has emptied this one"
)

// ErrNotEmpty means that a restore found records in its target.
var ErrNotEmpty = errors.New("the cluster is not empty")

// CheckEmpty returns ErrNotEmpty if store holds a record.
func CheckEmpty(ctx context.Context, store Store) error {
	return checkEmptyExcept(ctx, store, func(string) bool { return false })
}

func checkEmptyExcept(ctx context.Context, store Store, isIgnored func(key string) bool) error {
	return checkRangeEmptyExcept(ctx, store, "", "", isIgnored)
}

func checkRangeEmptyExcept(ctx context.Context, store Store, start, end string, isIgnored func(key string) bool) error {
	for {
		page, err := scanPage(ctx, store, start, end, 1)
		if err != nil {
			return err
		}
		if len(page.Records) > 0 && !isIgnored(page.Records[0].Key) {
			return fmt.Errorf("%w: it holds key %.100q", ErrNotEmpty, page.Records[0].Key)
		}
		if start = page.NextStart; start == "" {
			return nil
		}
	}
}

// Restore writes the backup into store, which must be empty,
// and may be sharded in any way. Records and idempotency results keep their
// expiry times. Versions start a new epoch; see drawEpochStart.
func (b *Verified) Restore(ctx context.Context, store Store, progress *Progress) error {
	if err := CheckEmpty(ctx, store); err != nil {
		return err
	}
	run := b.newRestoreRun(store, progress)
	if err := run.recovery.readStartEpoch(ctx); err != nil {
		return err
	}
	run.marker.value.RecoveryEpoch, run.marker.value.Archive = run.recovery.startEpoch, b.describeArchivedState()
	run.marker.value.GuardID = drawGuardID()
	if err := run.takeOwnership(ctx); err != nil {
		return err
	}
	return run.finishRestore(ctx)
}

// getMarkerKey returns the key that exists while a restore of this backup is unfinished.
func (b *Verified) getMarkerKey() string { return markerKeyPrefix + b.Manifest.SHA256 }

// restoreRun is one command's part of a restore.
type restoreRun struct {
	backup   *Verified
	store    Store
	progress *Progress
	marker   *restoreMarker
	expiry   expiryChecker
	leaders  leaderSlots
	recovery recoveryCheck
	// markGeneration proves to a shard that another has allowed marks.
	markGeneration uint64
	commandSlots   *semaphore.Weighted
	// completeSections maps each *section whose records a resumed run has all found to their count.
	completeSections sync.Map
	// earlierProgress sums those sections, which would distort the estimate of the time left.
	earlierProgress Progress

	// mutex also serializes Verified.Notify.
	mutex        sync.Mutex
	missingCount int
	marks        []markName
}

func (b *Verified) newRestoreRun(store Store, progress *Progress) *restoreRun {
	return &restoreRun{
		backup: b, store: store, progress: progress, marker: &restoreMarker{store: store, key: b.getMarkerKey()},
		expiry: expiryChecker{store: store}, leaders: leaderSlots{store: store, slotCount: requestsPerLeader},
		commandSlots: semaphore.NewWeighted(commandLoadCount),
		recovery:     recoveryCheck{store: store, isLoaded: func(keys.Range) bool { return true }, remedy: restoreRemedy},
	}
}

func (r *restoreRun) isOwnKey(key string) bool {
	return key == r.marker.key || strings.HasPrefix(key, expiryProbePrefix)
}

// takeOwnership changes nothing in a cluster that allows no marks.
func (r *restoreRun) takeOwnership(ctx context.Context) error {
	probe, err := createMark(ctx, r.store, markName{start: []byte(lowestKey), id: []byte("restore")})
	if err != nil {
		return explainFirstMarkError(err)
	}
	if err := deleteMark(ctx, r.store, probe.markName); err != nil {
		return err
	}
	r.markGeneration = probe.generation
	return r.marker.takeOwnership(ctx)
}

// finishRestore requires that the run owns the marker, and that no earlier run's load of idempotency results can apply.
func (r *restoreRun) finishRestore(ctx context.Context) error {
	deleteMarker := func() error { return r.marker.updateValue(ctx, pastExpiry, func(*markerValue) {}) }
	if r.marker.getValue().LoadID == "" {
		if err := r.prepareCluster(ctx); errors.Is(err, ErrNotEmpty) {
			defer r.removeWriteGuards(ctx)
			return errors.Join(err, deleteMarker())
		} else if err != nil {
			return err
		}
	}
	if err := r.recovery.checkResult(ctx, r.restoreRecords(ctx)); err != nil {
		return err
	}
	if err := r.recovery.checkResult(ctx, deleteMarker()); err != nil {
		return err
	}
	r.removeWriteGuards(ctx)
	if deleteDescendants(ctx, r.store, r.marks); r.missingCount == 0 {
		return nil
	}
	return fmt.Errorf("restored all but %d records: %w", r.missingCount, ErrMissingKeys)
}

// prepareCluster starts the epoch and restores the idempotency results. They precede every record,
// so a retry is either replayed or rejected, or leaves a record that the second check finds.
func (r *restoreRun) prepareCluster(ctx context.Context) error {
	// Another restore may have begun, or even finished, before the marker was written.
	if err := checkEmptyExcept(ctx, r.store, r.isOwnKey); err != nil {
		return err
	}
	if err := r.setWriteGuards(ctx); err != nil {
		return err
	}
	lastVersion, err := getLastVersion(ctx, r.store)
	if err != nil {
		return err
	}
	epochStart := max(r.backup.drawEpochStart(), lastVersion)
	if err := raiseVersions(ctx, r.store, epochStart); err != nil {
		return err
	}
	missingDuration, withResults := r.backup.getMissingResultsDuration(), r.backup.selectSections((*section).GetHasIdempotencyResults)
	if err := visitResults(ctx, r.backup.selectSections((*section).GetHasUndoneWrites), r.recordUndoneWrites); isRejected(err, client.ReasonInvalid) {
		// Before cluster version 4, only a result that is missing cannot be replayed.
		missingDuration, withResults = r.backup.getResultsDuration(), nil
	} else if err != nil {
		return err
	}
	if err := r.markResultsMissing(ctx, missingDuration); err != nil {
		return err
	}
	if err := visitResults(ctx, withResults, r.loadIdempotencyResults); err != nil {
		return err
	}
	if len(withResults) > 0 || missingDuration > 0 {
		if err := checkEmptyExcept(ctx, r.store, r.isOwnKey); err != nil {
			return err
		}
	}
	return r.marker.updateValue(ctx, time.Time{}, func(value *markerValue) { value.LoadID = rand.Text() })
}

func (b *Verified) selectSections(isSelected func(*section) bool) []*section {
	return slices.DeleteFunc(slices.Clone(b.sections), func(next *section) bool { return !isSelected(next) })
}

func visitResults(ctx context.Context, sections []*section, visit func(context.Context, []*pb.IdempotencyResult) error) error {
	return visitSections(ctx, sections, requestsPerLeader, func(ctx context.Context, next *section) error {
		return next.readBlocks(ctx, func(content *pb.LoadRequest, _ int) error { return visit(ctx, content.IdempotencyResults) })
	})
}

// recordUndoneWrites must precede the load of any result, in any shard. A repeat is harmless.
func (r *restoreRun) recordUndoneWrites(ctx context.Context, results []*pb.IdempotencyResult) error {
	for _, result := range results {
		if step := kv.DecodeUndoneWrites(result); step != nil {
			if _, err := runRestoreStep(ctx, r.store, step, keys.RangeSet{step.Fence.Range()}); err != nil {
				return fmt.Errorf("restore the undone writes of %v: %w", step.Fence.Range(), err)
			}
		}
	}
	return nil
}

// getMissingResultsDuration returns the time until the idempotency results that the backup lacks would have expired, or zero.
func (b *Verified) getMissingResultsDuration() time.Duration {
	if b.Manifest.HasAllIdempotencyResults() {
		return 0
	}
	return b.getResultsDuration()
}

// getResultsDuration returns the time until the idempotency results of the backup's cluster have expired, or zero.
func (b *Verified) getResultsDuration() time.Duration {
	if b.finishedAt.Before(b.Manifest.StartedAt) { // A copy has lost the time.
		return pb.IdempotencyWindow
	}
	return min(max(pb.IdempotencyWindow-time.Since(b.finishedAt), 0), pb.IdempotencyWindow)
}

// markResultsMissing keeps a retry whose result the backup lacks from applying to the restored records.
func (r *restoreRun) markResultsMissing(ctx context.Context, duration time.Duration) error {
	if duration == 0 {
		return nil
	}
	return repeatWhileOverloaded(ctx, func() error { return r.store.MarkResultsMissing(ctx, duration) })
}

// drawEpochStart returns the version above which a restored cluster continues.
// Clients may hold versions that no backup knows: those assigned after it, and
// after any other restore of it. A shard takes a year at its peak rate to assign
// minRestoreOffset versions. An import can raise its counter at once, but cannot
// aim at a random start.
func (b *Verified) drawEpochStart() uint64 {
	return drawEpochOffset(minRestoreOffset).raiseVersion(b.GetLastVersion(), time.Now())
}

// convertExpiry limits the expiry, because a backup of format version 1 may hold a later one than a load accepts.
func convertExpiry(micros int64) time.Time {
	if micros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(min(micros, pb.MaxExpiryMicros))
}

func convertRecords(records []*pb.Record) []client.Record {
	converted := make([]client.Record, len(records))
	for index, record := range records {
		converted[index] = client.Record{Key: string(record.Key), Value: record.Value, ExpiresAt: convertExpiry(record.ExpiresAtMicros)}
	}
	return converted
}

// loadIdempotencyResults may write a result twice, which is harmless: no client can change or delete one.
func (r *restoreRun) loadIdempotencyResults(ctx context.Context, results []*pb.IdempotencyResult) error {
	results = slices.DeleteFunc(results, kv.IsUndoneWrites)
	for _, result := range results { // A node of v0.5.0 does not do this itself.
		result.Result = kv.ReplaceOldResult(result.Result, ids.Timestamp(time.Now().UnixMicro()))
	}
	loadPrefix := func(ctx context.Context) error {
		response, err := submitRequest(ctx, r.store, &pb.Request{Load: &pb.LoadRequest{IdempotencyResults: results}})
		if err == nil && response.LoadedCount == 0 {
			return errors.New("the node loaded none")
		}
		results = results[response.GetLoadedCount():]
		return err
	}
	for len(results) > 0 {
		if err := repeatUnderLease(ctx, r.marker, loadPrefix, func(ctx context.Context) error {
			_, err := scanPage(ctx, r.store, string(results[0].Partition), "", 1) // An outage of the shard ends the retries.
			return err
		}); err != nil {
			return fmt.Errorf("restore idempotency keys: %w", err)
		}
	}
	return nil
}
