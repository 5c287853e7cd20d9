package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/ids"
)

// parallelBlockCount blocks of one piece are loaded at once.
const parallelBlockCount = 4

// ErrNotEmpty means that a restore found records in its target.
var ErrNotEmpty = errors.New("the cluster is not empty")

// Verified is a backup whose every byte has been checked.
type Verified struct {
	Manifest  *Manifest
	directory string
}

// Verify reads the whole backup in directory. It needs no cluster.
func Verify(ctx context.Context, directory string, progress *Progress) (*Verified, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	backup := &Verified{Manifest: manifest, directory: directory}
	if err := backup.visitBlocks(ctx, progress, func(context.Context, []*pb.Record) error { return nil }); err != nil {
		return nil, err
	}
	return backup, nil
}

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
	return b.visitBlocks(ctx, progress, func(ctx context.Context, block []*pb.Record) error {
		records := make([]client.Record, len(block))
		for index, record := range block {
			records[index] = client.Record{Key: string(record.Key), Value: record.Value, Version: record.Version}
			if record.ExpiresAtMicros != 0 {
				records[index].ExpiresAt = time.UnixMicro(record.ExpiresAtMicros)
			}
		}
		return loadRecords(ctx, store, records)
	})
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

// visitBlocks calls visit for every block, in parallel and in no order.
func (b *Verified) visitBlocks(ctx context.Context, progress *Progress, visit func(context.Context, []*pb.Record) error) error {
	root, err := os.OpenRoot(b.directory) // A manifest cannot name a file outside it.
	if err != nil {
		return err
	}
	defer root.Close()
	for _, piece := range b.Manifest.Pieces {
		progress.TotalBytes.Add(int64(piece.ByteCount))
	}
	pieces, ctx := errgroup.WithContext(ctx)
	pieces.SetLimit(parallelPieceCount)
	for _, piece := range b.Manifest.Pieces {
		pieces.Go(func() error {
			file, err := root.Open(piece.File)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrCorrupt, err)
			}
			defer file.Close()
			blocks, ctx := errgroup.WithContext(ctx)
			blocks.SetLimit(parallelBlockCount)
			err = readPiece(file, &piece, func(records []*pb.Record, byteCount int) error {
				blocks.Go(func() error {
					if err := visit(ctx, records); err != nil {
						return err
					}
					progress.add(len(records), byteCount)
					return nil
				})
				return ctx.Err()
			})
			return cmp.Or(blocks.Wait(), err)
		})
	}
	return pieces.Wait()
}
