package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// An import tests the shards one by one only if they have not all answered within promptEpochTimeout.
const promptEpochTimeout = 2 * time.Second

// startEpoch raises the versions of every shard, except those that neither accept writes nor own a key of the input.
// A certificate with prefixes reaches only their shards.
func (r *importRun) startEpoch(ctx context.Context) error {
	included := r.options.AllowedKeys
	if included == nil {
		included = keys.RangeSet{{}}
	}
	promptContext, cancel := context.WithTimeout(ctx, promptEpochTimeout)
	defer cancel()
	var skipped []keys.Range
	var err error
	if r.options.AllowedKeys == nil {
		err = raiseVersions(promptContext, r.store, uint64(r.offset))
	} else {
		skipped, err = r.raiseVersionsWithin(promptContext, included)
	}
	switch {
	case promptContext.Err() != nil && err != nil || errors.Is(err, context.DeadlineExceeded) || getLockedPartition(err) != "":
		if skipped, err = r.listUnneededOutages(ctx, included); err != nil {
			return err
		}
		fallthrough
	case isRejected(err, client.ReasonDiskFull) && r.options.AllowedKeys == nil:
		var full []keys.Range
		full, err = r.raiseVersionsWithin(ctx, removeRanges(included, skipped))
		skipped = append(skipped, full...)
	}
	if err != nil || len(skipped) == 0 {
		return err
	}
	r.options.Notify(fmt.Sprintf("keys %v are not served, or their disks are full, so they start no new epoch of versions", skipped))
	if served := removeRanges(included, skipped); len(served) > 0 && !served.Contains([]byte(r.expiry.probeScope+expiryProbePrefix)) {
		r.expiry.probeScope = string(served[len(served)-1].Start)
	}
	return nil
}

func removeRanges(set keys.RangeSet, removed []keys.Range) keys.RangeSet {
	for _, part := range removed {
		set = set.Remove(part)
	}
	return set
}

// listUnneededOutages returns the parts of included that are not served, and have no key of the input.
func (r *importRun) listUnneededOutages(ctx context.Context, included keys.RangeSet) ([]keys.Range, error) {
	unserved, err := listUnservedRanges(ctx, r.store, included)
	return slices.DeleteFunc(unserved, func(part keys.Range) bool {
		isNeeded := r.recovery.isLoaded(part)
		if isNeeded {
			r.options.Notify(fmt.Sprintf("waiting for the shard of keys %v, which the input needs", part))
		}
		return isNeeded
	}), err
}

// raiseVersionsWithin returns the ranges that it has skipped, because their disks are full and they have no key of the input.
// It lists the shards again until none is new, because one may split meanwhile.
func (r *importRun) raiseVersionsWithin(ctx context.Context, included keys.RangeSet) (full []keys.Range, _ error) {
	isProbed := map[string]bool{}
	for probedCount := -1; probedCount != len(isProbed); {
		probedCount = len(isProbed)
		ranges, err := listShardRanges(ctx, r.store, keys.Range{})
		if err != nil {
			return nil, err
		}
		probes, ctx := errgroup.WithContext(ctx)
		probes.SetLimit(parallelReadProbeCount)
		for _, shardRange := range ranges {
			parts := included.Intersect(shardRange)
			if len(parts) == 0 || isProbed[string(parts[0].Start)] {
				continue
			}
			isProbed[string(parts[0].Start)] = true
			probes.Go(func() error {
				err := r.raiseShardVersions(ctx, parts[0])
				if !isRejected(err, client.ReasonDiskFull) {
					return err
				} else if r.recovery.isLoaded(shardRange) {
					return fmt.Errorf("the shard of keys %v: %w", shardRange, err)
				}
				r.mutex.Lock()
				defer r.mutex.Unlock()
				full = append(full, shardRange)
				return nil
			})
		}
		if err := probes.Wait(); err != nil {
			return nil, err
		}
	}
	return full, nil
}

func (r *importRun) raiseShardVersions(ctx context.Context, part keys.Range) error {
	probe := client.Record{Key: getProbeKey(part), Version: uint64(r.offset)}
	return repeatWhileOverloaded(ctx, func() error {
		_, err := r.store.LoadEach(ctx, []client.Record{probe}, []uint64{pb.ProbeVersion})
		return err
	})
}
