package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

const parallelReplaceCount = 4

// ErrNeedsForce means that a replacement was refused, and has changed nothing.
var ErrNeedsForce = errors.New("nothing was changed; --force restores the prefixes regardless")

// ErrUnnamedCluster means that a replacement cannot tell whether the backup is the cluster's own, and has changed nothing.
var ErrUnnamedCluster = errors.New("the backup is by release v0.4.0 or earlier, and names no cluster")

// ReplaceOptions configures a Replacement.
type ReplaceOptions struct {
	Ranges         keys.RangeSet
	Resume, Force  bool
	SpoolDirectory string
	// BackupClusterID stands for that of a backup which names no cluster.
	BackupClusterID string
	// Notify receives warnings.
	Notify func(message string)
}

// Replacement restores ranges of a backup into a running cluster, in place of their records.
type Replacement struct {
	ReplaceOptions
	store Store
	// fence has no range.
	fence     *pb.RestoreFence
	source    *Verified
	isForeign bool
	// laterTxns is nil unless source is the cluster's own archive.
	laterTxns *pointintime.LaterTxns
	spool     *batchSpool
	recovery  recoveryCheck
	// unconfirmedRanges may have lost the restore in a recovery. Run leaves them unchanged, because clients may have written them.
	unconfirmedRanges keys.RangeSet
}

// NewReplacement checks whether the ranges have an unfinished restore. ReadBackup and Run must follow, and then Close.
func NewReplacement(ctx context.Context, store Store, options ReplaceOptions) (*Replacement, error) {
	const runBits = 32
	digest := sha256.Sum256(fmt.Append(nil, options.Ranges))
	r := &Replacement{ReplaceOptions: options, store: store, fence: &pb.RestoreFence{RestoreId: binary.BigEndian.Uint64(digest[:]), RunId: 1}}
	status, err := r.runStep(ctx, pb.RestoreStep_ACTION_READ)
	if err != nil {
		return nil, err
	}
	if err := r.checkOwner(status.Fences); err != nil {
		return nil, err
	}
	for _, fence := range status.Fences {
		r.fence.RunId = max(r.fence.RunId, fence.RunId)
	}
	r.fence.RunId = (r.fence.RunId>>runBits+1)<<runBits | rand.Uint64N(1<<runBits)
	r.spool, err = newBatchSpool(r.SpoolDirectory)
	return r, err
}

// checkOwner requires the fences of this restore with Resume, and none without.
func (r *Replacement) checkOwner(fences []*pb.RestoreFence) error {
	if len(fences) == 0 && r.Resume {
		return fmt.Errorf("%w: no restore of %v is unfinished", ErrResumeMismatch, r.Ranges)
	}
	for _, fence := range fences {
		if !r.Resume || fence.RestoreId != r.fence.RestoreId {
			return fmt.Errorf("%w: %s and the same prefixes", ErrInUse, fence.NewFailure().Message)
		}
	}
	return nil
}

// Close frees the temporary file.
func (r *Replacement) Close() { r.spool.close() }

// ReadBackup verifies source, a result of Open, and copies its records, so that Run writes only verified ones.
func (r *Replacement) ReadBackup(ctx context.Context, source *Verified, clusterID string, progress *Progress) error {
	r.source, r.fence.Source = source, "the state of "+source.Manifest.StartedAt.UTC().Format(time.RFC3339Nano)
	var minVersion uint64 // The shards have passed the versions of their own backup.
	backupClusterID := cmp.Or(source.Manifest.ClusterID, r.BackupClusterID)
	if r.isForeign = backupClusterID != clusterID; r.isForeign {
		if !r.Force && backupClusterID == "" {
			return fmt.Errorf("%w: if it is of this cluster, add --backup-cluster-id %s", ErrUnnamedCluster, clusterID)
		} else if !r.Force {
			return fmt.Errorf("the backup is of cluster %q, and this is cluster %q, so no transaction can be checked: %w", backupClusterID, clusterID, ErrNeedsForce)
		}
		minVersion = source.drawEpochStart()
	} else if source.replayed != nil {
		r.laterTxns = source.replayed.NewLaterTxns(r.Ranges)
	}
	recordCounts := make([]int, len(r.Ranges))
	err := source.ReadRecords(ctx, keys.Range{}, func(block []*pb.Record) (err error) {
		for _, record := range block {
			record.Version, record.ExpiresAtMicros = minVersion, min(record.ExpiresAtMicros, pb.MaxExpiryMicros)
		}
		for index, replaced := range r.Ranges {
			records, previousBytes := selectRecords(block, replaced), r.spool.byteCount
			err, recordCounts[index] = cmp.Or(err, r.spool.addRecords(records)), recordCounts[index]+len(records)
			progress.add(len(records), int(r.spool.byteCount-previousBytes))
		}
		return err
	})
	for index, recordCount := range recordCounts {
		if recordCount == 0 && err == nil {
			r.Notify(fmt.Sprintf("Warning: %s has no record in %v, so its restore only deletes.", r.fence.Source, r.Ranges[index]))
		}
	}
	return err
}

