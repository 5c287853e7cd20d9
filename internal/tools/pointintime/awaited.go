package pointintime

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
)

// The end of a parent's log, or what a new leader lacks, may be uploaded after later files. The names cannot tell that
// from a gap, but the positions that the leaders log can: they list the entries that another node should upload.

// isUploadAwaited reports whether the nodes still expect to upload the entry that follows last.
// successor has some of its keys, and a log in the archive from the index after.
func (r *reader) isUploadAwaited(ctx context.Context, last position, successor ids.ShardID, after ids.Index) (bool, error) {
	var logged *pb.ArchivePosition
	var owner ids.ShardID
	for shard := successor; shard != 0; {
		found, end, cutover, err := r.findLastPosition(ctx, shard, after)
		if errors.Is(err, fs.ErrNotExist) { // A longer segment has replaced the last.
			found, end, cutover, err = r.findLastPosition(ctx, shard, after)
		}
		if err != nil {
			return false, err
		} else if found != nil {
			logged, owner = found, shard
		}
		shard, after = 0, max(end, cutover.ChildIndex)
		for _, child := range cutover.Children {
			if slices.ContainsFunc(last.ranges, child.Range().Overlaps) {
				shard = child.ShardID()
			}
		}
	}
	if logged == nil || owner == last.shard.ShardID() && logged.ArchiveId != 0 && ids.Index(logged.Index) <= last.index {
		return true, nil
	}
	return slices.ContainsFunc(logged.MissingSpans, func(span *pb.ArchivePosition_Span) bool {
		return span.ShardId == last.shard.Id && ids.Index(span.AfterIndex) <= last.index && last.index < ids.Index(span.ThroughIndex) &&
			span.StalledMicros < archive.MaxUploadDelay.Microseconds()
	}), nil
}

// findLastPosition returns the last position, if any, in the segments of shard that follow after. end and cutover describe their last entry.
func (r *reader) findLastPosition(
	ctx context.Context, shard ids.ShardID, after ids.Index,
) (_ *pb.ArchivePosition, end ids.Index, cutover archive.Cutover, _ error) {
	chain, err := r.ListChain(ctx, shard, after, endOfTime)
	for err == nil && chain.AfterGap != nil {
		chain, err = r.ListChain(ctx, shard, chain.AfterGap.After, endOfTime)
	}
	if err != nil {
		return nil, 0, cutover, err
	}
	for _, name := range slices.Backward(chain.Segments) {
		segment, err := r.ReadSegment(ctx, name)
		if err != nil {
			return nil, 0, cutover, err
		} else if name.Through == chain.Through {
			cutover = segment.Cutover
		}
		for _, command := range slices.Backward(segment.Commands) {
			if logged := command.Control.GetArchivePosition(); logged != nil {
				return logged, chain.Through, cutover, nil
			}
		}
	}
	return nil, chain.Through, cutover, nil
}
