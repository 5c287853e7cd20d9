package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// A fakeCluster's loads settle at once.
func init() { waitUntil = func(ctx context.Context, _ time.Time) error { return ctx.Err() } }

func (c *fakeCluster) ClusterID() string { return "cluster" + c.id }

func (c *fakeCluster) GetClusterTime() time.Time { return c.logTime.Add(c.clockOffset) }

func (c *fakeCluster) BatchGet(_ context.Context, keys ...string) (records []client.Record, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		record := c.records[key]
		record.Key = key
		records = append(records, record)
	}
	return records, nil
}

func (c *fakeCluster) GetLastVersion(context.Context) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fenceCount++
	return slices.Max(slices.Collect(maps.Values(c.lastVersions))), nil
}

func (c *fakeCluster) Load(ctx context.Context, records []client.Record) error {
	_, err := c.LoadEach(ctx, records, nil)
	return err
}

func (c *fakeCluster) MarkResultsMissing(_ context.Context, duration time.Duration) error {
	c.missingResultsDuration = duration
	return nil
}

func (c *fakeCluster) LoadEach(_ context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	results := slices.Repeat([]client.LoadResult{{Outcome: pb.Outcome_OUTCOME_REJECTED}}, len(records))
	if err := c.beforeLoad(); err != nil {
		return results, err
	}
	indexesByShard := map[string][]int{}
	for index, record := range records {
		start, _ := c.findShard(record.Key)
		indexesByShard[start] = append(indexesByShard[start], index)
	}
	var errs []error
	for _, start := range slices.Sorted(maps.Keys(indexesByShard)) {
		indexes, isApplied, err := indexesByShard[start], true, error(nil)
		if c.injectFault != nil {
			isApplied, err = c.injectFault(selectElements(records, indexes))
		}
		if isApplied {
			for position, result := range c.applyLoad(selectElements(records, indexes), selectElements(expectedVersions, indexes)) {
				results[indexes[position]] = result
			}
		}
		if _, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
			for _, index := range indexes {
				results[index] = client.LoadResult{Outcome: pb.Outcome_OUTCOME_UNKNOWN}
			}
		}
		errs = append(errs, err)
	}
	return results, errors.Join(errs...)
}

// applyLoad evaluates one shard's request. The caller holds mutex, or no command runs.
func (c *fakeCluster) applyLoad(records []client.Record, expectedVersions []uint64) []client.LoadResult {
	start, _ := c.findShard(records[0].Key)
	for _, record := range records {
		c.lastVersions[start] = max(c.lastVersions[start], record.Version)
	}
	c.lastVersions[start]++
	return c.writeRecords(records, expectedVersions, c.lastVersions[start])
}

func (c *fakeCluster) writeRecords(records []client.Record, expectedVersions []uint64, version uint64) (results []client.LoadResult) {
	for index, record := range records {
		result := client.LoadResult{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: version}
		switch record.Version = result.Version; {
		case expectedVersions != nil && expectedVersions[index] != c.records[record.Key].Version:
			result.Outcome = pb.Outcome_OUTCOME_CONFLICT
		case !record.ExpiresAt.IsZero() && !record.ExpiresAt.After(c.logTime):
			delete(c.records, record.Key)
		default:
			c.records[record.Key] = record
		}
		results = append(results, result)
	}
	return results
}

// putValue and deleteKey are another client's writes, with the locking of applyLoad.
func (c *fakeCluster) putValue(key, value string) {
	c.applyLoad([]client.Record{{Key: key, Value: []byte(value)}}, nil)
}

func (c *fakeCluster) deleteKey(key string) {
	c.applyLoad([]client.Record{{Key: key, ExpiresAt: pastExpiry}}, nil)
}

// selectElements returns nil if values is nil.
func selectElements[T any](values []T, indexes []int) (selected []T) {
	for _, index := range indexes[:min(len(indexes), len(values))] {
		selected = append(selected, values[index])
	}
	return selected
}
