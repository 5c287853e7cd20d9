package backup

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

const (
	// A backup has about targetSectionCount sections. Each costs a few round trips, and is the unit of progress.
	// Their marks depend on these constants, so a change needs another restoreMarkerVersion.
	targetSectionCount = 256
	minSectionBytes    = 8 << 20
	maxSectionBytes    = 64 << 20

	// modificationTimeResolution covers archives and file systems that round times down.
	modificationTimeResolution = 2 * time.Second
)

// Verified is a backup whose every byte has been checked.
type Verified struct {
	Manifest *Manifest
	// Notify, if set, receives a message for each key that a restore leaves absent, and for a long wait.
	Notify func(message string)

	store objectstore.Store
	// finishedAt is after the manifest was written.
	finishedAt time.Time
	// sections are in key order.
	sections []*section
	readers  *NodeReaders
	// replayed is set if the backup is a state of an archive.
	replayed *pointintime.State
}

// section is a part of a backup that can be read alone.
type section struct {
	*pb.PieceSection
	// piece is nil unless the section's blocks are stored as they are read.
	piece *Piece
	// span holds all of the section's records. The spans tile the key space. A section without records may have none.
	span       *keys.Range
	readBlocks func(context.Context, piece.BlockVisitor) error
}

// openBackup reads only the manifest of the backup at location, which must hold requiredRanges.
func openBackup(ctx context.Context, location string, requiredRanges ...keys.Range) (*Verified, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	manifest, err := readManifest(ctx, store)
	if err == nil {
		err = manifest.checkCovers(requiredRanges...)
	}
	if err != nil {
		return nil, err
	}
	info, err := store.Stat(ctx, manifestName)
	return &Verified{Manifest: manifest, store: store, finishedAt: info.ModifiedAt.Add(modificationTimeResolution), readers: &NodeReaders{}}, err
}

// Verify reads the whole backup at location. It needs no cluster.
func Verify(ctx context.Context, location string, progress *Progress) (*Verified, error) {
	return VerifyWithNodes(ctx, location, &NodeReaders{}, progress)
}

// VerifyWithNodes is Verify, but leaves the reading, here and in a restore, to those of readers that share location.
func VerifyWithNodes(ctx context.Context, location string, readers *NodeReaders, progress *Progress) (*Verified, error) {
	return verifyBackup(ctx, location, readers, progress, keys.Range{})
}

// VerifyPartial is VerifyWithNodes, but also accepts a partial backup. Its missing ranges are restored as empty.
func VerifyPartial(ctx context.Context, location string, readers *NodeReaders, progress *Progress) (*Verified, error) {
	return verifyBackup(ctx, location, readers, progress)
}

func verifyBackup(ctx context.Context, location string, readers *NodeReaders, progress *Progress, requiredRanges ...keys.Range) (*Verified, error) {
	b, err := openBackup(ctx, location, requiredRanges...)
	if err != nil {
		return nil, err
	}
	b.readers = readers
	progress.TotalBytes.Add(b.getByteCount())
	sectionsByPiece, commandSlots := make([][]*section, len(b.Manifest.Pieces)), semaphore.NewWeighted(int64(getCommandReaderCount()))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(getCommandReaderCount(), verificationsPerNode*len(readers.nodeIDs)))
	for index := range b.Manifest.Pieces {
		group.Go(func() (err error) {
			sectionsByPiece[index], err = b.verifyPiece(ctx, index, commandSlots, progress)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.sections = slices.Concat(sectionsByPiece...)
	return b, nil
}

func getCommandReaderCount() int { return max(parallelPieceCount, runtime.GOMAXPROCS(0)) }

// verifyPiece reads the piece itself if a node fails, so only the command's own view of a file makes it corrupt.
func (b *Verified) verifyPiece(ctx context.Context, index int, commandSlots *semaphore.Weighted, progress *Progress) ([]*section, error) {
	descriptor := &b.Manifest.Pieces[index]
	sectionBytes := uint64(min(max(b.getByteCount()/targetSectionCount, minSectionBytes), maxSectionBytes))
	var verified []*pb.PieceSection
	addSection := func(next *pb.PieceSection) error {
		verified = append(verified, next)
		progress.add(int(next.RecordCount), int(next.ByteCount))
		return nil
	}
	if b.readers.verifyPiece(ctx, b.store, descriptor, index, sectionBytes, addSection) {
		return b.describeSections(descriptor, verified), nil
	}
	for ; len(verified) > 0; verified = verified[1:] {
		progress.add(-int(verified[0].RecordCount), -int(verified[0].ByteCount))
	}
	if err := commandSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer commandSlots.Release(1)
	err := piece.Verify(ctx, b.store, descriptor, sectionBytes, addSection)
	return b.describeSections(descriptor, verified), err
}

func (b *Verified) describeSections(descriptor *Piece, verified []*pb.PieceSection) (sections []*section) {
	lastSpan := new(descriptor.GetRange())
	for index, stored := range verified {
		next := &section{PieceSection: stored, piece: descriptor, readBlocks: func(ctx context.Context, visit piece.BlockVisitor) error {
			return piece.ReadSection(ctx, b.store, descriptor.File, stored, visit)
		}}
		if index == 0 {
			next.span = lastSpan
		} else if stored.RecordCount > 0 {
			next.span = &keys.Range{Start: stored.FirstKey, End: descriptor.End}
			lastSpan.End, lastSpan = stored.FirstKey, next.span
		}
		sections = append(sections, next)
	}
	return sections
}

// newMergedBackup returns a backup whose pieces readPiece computes, with the records in key order. Only the command reads it.
func newMergedBackup(manifest *Manifest, hasResults bool, readPiece func(context.Context, *Piece, piece.BlockVisitor) error) *Verified {
	b := &Verified{Manifest: manifest, readers: &NodeReaders{}}
	for _, descriptor := range manifest.Pieces {
		described := &pb.PieceSection{
			ByteCount: uint64(descriptor.ByteCount), FirstKey: []byte(max(string(descriptor.Start), lowestKey)),
			HasIdempotencyResults: hasResults, HasUndoneWrites: hasResults,
		}
		b.sections = append(b.sections, &section{
			PieceSection: described, span: new(descriptor.GetRange()),
			readBlocks: func(ctx context.Context, visit piece.BlockVisitor) error { return readPiece(ctx, &descriptor, visit) },
		})
	}
	return b
}

// visitSections calls visit for each of sections, in their order, with up to parallelCount calls at once.
func visitSections(ctx context.Context, sections []*section, parallelCount int, visit func(context.Context, *section) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for _, next := range sections {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, next)
		})
	}
	return group.Wait()
}

func (b *Verified) getByteCount() (byteCount int64) {
	for _, piece := range b.Manifest.Pieces {
		byteCount += int64(piece.ByteCount)
	}
	return byteCount
}

// GetLastVersion returns at least every version that a key of the backup has had.
func (b *Verified) GetLastVersion() (lastVersion uint64) {
	for _, piece := range b.Manifest.Pieces {
		lastVersion = max(lastVersion, uint64(piece.LastVersion))
	}
	return lastVersion
}
