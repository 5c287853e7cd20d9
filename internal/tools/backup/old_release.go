package backup

import (
	"context"
	"crypto/rand"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// proveUnwrittenUnconditionally is proveUnwritten for nodes of cluster version 1, which have no
// conditional load. It reads a counter by loading an expired record at an unused key of the same shard.
func proveUnwrittenUnconditionally(ctx context.Context, store Store, records []client.Record) ([]bool, error) {
	suffix := "\x00\x00" + rand.Text()
	var probes []client.Record
	var indexes []int
	for index, record := range records {
		if key := string(keys.Partition([]byte(record.Key))) + suffix; len(key) <= pb.MaxKeyBytes {
			probes, indexes = append(probes, client.Record{Key: key, ExpiresAt: pastExpiry}), append(indexes, index)
		}
	}
	results, err := loadProbes(ctx, store, probes, nil)
	if err != nil {
		return nil, err
	}
	isUnwritten := make([]bool, len(records))
	for position, index := range indexes {
		record, probeKey := records[index], probes[position].Key
		isUnwritten[index] = results[position].Version <= record.Version
		if isUnwritten[index] && keys.IsPartitionBoundary([]byte(probeKey)) {
			// The probe is in another partition, so a shard may start between the two keys. It would end the page.
			page, err := scanPage(ctx, store, record.Key, probeKey+"\x00", pb.MaxScanLimit)
			if err != nil {
				return nil, err
			}
			isUnwritten[index] = page.NextStart == ""
		}
	}
	return isUnwritten, nil
}
