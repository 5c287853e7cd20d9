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

func (c *fakeCluster) CheckConditionalLoads(context.Context) error { return nil }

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

func (c *fakeCluster) LoadEach(_ context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	return c.loadParts(records, expectedVersions, c.applyLoad)
}

func (c *fakeCluster) LoadInSession(
	_ context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
) ([]client.LoadResult, error) {
	return c.loadParts(records, expectedVersions, c.newSessionApplier(session, versionTag))
}

func (c *fakeCluster) FenceLoads(_ context.Context, session *client.LoadSession) ([]*pb.LoadReceipt, error) {
	c.fenceCount++
	return slices.Collect(maps.Values(c.receipts[session.ID])), nil
}

func (c *fakeCluster) DeleteLoadReceipts(_ context.Context, session *client.LoadSession) error {
	delete(c.receipts, session.ID)
	return nil
}

func (c *fakeCluster) MarkResultsMissing(_ context.Context, duration time.Duration) error {
	c.missingResultsDuration = duration
	return nil
}

type loadApplier func(records []client.Record, expectedVersions []uint64) []client.LoadResult

// newSessionApplier returns the applyLoad of a request that session sends now.
func (c *fakeCluster) newSessionApplier(session *client.LoadSession, versionTag uint16) loadApplier {
	fenceCount := c.fenceCount
	return func(records []client.Record, expectedVersions []uint64) []client.LoadResult {
		if fenceCount < c.fenceCount {
			return nil
		}
		start, _ := c.findShard(records[0].Key)
		if c.receipts[session.ID] == nil {
			c.receipts[session.ID] = map[string]*pb.LoadReceipt{}
		}
		c.receipts[session.ID][start] = &pb.LoadReceipt{
			Version: records[0].Version, FirstKey: []byte(records[0].Key), LastKey: []byte(records[len(records)-1].Key),
		}
		c.lastVersions[start] = pb.GetNextTaggedVersion(max(c.lastVersions[start], records[0].Version), versionTag)
		return c.writeRecords(records, expectedVersions, c.lastVersions[start])
	}
}

func (c *fakeCluster) loadParts(records []client.Record, expectedVersions []uint64, applyLoad loadApplier) ([]client.LoadResult, error) {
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
			for position, result := range applyLoad(selectElements(records, indexes), selectElements(expectedVersions, indexes)) {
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
	if c.assignsEveryVersion {
		c.lastVersions[start]++
	} else {
		c.lastVersions[start] = pb.GetNextVersion(c.lastVersions[start])
	}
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
