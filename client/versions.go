package client

import (
	"context"
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
)

// RaiseVersions makes every shard assign only versions above version from now on. It changes
// no record. Before a copy of another cluster is loaded, a random version keeps a
// condition on one of that cluster's versions from matching a new record.
func (c *Client) RaiseVersions(ctx context.Context, version uint64) error {
	const firstKey = "\x00"
	isRaised := map[string]bool{"": true, firstKey: true}
	for starts := []string{firstKey}; len(starts) > 0; {
		// The load of an expired record raises its shard's counter, whether or not the key exists.
		records := make([]Record, len(starts))
		for index, start := range starts {
			records[index] = Record{Key: start, Version: version, ExpiresAt: time.UnixMicro(1)}
		}
		if _, err := c.LoadIf(ctx, records, nil); err != nil {
			return fmt.Errorf("raise the versions of all shards: %w", err)
		}
		// The responses have corrected the routes, so no shard is missed, even if one splits meanwhile.
		starts = nil
		for _, route := range c.selector.Routes.List(keys.Range{}) {
			for _, boundary := range []string{string(route.Shard.Start), string(route.Shard.End)} {
				if !isRaised[boundary] {
					starts, isRaised[boundary] = append(starts, boundary), true
				}
			}
		}
	}
	return nil
}
