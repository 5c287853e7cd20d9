package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// Resume finishes a Restore that was interrupted. It compares store with the backup,
// and writes nothing if store holds any other record, or if that Restore has finished:
// a missing record has then been deleted.
func (b *Verified) Resume(ctx context.Context, store Store, progress *Progress) error {
	// A restore has raised every shard's versions before it writes its first record.
	if err := b.Restore(ctx, store, progress); !errors.Is(err, ErrNotEmpty) {
		return err
	}
	markerKey, isUnfinished := b.getMarkerKey(), false
	if err := visitRecords(ctx, store, []string{markerKey}, func(marker client.Record) error {
		isUnfinished = marker.Version != 0
		return nil
	}); err != nil {
		return err
	}
	expiry := expiryChecker{store: store}
	if err := b.visitBlocks(ctx, new(Progress), func(ctx context.Context, next block) error {
		missing, err := next.listMissingRecords(ctx, store, markerKey)
		if err != nil || isUnfinished {
			return err
		}
		unexpired, err := expiry.removeExpired(ctx, convertRecords(missing, 0))
		if len(unexpired) > 0 {
			return fmt.Errorf("%w: it lacks key %.100q, but holds no unfinished restore of this backup", ErrNotEmpty, unexpired[0].Key)
		}
		return err
	}); err != nil || !isUnfinished {
		return err
	}
	epochStart := b.drawEpochStart()
	return b.restoreBlocks(ctx, store, progress, func(ctx context.Context, next block) (err error) {
		if next.records, err = next.listMissingRecords(ctx, store, markerKey); err != nil {
			return err
		}
		return next.restore(ctx, store, epochStart)
	})
}

// listMissingRecords returns ErrNotEmpty if store holds a record in the block's span that the block lacks.
func (b block) listMissingRecords(ctx context.Context, store Store, markerKey string) (missing []*pb.Record, _ error) {
	if b.results != nil {
		return nil, nil
	}
	remaining := b.records
	for start := string(b.span.Start); ; {
		page, err := scanPage(ctx, store, start, string(b.span.End), pb.MaxScanLimit)
		if err != nil {
			return nil, err
		}
		for _, stored := range page.Records {
			if stored.Key == markerKey {
				continue
			}
			index, isFound := slices.BinarySearchFunc(remaining, []byte(stored.Key), func(record *pb.Record, key []byte) int {
				return bytes.Compare(record.Key, key)
			})
			if !isFound || !bytes.Equal(stored.Value, remaining[index].Value) || !stored.ExpiresAt.Equal(getExpiry(remaining[index])) {
				return nil, fmt.Errorf("%w: its record with key %.100q is not from this backup", ErrNotEmpty, stored.Key)
			}
			missing, remaining = append(missing, remaining[:index]...), remaining[index+1:]
		}
		if start = page.NextStart; start == "" {
			return append(missing, remaining...), nil
		}
	}
}
