package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

// ReadOptions selects a state of an archive. The zero value selects a full backup.
type ReadOptions struct {
	// AsOf points to the zero time for the archive's latest state.
	AsOf           *time.Time
	SpoolDirectory string
	// AcceptsLockedKeys lets the ranges have locked keys of a partial backup. AcceptsPartial also lets them have missing ranges.
	AcceptsLockedKeys, AcceptsPartial bool

	// unfinished has the archived states of the restores that ReadUnfinishedRestores has found.
	unfinished []*archivedState
}

// archivedState is what a restore needs to read the same sections again. A base is named after its start, so one that
// finishes later would be selected for the same time.
type archivedState struct {
	ClusterID string        `json:"cluster_id"`
	Time      ids.Timestamp `json:"time_micros"`
	// Bases has each one's time, shard and index.
	Bases [][3]uint64 `json:"bases"`
}

// maxRecordedBaseCount keeps a marker within the size of a value.
const maxRecordedBaseCount = 20_000

// describeArchivedState returns nil unless b is a state of an archive.
func (b *Verified) describeArchivedState() *archivedState {
	if b.replayed == nil || len(b.replayed.Bases) > maxRecordedBaseCount {
		return nil
	}
	state := &archivedState{ClusterID: b.Manifest.ClusterID, Time: b.replayed.Time}
	for _, base := range b.replayed.Bases {
		state.Bases = append(state.Bases, [3]uint64{uint64(base.Time), uint64(base.Shard), uint64(base.Index)})
	}
	return state
}

// ReadUnfinishedRestores makes Open select the bases with which a restore of the same state into store has begun.
func (o *ReadOptions) ReadUnfinishedRestores(ctx context.Context, store Store) error {
	for start := markerKeyPrefix; start != ""; {
		page, err := scanPage(ctx, store, start, string(keys.PrefixEnd([]byte(markerKeyPrefix))), 1)
		if err != nil {
			return err
		}
		var marker markerValue
		if len(page.Records) > 0 && json.Unmarshal(page.Records[0].Value, &marker) == nil && marker.Archive != nil {
			o.unfinished = append(o.unfinished, marker.Archive)
		}
		start = page.NextStart
	}
	return nil
}

// Open returns the part of a backup or an archive that holds ranges. Its pieces are verified only as they are read, or by VerifyPieces.
// The caller closes it.
func Open(ctx context.Context, location string, options ReadOptions, ranges keys.RangeSet, progress *Progress) (*Verified, error) {
	if options.AsOf != nil {
		return openArchive(ctx, location, options, ranges, progress)
	}
	whole, err := openBackup(ctx, location)
	if err == nil && !options.AcceptsPartial {
		if err = whole.Manifest.checkCovers(ranges...); options.AcceptsLockedKeys && errors.Is(err, ErrLockedKeys) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	b := newMergedBackup(whole.Manifest, true, func(ctx context.Context, descriptor *Piece, visit piece.BlockVisitor) error {
		return piece.Read(ctx, whole.store, descriptor, visit)
	})
	b.finishedAt = whole.finishedAt
	b.sections = slices.DeleteFunc(b.sections, func(next *section) bool { return !slices.ContainsFunc(ranges, next.span.Overlaps) })
	return b, nil
}

func openArchive(ctx context.Context, location string, options ReadOptions, ranges keys.RangeSet, progress *Progress) (*Verified, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	source, err := archive.Open(ctx, store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--as-of needs an archive, and %s holds none: %w", store, err)
	} else if err != nil {
		return nil, err
	}
	replay := pointintime.Options{Ranges: ranges, SpoolDirectory: options.SpoolDirectory, ReportProgress: progress.add}
	if !options.AsOf.IsZero() {
		replay.Time = ids.Timestamp(max(options.AsOf.UnixMicro(), 1))
	}
	for _, state := range options.unfinished {
		if state.ClusterID == source.ClusterID && state.Time == replay.Time && replay.Bases == nil {
			for _, base := range state.Bases {
				replay.Bases = append(replay.Bases, archive.BaseName{Time: ids.Timestamp(base[0]), Shard: ids.ShardID(base[1]), Index: ids.Index(base[2])})
			}
		}
	}
	progress.startPhase("replayed", 0)
	state, err := pointintime.Replay(ctx, source, replay)
	if err != nil {
		return nil, err
	}
	progress.startPhase("verified", 0)
	manifest := &Manifest{FormatVersion: formatVersion, StartedAt: time.UnixMicro(int64(state.Time)).UTC(), ClusterID: source.ClusterID, IsConsistent: true}
	if state.LacksIdempotencyResults {
		manifest.FormatVersion = formatVersionWithoutResults
	}
	partsByStart := map[string]*pointintime.Part{}
	for _, part := range state.Parts {
		merged := part.Piece
		merged.Start, merged.End, merged.LastVersion = part.Start, part.End, state.LastVersion
		manifest.Pieces, partsByStart[string(part.Start)] = append(manifest.Pieces, merged), &part
	}
	manifest.SHA256 = manifest.computeDigest()
	b := newMergedBackup(manifest, true, func(ctx context.Context, merged *Piece, visit piece.BlockVisitor) error {
		return state.ReadPart(ctx, partsByStart[string(merged.Start)], visit)
	})
	b.finishedAt, b.replayed = manifest.StartedAt, state
	return b, nil
}

// Close deletes the temporary files of an archive's state.
func (b *Verified) Close() {
	if b != nil && b.replayed != nil {
		_ = b.replayed.Close() // A leftover only takes space.
	}
}

// VerifyPieces reads all of the result of Open.
func (b *Verified) VerifyPieces(ctx context.Context, progress *Progress) error {
	for _, next := range b.sections {
		progress.TotalBytes.Add(int64(next.ByteCount))
	}
	return visitSections(ctx, b.sections, getCommandReaderCount(), func(ctx context.Context, next *section) error {
		next.HasIdempotencyResults, next.HasUndoneWrites = false, false
		return next.readBlocks(ctx, func(content *pb.LoadRequest, byteCount int) error {
			piece.DescribeResults(next.PieceSection, content.IdempotencyResults)
			progress.add(len(content.Records), byteCount)
			return ctx.Err()
		})
	})
}

// ReadRecords passes the records of span to visit, in key order. Only a nil result shows that they were intact.
func (b *Verified) ReadRecords(ctx context.Context, span keys.Range, visit func([]*pb.Record) error) error {
	for _, next := range b.sections {
		if next.span == nil || !next.span.Overlaps(span) {
			continue
		}
		if err := next.readBlocks(ctx, func(content *pb.LoadRequest, _ int) error {
			if records := slices.DeleteFunc(content.Records, func(record *pb.Record) bool { return !span.Contains(record.Key) }); len(records) > 0 {
				return cmp.Or(visit(records), ctx.Err())
			}
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	return nil
}
