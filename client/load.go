package client

import (
	"cmp"
	"context"
	"fmt"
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
// may have been written. Repeating it is safe unless others write the same keys.
func (c *Client) Load(ctx context.Context, records []Record) error {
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
		response, err := c.execute(ctx, &pb.Request{Load: &pb.LoadRequest{Records: limitLoad(sorted[start:end])}})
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
