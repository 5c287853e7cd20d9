package backup

import (
	"context"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A replacement's only durable state is its fences. A run fences all ranges before it clears any, and marks all as
// loaded before it releases any. So a missing fence beside a cleared one was released, and clients may have written
// its keys. `shard recover` can return a shard to any earlier step, and so lose a fence, or bring one back.

// replaceStage is how far the earlier runs have got.
type replaceStage int

const (
	// stageUnfinished means that no key has been released.
	stageUnfinished replaceStage = iota
	// stageReleasing means that every fence is marked as loaded, and the others were released.
	stageReleasing
	// stageReturned means that a run has finished, and that a recovery has returned the fenced keys to the middle of it.
	stageReturned
	// stageMayHaveFinished means that only recovered shards have fences, of which none is cleared. The other keys may never have been fenced.
	stageMayHaveFinished
	// stageLost means that a recovery may have lost all missing fences, with their records. No key is known to be released.
	stageLost
)

// fenceSummary describes the fences of the earlier runs.
type fenceSummary struct {
	stage  replaceStage
	fenced keys.RangeSet
	gaps   []keys.Range
	// recoveredGaps holds the parts of gaps that a recovery may have returned to before the restore.
	recoveredGaps keys.RangeSet
	// epoch is the lowest recovery epoch of the fences, if there is a gap.
	epoch uint64
	// cleared is one of the cleared fences, or nil.
	cleared *pb.RestoreFence
}

func (r *Replacement) summarizeFences(ctx context.Context, fences []*pb.RestoreFence) (summary fenceSummary, _ error) {
	var unloaded []keys.Range
	epoch := uint64(math.MaxUint64)
	for _, fence := range fences {
		summary.fenced, epoch = append(summary.fenced, fence.Range()), min(epoch, fence.RecoveryEpoch)
		if fence.IsCleared {
			summary.cleared = fence
		}
		if !fence.IsLoaded {
			unloaded = append(unloaded, fence.Range())
		}
	}
	for _, replaced := range r.Ranges {
		summary.gaps = append(summary.gaps, summary.fenced.ListGaps(replaced)...)
	}
	if len(summary.gaps) == 0 || len(fences) == 0 {
		return summary, nil
	}
	recovered, err := r.recovery.listRecoveredRanges(ctx, epoch)
	for _, gap := range summary.gaps {
		summary.recoveredGaps = append(summary.recoveredGaps, recovered.Intersect(gap)...)
	}
	areAllRecovered := func(spans []keys.Range) bool {
		return !slices.ContainsFunc(spans, func(span keys.Range) bool { return !recovered.Covers(span) })
	}
	switch summary.epoch = epoch; {
	case summary.cleared == nil && areAllRecovered(unloaded):
		summary.stage = stageMayHaveFinished
	case summary.cleared == nil:
		summary.stage = stageUnfinished
	case areAllRecovered(summary.gaps):
		summary.stage = stageLost
	case len(unloaded) == 0:
		summary.stage = stageReleasing
	default:
		summary.stage = stageReturned
	}
	return summary, err
}
