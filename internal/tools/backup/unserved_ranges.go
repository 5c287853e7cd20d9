package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// parallelReadProbeCount shards are probed at once, since each that does not serve takes minOutageDuration.
	parallelReadProbeCount = 1024
	// probeKeySuffix makes a key that no transaction locks.
	probeKeySuffix = "\x00probe"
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

// getProbeKey returns a key of span, which is not empty.
func getProbeKey(span keys.Range) string {
	if key := string(span.Start) + probeKeySuffix; len(key) <= pb.MaxKeyBytes && span.Contains([]byte(key)) {
		return key
	}
	return cmp.Or(string(span.Start), lowestKey)
}

// probeOutage reports whether the shard of key answers no read for minOutageDuration. A late rejection
// needs a second probe, because a node can refuse an attempt near its deadline without asking the shard.
func probeOutage(ctx context.Context, store Store, key string) (isUnserved bool, err error) {
	for range 2 {
		start := time.Now()
		probeContext, cancel := context.WithTimeout(ctx, minOutageDuration)
		_, err = store.BatchGet(probeContext, key)
		cancel()
		if !isRejected(err, client.ReasonOverloaded) || time.Since(start) < minOutageDuration*9/10 {
			break
		}
	}
	if isRejected(err, client.ReasonOverloaded, client.ReasonRestoring) {
		return false, nil
	} else if errors.Is(err, context.DeadlineExceeded) {
		return true, ctx.Err()
	}
	return false, err
}

// listUnservedRanges returns, in key order, the parts of included whose shards answer no read for minOutageDuration.
func listUnservedRanges(ctx context.Context, store Store, included keys.RangeSet) (unserved []keys.Range, _ error) {
	var ranges []keys.Range
	for _, span := range included {
		parts, err := listShardRanges(ctx, store, span)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, parts...)
	}
	isUnserved := make([]bool, len(ranges))
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(parallelReadProbeCount)
	for index, part := range ranges {
		probes.Go(func() (err error) {
			isUnserved[index], err = probeOutage(ctx, store, getProbeKey(part))
			return err
		})
	}
	err := probes.Wait()
	for index, part := range ranges {
		if isUnserved[index] {
			unserved = append(unserved, part)
		}
	}
	return unserved, err
}