func selectRecords(ascending []*pb.Record, within keys.Range) []*pb.Record {
	rest := ascending[sort.Search(len(ascending), func(index int) bool { return bytes.Compare(ascending[index].Key, within.Start) >= 0 }):]
	return rest[:sort.Search(len(rest), func(index int) bool { return !within.Contains(rest[index].Key) })]
}

// Run replaces the records. If it is interrupted, the ranges stay fenced.
func (r *Replacement) Run(ctx context.Context, progress *Progress) error {
	r.recovery = recoveryCheck{
		store: r.store, isLoaded: func(span keys.Range) bool { return len(r.Ranges.Intersect(span)) > 0 },
		remedy: "repeat the restore with --resume --force, or without --resume if that finds no unfinished restore",
	}
	if err := r.recovery.readStartEpoch(ctx); err != nil {
		return err
	}
	r.fence.RecoveryEpoch = r.recovery.startEpoch
	err := r.recovery.checkResult(ctx, r.replaceRecords(ctx, progress))
	if err == nil {
		err = r.recovery.checkResult(ctx, r.releaseFences(ctx))
	}
	if err == nil && len(r.unconfirmedRanges) > 0 {
		return fmt.Errorf("%w in keys %v, where a shard's recovery may have undone the restore. All prefixes serve, and the other keys are restored. "+
			"If those keys lack the restored records, restore them alone, without --resume", ErrResumeMismatch, r.unconfirmedRanges)
	}
	if err != nil && !errors.Is(err, ErrNeedsForce) && !errors.Is(err, ErrInUse) && !errors.Is(err, ErrResumeMismatch) {
		r.Notify("The prefixes may reject all requests until this command is repeated with --resume.")
	}
	return err
}

// releaseFences fails if a later run has taken the fences over, because the ranges then do not serve yet.
func (r *Replacement) releaseFences(ctx context.Context) error {
	status, err := r.runStep(ctx, pb.RestoreStep_ACTION_RELEASE)
	if err == nil && slices.ContainsFunc(status.Fences, func(fence *pb.RestoreFence) bool { return fence.RestoreId == r.fence.RestoreId }) {
		return fmt.Errorf("%w: another command has taken over this restore, and has not finished it", ErrInUse)
	}
	return err
}

// checkEarlierRun runs action, and fails unless this run may continue from the fences that it returns.
func (r *Replacement) checkEarlierRun(ctx context.Context, action pb.RestoreStep_Action) (status *pb.RestoreStatus, earlier fenceSummary, err error) {
	if status, err = r.runStep(ctx, action); err == nil {
		err = r.checkOwner(status.Fences)
	}
	if err == nil {
		earlier, err = r.summarizeFences(ctx, status.Fences)
	}
	if cleared := earlier.cleared; err == nil && cleared != nil && cleared.Source != r.fence.Source && (earlier.stage == stageReleasing || !r.Force) {
		err = fmt.Errorf("%w: the unfinished restore is from %s, not %s", ErrResumeMismatch, cleared.Source, r.fence.Source)
	}
	return status, earlier, err
}

