package backup

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// parallelBlockCount blocks of one piece are loaded at once.
const parallelBlockCount = 4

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

// block is either idempotency results, or all the backup's records in span.
type block struct {
	span      keys.Range
	records   []*pb.Record
	results   []*pb.IdempotencyResult
	byteCount int
}

// visitBlocks calls visit for every block, in parallel and in no order. The records' spans tile the key space.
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
			err = readPiece(file, &piece, func(content *pb.LoadRequest, byteCount int) error {
				if len(content.IdempotencyResults) > 0 {
					startVisit(block{results: content.IdempotencyResults})
				}
				records := content.Records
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
