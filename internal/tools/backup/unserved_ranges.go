package backup

import (
	"bytes"
	"cmp"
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

const (
	// parallelReadProbeCount shards are probed at once, since each that does not serve takes minOutageDuration.
	parallelReadProbeCount = 1024
	// An import probes the shards only if they have not all answered within promptEpochTimeout.
	promptEpochTimeout = 2 * time.Second
)

// listShardRanges returns the part of span in each shard, in key order.
func listShardRanges(ctx context.Context, store Store, span keys.Range) (ranges []keys.Range, _ error) {
	for {
		routes, err := listRoutePage(ctx, store, span)
		if err != nil || len(routes) == 0 {
			return ranges, err
		}
		for _, route := range routes {
			ranges = append(ranges, route.Shard.Range().Intersect(span))
		}
		end := routes[len(routes)-1].Shard.End
		if len(end) == 0 || !span.Contains(end) {
			return ranges, nil
		}
		span.Start = end
	}
}

func getFirstKey(span keys.Range) string { return cmp.Or(string(span.Start), "\x00") }

// ListUnservedRanges returns, in key order, the parts of span whose shards answer no read for minOutageDuration.
func ListUnservedRanges(ctx context.Context, store Store, span keys.Range) (unserved []keys.Range, _ error) {
	ranges, err := listShardRanges(ctx, store, span)
	if err != nil {
		return nil, err
	}
	isUnserved := make([]bool, len(ranges))
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelReadProbeCount)
	for index, part := range ranges {
		probes.Go(func() error {
			probeContext, cancel := context.WithTimeout(ctx, minOutageDuration)
			defer cancel()
			_, err := store.BatchGet(probeContext, getFirstKey(part))
			if isRejected(err, client.ReasonOverloaded) {
				return nil
			}
			if isUnserved[index] = errors.Is(err, context.DeadlineExceeded); isUnserved[index] {
				return ctx.Err()
			}
			return err
		})
	}
	err = probes.Wait()
	for index, part := range ranges {
		if isUnserved[index] {
			unserved = append(unserved, part)
		}
	}
	return unserved, err
}

// SkipRanges returns a store whose snapshot pages omit skipped, which are in key order.
func SkipRanges(store LineStore, skipped []keys.Range) LineStore {
	return skippingStore{store, skipped}
}

type skippingStore struct {
	LineStore
	skipped []keys.Range
}

func (s skippingStore) ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (page client.Page, err error) {
	span := keys.Range{Start: []byte(start), End: []byte(end)}
	index := slices.IndexFunc(s.skipped, span.Overlaps)
	if index < 0 {
		return s.LineStore.ScanSnapshotPage(ctx, start, end, cursor, limit)
	}
	next := s.skipped[index]
	if bytes.Compare(span.Start, next.Start) < 0 {
		page, err = s.LineStore.ScanSnapshotPage(ctx, start, string(next.Start), cursor, limit)
	}
	if page.NextStart == "" && span.Contains(next.End) {
		page.NextStart = string(next.End)
	}
	return page, err
}

// startEpoch raises the versions of every shard, except those that neither serve nor own a key of the input.
// A certificate with prefixes reaches only their shards.
func (r *importRun) startEpoch(ctx context.Context) error {
	if allowed := r.options.AllowedKeys; allowed != nil {
		return raiseVersionsWithin(ctx, r.store, allowed, uint64(r.offset))
	}
	promptContext, cancel := context.WithTimeout(ctx, promptEpochTimeout)
	defer cancel()
	if err := raiseVersions(promptContext, r.store, uint64(r.offset)); err == nil || promptContext.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	unserved, err := ListUnservedRanges(ctx, r.store, keys.Range{})
	if err != nil {
		return err
	}
	for _, part := range unserved {
		if cursor, err := r.input.NewCursor(part); err != nil {
			return err
		} else if cursor.HasNext() {
			r.options.Notify(fmt.Sprintf("waiting for the shard of keys %v, which the input needs", part))
			return raiseVersions(ctx, r.store, uint64(r.offset))
		}
	}
	if len(unserved) == 0 {
		return raiseVersions(ctx, r.store, uint64(r.offset))
	}
	r.options.Notify(fmt.Sprintf("keys %v are not served, so they start no new epoch of versions", unserved))
	return raiseVersionsWithin(ctx, r.store, keys.RangeSet(unserved).ListGaps(keys.Range{}), uint64(r.offset))
}

// raiseVersionsWithin lists the shards again until none is new, because one may split meanwhile.
func raiseVersionsWithin(ctx context.Context, store Store, included keys.RangeSet, version uint64) error {
	isRaised := map[string]bool{}
	for {
		ranges, err := listShardRanges(ctx, store, keys.Range{})
		var probes []client.Record
		for _, shardRange := range ranges {
			if parts := included.Intersect(shardRange); len(parts) > 0 && !isRaised[getFirstKey(parts[0])] {
				key := getFirstKey(parts[0])
				probes, isRaised[key] = append(probes, client.Record{Key: key, Version: version}), true
			}
		}
		if err != nil || len(probes) == 0 {
			return err
		}
		if err := repeatWhileOverloaded(ctx, func() error {
			_, err := store.LoadEach(ctx, probes, slices.Repeat([]uint64{pb.ProbeVersion}, len(probes)))
			return err
		}); err != nil {
			return err
		}
	}
}