func (r *Replacement) replaceRecords(ctx context.Context, progress *Progress) error {
	// A takeover ends a run that is still working, so a refusal must come before it.
	status, earlier, err := r.checkEarlierRun(ctx, pb.RestoreStep_ACTION_READ)
	if err == nil && r.Resume {
		status, earlier, err = r.checkEarlierRun(ctx, pb.RestoreStep_ACTION_TAKE_OVER)
	}
	if err != nil {
		return err
	}
	cleared, links := earlier.cleared, status.Links
	switch {
	case earlier.stage == stageReleasing:
		r.unconfirmedRanges = earlier.recoveredGaps
		return nil
	case earlier.stage == stageReturned:
		r.Notify(fmt.Sprintf("The restore had finished, and a shard's recovery has undone it in %v. Only those keys are restored again.", earlier.fenced))
		// With the earlier epoch in its fences, a run that resumes this one finds the same recovered gaps.
		r.Ranges, r.unconfirmedRanges, r.fence.RecoveryEpoch = earlier.fenced, earlier.recoveredGaps, earlier.epoch
	case earlier.stage == stageMayHaveFinished: // --force does not apply, because the first run may have needed it for another reason.
		_, err = r.runStep(ctx, pb.RestoreStep_ACTION_RELEASE)
		return cmp.Or(err, fmt.Errorf("%w: the restore may have finished before a shard's recovery. The recovered keys %v serve again, and are not restored; "+
			"no record was changed. Without --resume, restore those alone if it had finished, and otherwise all prefixes", ErrResumeMismatch, earlier.fenced))
	case earlier.stage == stageLost && !r.Force:
		return fmt.Errorf("a shard's recovery may have lost part of this restore, so it must start over, "+
			"which discards what clients have written to the unfenced keys %v: %w", earlier.gaps, ErrNeedsForce)
	case cleared == nil || earlier.stage == stageLost:
		links, err = r.fenceRanges(ctx, status)
	}
	if err == nil {
		_, err = r.runStep(ctx, pb.RestoreStep_ACTION_CLEAR)
	}
	if err == nil {
		if err = r.loadRecords(ctx, links, progress); err == nil {
			_, err = r.runStep(ctx, pb.RestoreStep_ACTION_MARK_LOADED)
		}
		return err
	}
	isRefused := errors.Is(err, ErrNeedsForce) || errors.Is(err, ErrInUse) || isRejected(err, client.ReasonDiskFull, client.ReasonInvalid) ||
		getLockedPartition(err) != ""
	if isRefused {
		return cmp.Or(r.releaseUnchangedRanges(ctx), err)
	}
	return err
}

// releaseUnchangedRanges releases this run's fences unless one is cleared, perhaps by a concurrent run from which it took that fence.
func (r *Replacement) releaseUnchangedRanges(ctx context.Context) error {
	status, err := r.runStep(ctx, pb.RestoreStep_ACTION_READ)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(status.Fences, func(fence *pb.RestoreFence) bool { return fence.IsCleared && fence.RunId == r.fence.RunId }) {
		return nil
	}
	_, err = r.runStep(ctx, pb.RestoreStep_ACTION_RELEASE)
	return err
}

// fenceRanges checks the transactions twice: first so that the usual refusal fails no request, and then under the fences.
// It returns the links of the second check.
func (r *Replacement) fenceRanges(ctx context.Context, status *pb.RestoreStatus) (_ []*pb.TxnLink, err error) {
	if r.Force { // The check under the fences then reads only the log that follows.
		r.findLinkedPartitions(ctx, status.Links)
		err = ctx.Err()
	} else {
		err = r.checkTransactions(ctx, status.Links)
	}
	if err == nil {
		status, err = r.runStep(ctx, pb.RestoreStep_ACTION_FENCE)
	}
	if err == nil {
		err = r.checkTransactions(ctx, status.Links)
	}
	return status.Links, err
}

