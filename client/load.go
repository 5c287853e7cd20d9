package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// maxLoadBytes bounds one request of a Load, and so one entry of a shard's log.
const maxLoadBytes = 1 << 20

// Load writes records unconditionally, for bulk import. They may be in any
// order and partition, and the last record of a repeated key wins. Each gets a
// new version above its given Version, and keeps its ExpiresAt.
//
// Load is not atomic: after any error except an invalid record's, some records
// may have been written. If others write the same keys, use LoadIf.
func (c *Client) Load(ctx context.Context, records []Record) error {
	return c.loadByShard(records, func(part []*pb.Record) (*pb.Response, error) {
		return c.execute(ctx, &pb.Request{Load: &pb.LoadRequest{Records: part}})
	})
}

// LoadIf is like Load, but writes a record only if its key has the version in
// expectedVersions, or is absent if the map does not list it. It returns the
// keys that it therefore left unchanged, in ascending order.
func (c *Client) LoadIf(
	ctx context.Context, records []Record, expectedVersions map[string]uint64,
) (conflictingKeys []string, err error) {
	var mutex sync.Mutex
	err = c.loadByShard(records, func(part []*pb.Record) (*pb.Response, error) {
		load := &pb.LoadRequest{ConditionalRecords: part, ExpectedVersions: make([]uint64, len(part))}
		for index, record := range part {
			load.ExpectedVersions[index] = expectedVersions[string(record.Key)]
		}
		response, err := c.execute(ctx, &pb.Request{Load: load})
		mutex.Lock()
		defer mutex.Unlock()
		for _, index := range response.ConflictingIndexes {
			if int(index) >= len(part) {
				return response, fmt.Errorf("node reported a conflict at index %d of %d records", index, len(part))
			}
			conflictingKeys = append(conflictingKeys, string(part[index].Key))
		}
		return response, err
	})
	slices.Sort(conflictingKeys)
	return conflictingKeys, err
}

// loadByShard validates and sorts records, and calls loadPart, in parallel across shards, until all are handled.
func (c *Client) loadByShard(records []Record, loadPart func([]*pb.Record) (*pb.Response, error)) error {
	order := sortByKey(len(records), func(index int) string { return records[index].Key })
	keys := make([][]byte, 0, len(records))
	sorted := make([]*pb.Record, 0, len(records))
	storage := make([]pb.Record, len(records))
	now := time.Now()
	for position, index := range order {
		record := &records[index]
		if position+1 < len(order) && records[order[position+1]].Key == record.Key {
			continue
		}
		converted := &storage[position]
		converted.Key, converted.Value, converted.Version = []byte(record.Key), record.Value, record.Version
		var err error
		converted.ExpiresAtMicros, err = pb.ConvertExpiry(record.ExpiresAt)
		if err = cmp.Or(err, pb.ValidateLoadedVersion(record.Version, now)); err != nil {
			return newInvalidError(fmt.Errorf("key %.100q: %w", record.Key, err))
		}
		if err := pb.ValidateRecord(converted.Key, converted.Value); err != nil {
			return newInvalidError(err)
		}
		keys, sorted = append(keys, converted.Key), append(sorted, converted)
	}
	if len(sorted) == 0 {
		return nil
	}
	return c.executeByShard(keys, func(start, end int) (int, error) {
		response, err := loadPart(limitLoad(sorted[start:end]))
		return int(response.LoadedCount), err
	})
}

// limitLoad returns the longest prefix within maxLoadBytes, or the first record.
func limitLoad(records []*pb.Record) []*pb.Record {
	byteCount := 0
	for index, record := range records {
		if byteCount += record.SizeVT(); byteCount > maxLoadBytes {
			return records[:max(index, 1)]
		}
	}
	return records
}
