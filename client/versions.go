package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
)

// RaiseVersions makes every shard assign only versions above version from now on. It changes
// no record. Before a copy of another cluster is loaded, a random version keeps a
// condition on one of that cluster's versions from matching a new record.
func (c *Client) RaiseVersions(ctx context.Context, version uint64) error {
	if err := c.visitShardStarts(func(starts []string) error {
		_, err := c.takeVersions(ctx, starts, version)
		return err
	}); err != nil {
		return fmt.Errorf("raise the versions of all shards: %w", err)
	}
	return nil
}

// GetLastVersion returns at least the highest version that any shard had assigned
// before the call. It writes to every shard's log, but changes no record.
func (c *Client) GetLastVersion(ctx context.Context) (lastVersion uint64, _ error) {
	if err := c.visitShardStarts(func(starts []string) error {
		results, err := c.takeVersions(ctx, starts, 0)
		for _, result := range results {
			lastVersion = max(lastVersion, result.Version)
		}
		return err
	}); err != nil {
		return 0, fmt.Errorf("read the versions of all shards: %w", err)
	}
	return lastVersion, nil
}

// CheckConditionalLoads sends every shard a conditional load that changes no record.
//
// Deprecated: Every release that this client connects to accepts them.
func (c *Client) CheckConditionalLoads(ctx context.Context) error { return c.RaiseVersions(ctx, 0) }

// visitShardStarts passes the first key of every shard to send, which must send a request for each.
func (c *Client) visitShardStarts(send func(starts []string) error) error {
	const firstKey = "\x00"
	isVisited := map[string]bool{"": true, firstKey: true}
	// A shard that appears at a visited key may be the child of a merge, whose other parent no request has reached.
	isReached := map[uint64]bool{}
	for starts := []string{firstKey}; len(starts) > 0; {
		for _, start := range starts {
			isReached[c.routes.Lookup([]byte(start)).GetShard().GetId()] = true
		}
		if err := send(starts); err != nil {
			return err
		}
		// The responses have corrected the routes, so no shard is missed, even if one splits meanwhile.
		starts = nil
		for _, route := range c.routes.List(keys.Range{}) {
			if !isReached[route.Shard.Id] {
				starts, isReached[route.Shard.Id] = append(starts, max(string(route.Shard.Start), firstKey)), true
			}
			for _, boundary := range []string{string(route.Shard.Start), string(route.Shard.End)} {
				if !isVisited[boundary] {
					starts, isVisited[boundary] = append(starts, boundary), true
				}
			}
		}
		slices.Sort(starts)
		starts = slices.Compact(starts)
	}
	return nil
}

// takeVersions makes the shards of starts assign a version above version. It loads each of starts with a condition that fails.
func (c *Client) takeVersions(ctx context.Context, starts []string, version uint64) ([]LoadResult, error) {
	records := make([]Record, len(starts))
	for index, start := range starts {
		records[index] = Record{Key: start, Version: version}
	}
	return c.LoadEach(ctx, records, slices.Repeat([]uint64{math.MaxUint64}, len(records)))
}
