package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/keys"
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
	if err := backup.visitBlocks(ctx, progress, func(context.Context, block) error { return nil }); err != nil {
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
	return b.visitBlocks(ctx, progress, func(ctx context.Context, next block) error {
		return restoreRecords(ctx, store, next.records)
	})
}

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
	return b.visitBlocks(ctx, progress, func(ctx context.Context, next block) error {
		missing, err := next.listMissingRecords(ctx, store)
		if err != nil {
			return err
		}
		return restoreRecords(ctx, store, missing)
	})
}

// block is all the backup's records in span.
type block struct {
	span      keys.Range
	records   []*pb.Record
	byteCount int
}

// listMissingRecords returns ErrNotEmpty if store holds a record in the block's span that the block lacks.
func (b block) listMissingRecords(ctx context.Context, store Store) (missing []*pb.Record, _ error) {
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

// visitBlocks calls visit for every block, in parallel and in no order. The blocks' spans tile the key space.
func (b *Verified) visitBlocks(ctx context.Context, progress *Progress, visit func(context.Context, block) error) error {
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
			startVisit := func(next block) {
				blocks.Go(func() error {
					if err := visit(ctx, next); err != nil {
						return err
					}
					progress.add(len(next.records), next.byteCount)
					return nil
				})
			}
			// A block's span ends at the first key of the next.
			last := block{span: piece.getRange()}
			err = readPiece(file, &piece, func(records []*pb.Record, byteCount int) error {
				if len(last.records) > 0 && len(records) > 0 {
					last.span.End = records[0].Key
					startVisit(last)
					last = block{span: keys.Range{Start: records[0].Key, End: piece.End}}
				}
				last.records, last.byteCount = append(last.records, records...), last.byteCount+byteCount
				return ctx.Err()
			})
			if err == nil {
				startVisit(last)
			}
			return cmp.Or(blocks.Wait(), err)
		})
	}
	return pieces.Wait()
}