// recordReplacement takes the links as they are under the fences. It does nothing before cluster version 4.
func (r *Replacement) recordReplacement(ctx context.Context, links []*pb.TxnLink) error {
	step := &pb.RestoreStep{Action: pb.RestoreStep_ACTION_RECORD_REPLACEMENT, Fence: r.fence}
	for _, replaced := range r.Ranges {
		step.ReplacedRanges = append(step.ReplacedRanges, &pb.TxnLink{Start: replaced.Start, End: replaced.End})
	}
	if step.SizeVT() > pb.MaxReplacedRangeBytes {
		step.ReplacedRanges = []*pb.TxnLink{{Start: r.Ranges[0].Start, End: r.Ranges[len(r.Ranges)-1].End}}
	}
	pieces := r.source.Manifest.Pieces
	if r.isForeign {
		pieces = []Piece{{}}
	} else if r.laterTxns != nil { // An archive's state has no version for each shard.
		pieces, step.SourceTimeMicros = []Piece{{}}, r.source.Manifest.StartedAt.UnixMicro()
	}
	// A commit's version can precede a participant's state that lacks it, but not the home's.
	linked := r.listLaterLinks(links, pieces)
	for _, piece := range pieces {
		if homes := piece.GetRange(); len(linked.Intersect(homes)) > 0 {
			step.HomeVersions = append(step.HomeVersions, &pb.TxnLink{Start: homes.Start, End: homes.End, Version: uint64(piece.LastVersion)})
		}
	}
	step.HomeVersions = pb.LimitHomeVersions(step.HomeVersions)
	for _, piece := range pieces {
		step.SourceVersion = uint64(piece.LastVersion)
		if _, err := runRestoreStep(ctx, r.store, step, r.Ranges.Intersect(piece.GetRange())); isRejected(err, client.ReasonInvalid) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *Replacement) runStep(ctx context.Context, action pb.RestoreStep_Action) (*pb.RestoreStatus, error) {
	return runRestoreStep(ctx, r.store, &pb.RestoreStep{Action: action, Fence: r.fence}, r.Ranges)
}

func (r *Replacement) loadRecords(ctx context.Context, links []*pb.TxnLink, progress *Progress) error {
	if err := r.recordReplacement(ctx, links); err != nil {
		return err
	}
	progress.TotalBytes.Store(r.spool.byteCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReplaceCount)
	var expiredCount atomic.Int64
	loadBatch := func(records []*pb.Record, byteCount int) {
		group.Go(func() error {
			for rest, end := records, keys.Successor(records[len(records)-1].Key); len(rest) > 0; {
				response, err := sendRestoreStep(ctx, r.store, &pb.RestoreStep{Action: pb.RestoreStep_ACTION_LOAD, Fence: r.fence, Records: rest},
					keys.Range{Start: rest[0].Key, End: end})
				if err != nil {
					return err
				}
				rest = rest[response.LoadedCount:]
			}
			skippedCount := countExpired(records, r.store.GetClusterTime())
			expiredCount.Add(int64(skippedCount))
			progress.add(len(records)-skippedCount, byteCount)
			return nil
		})
	}
	err := r.spool.visitBatches(func(batch []*pb.Record, byteCount int) error {
		// r.Ranges may have become narrower since ReadBackup.
		for _, span := range r.Ranges.Intersect(keys.Range{Start: batch[0].Key, End: keys.Successor(batch[len(batch)-1].Key)}) {
			if records := selectRecords(batch, span); len(records) > 0 {
				loadBatch(records, byteCount*len(records)/len(batch))
			}
		}
		return ctx.Err()
	})
	if err = cmp.Or(group.Wait(), err); err == nil && expiredCount.Load() > 0 {
		r.Notify(fmt.Sprintf("Warning: %d records of %s have expired since, and are not restored. "+
			"No watch reports their expiries again, so recount each counter that they had lowered.", expiredCount.Load(), r.fence.Source))
	}
	return err
}

func countExpired(records []*pb.Record, now time.Time) (count int) {
	for _, record := range records {
		if record.ExpiresAtMicros != 0 && record.ExpiresAtMicros <= now.UnixMicro() {
			count++
		}
	}
	return count
}
