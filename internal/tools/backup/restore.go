package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
)

// ErrNotEmpty means that a restore found records in its target.
var ErrNotEmpty = errors.New("the cluster is not empty")

// CheckEmpty returns ErrNotEmpty if store holds a record.
func CheckEmpty(ctx context.Context, store Store) error {
	return visitEmptyShards(ctx, store, func(string) error { return nil })
}

// Restore writes the backup into store, which must be empty and otherwise
// idle, and may be sharded in any way. Records keep their expiry times. Every
// version that store assigns from then on is above all that the backup's
// cluster had assigned, so a condition on an old version cannot match by chance.
func (b *Verified) Restore(ctx context.Context, store Store, progress *Progress) error {
	if err := CheckEmpty(ctx, store); err != nil {
		return err
	}
	if err := b.raiseVersions(ctx, store); err != nil {
		return err
	}
	return b.visitBlocks(ctx, progress, func(ctx context.Context, next block) error {
		return restoreRecords(ctx, store, next.records)
	})
}

func getExpiry(record *pb.Record) time.Time {
	if record.ExpiresAtMicros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(record.ExpiresAtMicros)
}

func restoreRecords(ctx context.Context, store Store, records []*pb.Record) error {
	if len(records) == 0 {
		return nil
	}
	converted := make([]client.Record, len(records))
	for index, record := range records {
		converted[index] = client.Record{
			Key: string(record.Key), Value: record.Value, Version: record.Version, ExpiresAt: getExpiry(record),
		}
	}
	return loadRecords(ctx, store, converted)
}

// raiseVersions lifts the version counter of every shard, including those that
// will get no record: their keys may have existed and been deleted. Loading an
// expired record does that and leaves nothing visible.
func (b *Verified) raiseVersions(ctx context.Context, store Store) error {
	var lastVersion ids.Version
	for _, piece := range b.Manifest.Pieces {
		lastVersion = max(lastVersion, piece.LastVersion)
	}
	return visitEmptyShards(ctx, store, func(start string) error {
		const firstKey = "\x00"
		return loadRecords(ctx, store, []client.Record{
			{Key: cmp.Or(start, firstKey), Version: uint64(lastVersion), ExpiresAt: time.UnixMicro(1)},
		})
	})
}

// visitEmptyShards calls visit with the start of each shard. It reads a shard's
// end after the visit, so no key is missed when shards split meanwhile.
func visitEmptyShards(ctx context.Context, store Store, visit func(start string) error) error {
	for start := ""; ; {
		if err := visit(start); err != nil {
			return err
		}
		page, err := scanPage(ctx, store, start, "", 1)
		if err != nil {
			return err
		}
		if len(page.Records) > 0 {
			return fmt.Errorf("%w: it holds key %.100q", ErrNotEmpty, page.Records[0].Key)
		}
		if start = page.NextStart; start == "" {
			return nil
		}
	}
}
