package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
)

// parallelBlockCount blocks of one piece are loaded at once.
const parallelBlockCount = 4

// modificationTimeResolution covers archives and file systems that round times down.
const modificationTimeResolution = 2 * time.Second

// Verified is a backup whose every byte has been checked.
type Verified struct {
	Manifest *Manifest
	// Notify, if set, receives a message for each key that a restore leaves absent, and for a long wait.
	Notify func(message string)

	store      objectstore.Store
	hasResults atomic.Bool
	// finishedAt is after the manifest was written.
	finishedAt time.Time
	// blockStarts holds the start of every block of records, in ascending order.
	blockStarts []string
}

// openBackup reads only the manifest of the backup at location.
func openBackup(ctx context.Context, location string) (*Verified, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	manifest, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	info, err := store.Stat(ctx, manifestName)
	return &Verified{Manifest: manifest, store: store, finishedAt: info.ModifiedAt.Add(modificationTimeResolution)}, err
}

// Verify reads the whole backup at location. It needs no cluster.
func Verify(ctx context.Context, location string, progress *Progress) (*Verified, error) {
	backup, err := openBackup(ctx, location)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	if err := backup.visitBlocks(ctx, progress, func(_ context.Context, next block) error {
		if next.results != nil {
			backup.hasResults.Store(true)
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		backup.blockStarts = append(backup.blockStarts, string(next.span.Start))
		return nil
	}); err != nil {
		return nil, err
	}
	slices.Sort(backup.blockStarts)
	return backup, nil
}

// block is either idempotency results, or all the backup's records in span. Those fit one request of a load.
type block struct {
	span      keys.Range
	records   []*pb.Record
	results   []*pb.IdempotencyResult
	byteCount int
}

// visitBlocks calls visit for every block, in parallel and in no order. The records' spans tile the key space.
func (b *Verified) visitBlocks(ctx context.Context, progress *Progress, visit func(context.Context, block) error) error {
	b.addTotalBytes(progress)
	pieces, ctx := errgroup.WithContext(ctx)
	pieces.SetLimit(parallelPieceCount)
	for _, piece := range b.Manifest.Pieces {
		pieces.Go(func() error {
			blocks, ctx := errgroup.WithContext(ctx)
			blocks.SetLimit(parallelBlockCount)
			err := b.visitPiece(ctx, piece, func(next block) error {
				blocks.Go(func() error {
					if err := visit(ctx, next); err != nil {
						return err
					}
					progress.add(len(next.records), next.byteCount)
					return nil
				})
				return nil
			})
			return cmp.Or(blocks.Wait(), err)
		})
	}
	return pieces.Wait()
}

func (b *Verified) addTotalBytes(progress *Progress) {
	for _, piece := range b.Manifest.Pieces {
		progress.TotalBytes.Add(int64(piece.ByteCount))
	}
}

func (b *Verified) readPiece(ctx context.Context, descriptor *Piece, visit func(content *pb.LoadRequest, byteCount int) error) error {
	return piece.Read(ctx, b.store, descriptor, visit)
}

// ReadRecords passes the records of span to visit, in key order, and in batches that fit one request of a load.
func (b *Verified) ReadRecords(ctx context.Context, span keys.Range, visit func([]*pb.Record) error) error {
	for _, piece := range b.Manifest.Pieces {
		if !piece.GetRange().Overlaps(span) {
			continue
		}
		if err := b.visitPiece(ctx, piece, func(next block) error {
			if records := slices.DeleteFunc(next.records, func(record *pb.Record) bool { return !span.Contains(record.Key) }); len(records) > 0 {
				return visit(records)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// GetLastVersion returns at least every version that a key of the backup has had.
func (b *Verified) GetLastVersion() (lastVersion uint64) {
	for _, piece := range b.Manifest.Pieces {
		lastVersion = max(lastVersion, uint64(piece.LastVersion))
	}
	return lastVersion
}

// visitPiece calls visit for every block of piece, with the records in key order.
func (b *Verified) visitPiece(ctx context.Context, piece Piece, visit func(block) error) error {
	// A block's span ends at the first key of the next.
	last := block{span: piece.GetRange()}
	if err := b.readPiece(ctx, &piece, func(content *pb.LoadRequest, byteCount int) error {
		if len(content.IdempotencyResults) > 0 {
			if err := visit(block{results: content.IdempotencyResults}); err != nil {
				return err
			}
		}
		records := content.Records
		if len(last.records) > 0 && len(records) > 0 {
			last.span.End = records[0].Key
			if err := visitRequestBlocks(last, visit); err != nil {
				return err
			}
			last = block{span: keys.Range{Start: records[0].Key, End: piece.End}}
		}
		last.records, last.byteCount = append(last.records, records...), last.byteCount+byteCount
		return ctx.Err()
	}); err != nil {
		return err
	}
	return visitRequestBlocks(last, visit)
}

// visitRequestBlocks cuts the records of a piece's block into blocks that the client sends as one request each.
func visitRequestBlocks(rest block, visit func(block) error) error {
	const maxRequestBytes, maxRecordOverheadBytes = 1 << 20, 32
	for {
		count := countWithinLimit(rest.records, maxRequestBytes, func(record *pb.Record) int {
			return len(record.Key) + len(record.Value) + maxRecordOverheadBytes
		})
		if count == len(rest.records) {
			return visit(rest)
		}
		end := rest.records[count].Key
		if err := visit(block{span: keys.Range{Start: rest.span.Start, End: end}, records: rest.records[:count]}); err != nil {
			return err
		}
		rest.span.Start, rest.records = end, rest.records[count:]
	}
}

// countWithinLimit returns the length of the longest prefix of values within maxByteCount, which includes at least the first value.
func countWithinLimit[T any](values []T, maxByteCount int, getByteCount func(T) int) int {
	for index, value := range values {
		if maxByteCount -= getByteCount(value); maxByteCount < 0 {
			return max(index, 1)
		}
	}
	return len(values)
}
