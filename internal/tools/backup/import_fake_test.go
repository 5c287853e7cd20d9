package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/finchline/splitkv/client"
)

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

// LoadIf is not atomic, which suffices while each key has one writer.
func (c *fakeCluster) LoadIf(ctx context.Context, records []client.Record, expectedVersions map[string]uint64) ([]string, error) {
	isConflicting := map[string]bool{}
	c.mutex.Lock()
	records = slices.DeleteFunc(slices.Clone(records), func(record client.Record) bool {
		if c.records[record.Key].Version != expectedVersions[record.Key] {
			isConflicting[record.Key] = true
		}
		return isConflicting[record.Key]
	})
	c.mutex.Unlock()
	return slices.Sorted(maps.Keys(isConflicting)), c.Load(ctx, records)
}
