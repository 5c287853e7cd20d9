package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const expiryProbePrefix = pb.ExpiryProbePrefix

// pastExpiry has passed in every shard, so the load of a record with it deletes the key.
var pastExpiry = time.UnixMicro(1)

// expiryChecker finds the records that have expired in log time, which a majority of
// clocks bounds. The client's estimate of the time only selects the expiries to test.
// It is safe for concurrent use.
type expiryChecker struct {
	store Store
	// probeScope precedes the keys of probes, for a certificate with prefixes.
	probeScope string

	mutex sync.Mutex
	// passedMicros is the latest time that a shard's log is known to have reached.
	passedMicros int64
}

// removeExpired returns the unexpired records, in order, in a new slice.
func (c *expiryChecker) removeExpired(ctx context.Context, records []client.Record) ([]client.Record, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.store.GetClusterTime().UnixMicro()
	var candidates []int64
	for _, record := range records {
		if expiry := record.ExpiresAt.UnixMicro(); c.passedMicros < expiry && expiry <= now {
			candidates = append(candidates, expiry)
		}
	}
	slices.Sort(candidates)
	candidates = slices.Compact(candidates)
	// This binary search starts at the end, where a correct estimate needs only one probe.
	for index := len(candidates) - 1; len(candidates) > 0; index = len(candidates) / 2 {
		switch hasPassed, err := c.probeExpiry(ctx, time.UnixMicro(candidates[index])); {
		case err != nil:
			return nil, err
		case hasPassed:
			c.passedMicros, candidates = candidates[index], candidates[index+1:]
		default:
			candidates = candidates[:index]
		}
	}
	return slices.DeleteFunc(slices.Clone(records), c.isKnownExpired), nil
}

// isKnownExpired reports whether an earlier removeExpired has proved record expired. It must not run concurrently with one.
func (c *expiryChecker) isKnownExpired(record client.Record) bool {
	return !record.ExpiresAt.IsZero() && record.ExpiresAt.UnixMicro() <= c.passedMicros
}

// listDeleted returns those of records, whose keys a read has found absent, that have not expired.
func (c *expiryChecker) listDeleted(ctx context.Context, records []client.Record) ([]client.Record, error) {
	// maxExpiryDelay is how much later than a record's shard the probe's shard may see an expiry.
	const maxExpiryDelay = time.Second
	records, err := c.removeExpired(ctx, records)
	limit := c.store.GetClusterTime().Add(maxExpiryDelay)
	if !slices.ContainsFunc(records, func(record client.Record) bool { return !record.ExpiresAt.IsZero() && record.ExpiresAt.Before(limit) }) {
		return records, err
	}
	if err := waitUntil(ctx, time.Now().Add(maxExpiryDelay)); err != nil {
		return nil, err
	}
	return c.removeExpired(ctx, records)
}

// probeExpiry writes an unused key with the given expiry, and reports whether its shard finds it absent.
func (c *expiryChecker) probeExpiry(ctx context.Context, expiry time.Time) (hasPassed bool, err error) {
	key := c.probeScope + expiryProbePrefix + rand.Text()
	if err := loadRecords(ctx, c.store, []client.Record{{Key: key, ExpiresAt: expiry}}); err != nil {
		return false, err
	}
	err = visitRecords(ctx, c.store, []string{key}, func(probe client.Record) error {
		hasPassed = probe.Version == 0
		return nil
	})
	if hasPassed {
		return true, nil
	}
	return false, cmp.Or(err, loadRecords(ctx, c.store, []client.Record{{Key: key, ExpiresAt: pastExpiry}}))
}
