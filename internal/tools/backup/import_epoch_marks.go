package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A recovery can lose a mark, and with it the names of its descendants, whose keys must not be written again.
// So beside each mark, and at the input's last key, an import creates an epoch mark, whose existence is all its content.
// Its ID depends only on the input and on the recovery epoch in which the import began. A later run finds
// one at the input's first key of each shard that the import has written, unless a recovery has lost that too.
// Splits and merges change those keys, so the input's sample keys have one as well.

func (r *importRun) getEpochMarkName(key []byte, epoch uint64) markName {
	id := sha256.Sum256(fmt.Appendf(nil, "%x epoch %d", r.root.id, epoch))
	return markName{start: key, id: id[:markIDBytes], parentGeneration: r.root.generation}
}

func (r *importRun) createEpochMark(ctx context.Context, key []byte) error {
	mark, err := createMark(ctx, r.store, r.getEpochMarkName(key, r.recovery.startEpoch))
	if err == nil {
		r.addChildMark(mark.markName)
	}
	return err
}

// findEpochMark adds the mark to childMarks if it exists.
func (r *importRun) findEpochMark(ctx context.Context, key []byte, epoch uint64) (isFound bool, _ error) {
	mark, err := readMark(ctx, r.store, r.getEpochMarkName(key, epoch))
	if errors.Is(err, errImportFinished) {
		return false, nil
	} else if err == nil {
		r.addChildMark(mark.markName)
	}
	return err == nil, err
}

// findStartEpoch lowers recovery.startEpoch from the current epoch to that of an unfinished import, if one has begun earlier.
func (r *importRun) findStartEpoch(ctx context.Context) error {
	return r.findEpochMarks(ctx, 0, r.recovery.startEpoch, func(epoch uint64) { r.recovery.startEpoch = min(r.recovery.startEpoch, epoch) })
}

// adoptEpochMarks finds those of a run that was killed in its cleanup. After a later recovery, they would refuse a new import.
func (r *importRun) adoptEpochMarks(ctx context.Context) error {
	if _, err := readMark(ctx, r.store, r.getCleanupMarkName()); errors.Is(err, errImportFinished) {
		return nil // A new import may have begun, which needs its own.
	} else if err != nil {
		return err
	}
	return r.findEpochMarks(ctx, r.recovery.startEpoch, r.recovery.startEpoch+1, func(uint64) {})
}

// findEpochMarks calls findEpochMark for the epochs in [firstEpoch, endEpoch). visit runs under mutex for each mark that exists.
func (r *importRun) findEpochMarks(ctx context.Context, firstEpoch, endEpoch uint64, visit func(epoch uint64)) error {
	if firstEpoch == endEpoch {
		return nil
	}
	routes, err := listAllRoutes(ctx, r.store)
	if err != nil {
		return err
	}
	markKeys, err := listFirstKeys(r.input, routes)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelMarkCount)
	for _, key := range slices.Concat(markKeys, r.input.ListSampleKeys(), [][]byte{r.input.GetLastKey()}) {
		for epoch := firstEpoch; epoch < endEpoch; epoch++ {
			group.Go(func() error {
				isFound, err := r.findEpochMark(ctx, key, epoch)
				if isFound {
					r.mutex.Lock()
					defer r.mutex.Unlock()
					visit(epoch)
				}
				return err
			})
		}
	}
	return group.Wait()
}
