package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Resume finishes a Restore that was interrupted. It keeps no state: it compares
// store with the backup, and writes nothing if store holds any other record.
func (b *Verified) Resume(ctx context.Context, store Store, progress *Progress) error {
	// A restore has raised every shard's versions before it writes its first record.
	if err := b.Restore(ctx, store, progress); !errors.Is(err, ErrNotEmpty) {
		return err
	}
	if err := b.visitBlocks(ctx, new(Progress), func(ctx context.Context, next block) error {
		_, err := next.listMissingRecords(ctx, store)
		return err
	}); err != nil {
		return err
	}
	epochStart := b.drawEpochStart()
	return b.visitBlocks(ctx, progress, func(ctx context.Context, next block) (err error) {
		if next.records, err = next.listMissingRecords(ctx, store); err != nil {
			return err
		}
		return next.restore(ctx, store, epochStart)
	})
}

// listMissingRecords returns ErrNotEmpty if store holds a record in the block's span that the block lacks.
func (b block) listMissingRecords(ctx context.Context, store Store) (missing []*pb.Record, _ error) {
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
