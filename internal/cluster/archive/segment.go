package archive

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	logDirectory = "log/"
	// A directory has the segments that end within groupEntryCount entries, because a file system can only list all of its files.
	groupEntryCount = 1_000_000
	// MaxUploadDelay is how long a node may take to upload the entries that a leader lacks, before they count as a gap.
	MaxUploadDelay = 10 * time.Second
)

// SegmentName identifies the file of a shard's entries (After, Through].
type SegmentName struct {
	Shard          ids.ShardID
	After, Through ids.Index
	// Time is the last hybrid time of these entries, or zero if none has one.
	Time ids.Timestamp
}

func nameShardDirectory(shard ids.ShardID) string { return fmt.Sprintf("%s%d/", logDirectory, shard) }

func nameGroup(through ids.Index) string { return fmt.Sprintf("%014d", through/groupEntryCount) }

// String sorts a shard's segments by Through.
func (n SegmentName) String() string {
	return fmt.Sprintf("%s%s/%020d-%d-%d.segment", nameShardDirectory(n.Shard), nameGroup(n.Through), n.Through, n.After, int64(n.Time))
}

// parseSegmentName also fills in the name for a temporary file, which is not exact.
func parseSegmentName(shard ids.ShardID, directory, file string) (name SegmentName, isExact bool) {
	name.Shard = shard
	_, _ = fmt.Sscanf(file, "%d-%d-%d", &name.Through, &name.After, &name.Time) // The comparison finds any failure.
	return name, name.String() == directory+file && name.After < name.Through
}

// Segment is a decoded statepb.ArchiveSegment.
type Segment struct {
	Commands []statemachine.Command
	Cutover

	after ids.Index
	// checksums begin with that of the entry at after.
	checksums []uint32
}

// GetChecksum returns the checksum of the entry at index, which may be the one before the first. Two histories of a shard
// differ in it, since each entry with data has a timestamp. It is zero if unknown, and for an entry without data.
func (s *Segment) GetChecksum(index ids.Index) uint32 {
	if index < s.after || index-s.after >= ids.Index(len(s.checksums)) {
		return 0
	}
	return s.checksums[index-s.after]
}

// Contradicts reports whether the segment is from another history than an entry at index with checksum, which may be zero.
func (s *Segment) Contradicts(index ids.Index, checksum uint32) bool {
	own := s.GetChecksum(index)
	return own != 0 && checksum != 0 && own != checksum
}

// Cutover says where a shard's keys continue after its last entry. It is zero for any other entry.
type Cutover struct {
	Children []*pb.Shard
	// ChildIndex is zero for a split, whose children continue the numbering. The log of a merge's child begins after it.
	ChildIndex ids.Index
}

// WriteSegment uploads at least one committed entry. cutover describes the last, and afterChecksum, unless it is zero, the one before the first.
func (a *Archive) WriteSegment(
	ctx context.Context, shard ids.ShardID, afterChecksum uint32, entries []*raftpb.Entry, cutover Cutover,
) (name SegmentName, byteCount int, err error) {
	name = SegmentName{Shard: shard, After: ids.Index(entries[0].GetIndex() - 1), Through: ids.Index(entries[len(entries)-1].GetIndex())}
	segment := &statepb.ArchiveSegment{
		ClusterId: a.ClusterID, ShardId: uint64(shard), AfterIndex: uint64(name.After), Children: cutover.Children, ChildIndex: uint64(cutover.ChildIndex),
		AfterChecksum: afterChecksum,
	}
	for _, entry := range entries {
		command, err := statemachine.DecodeCommand(entry)
		if err != nil {
			return name, 0, err
		}
		name.Time = cmp.Or(command.Entry.HybridTime, name.Time)
		segment.Entries = append(segment.Entries, &statepb.ArchiveSegment_Entry{Term: entry.GetTerm(), Type: int32(entry.GetType()), Data: entry.Data})
	}
	byteCount = segment.SizeVT()
	data := make([]byte, byteCount, byteCount+crc32.Size)
	_, _ = segment.MarshalToSizedBufferVT(data) // cannot fail
	return name, byteCount, a.writeChecksummed(ctx, name.String(), data)
}

// ReadSegment fails with fs.ErrNotExist if a longer segment has replaced this one, or the retention has ended.
func (a *Archive) ReadSegment(ctx context.Context, name SegmentName) (*Segment, error) {
	data, err := a.readChecksummed(ctx, name.String())
	if err != nil {
		return nil, err
	}
	return a.decodeSegment(name, data)
}

func (a *Archive) decodeSegment(name SegmentName, data []byte) (*Segment, error) {
	var stored statepb.ArchiveSegment
	if err := stored.UnmarshalVTUnsafe(data); err != nil {
		return nil, newCorruptionError(name.String(), err)
	}
	if stored.ClusterId != a.ClusterID || stored.ShardId != uint64(name.Shard) || stored.AfterIndex != uint64(name.After) ||
		ids.Index(len(stored.Entries)) != name.Through-name.After {
		return nil, newCorruptionError(name.String(), fmt.Sprintf("it holds %d entries after index %d of shard %d of cluster %.100q",
			len(stored.Entries), stored.AfterIndex, stored.ShardId, stored.ClusterId))
	}
	segment := &Segment{Cutover: Cutover{stored.Children, ids.Index(stored.ChildIndex)}, Commands: make([]statemachine.Command, len(stored.Entries))}
	segment.after, segment.checksums = name.After, []uint32{stored.AfterChecksum}
	for position, entry := range stored.Entries {
		segment.checksums = append(segment.checksums, raftlog.ComputeEntryChecksum(entry.Data))
		logged := &raftpb.Entry{Term: &entry.Term, Index: new(stored.AfterIndex + uint64(position) + 1), Type: new(raftpb.EntryType(entry.Type)), Data: entry.Data}
		var err error
		if segment.Commands[position], err = statemachine.DecodeCommand(logged); err != nil {
			return nil, fmt.Errorf("decode entry %d of %s: %w", logged.GetIndex(), name, err)
		}
	}
	return segment, nil
}

// Chain is segments that hold a shard's entries from some index through Through.
type Chain struct {
	Segments []SegmentName
	Through  ids.Index
	// Time is the last hybrid time of the entries, or zero.
	Time ids.Timestamp
	// AfterGap, if set, is the first segment that follows missing entries.
	AfterGap *SegmentName
}

// ListChain follows shard's log from after, to its first missing entry or to the first segment that ends later than until.
func (a *Archive) ListChain(ctx context.Context, shard ids.ShardID, after ids.Index, until ids.Timestamp) (Chain, error) {
	chain := Chain{Through: after}
	directories, err := a.listGroups(ctx, shard, after+1)
	for _, directory := range directories {
		for file, err := range a.Store.List(ctx, directory, fmt.Sprintf("%020d", after+1)) {
			if err != nil {
				return chain, err
			}
			if name, isExact := parseSegmentName(shard, directory, file); isExact && name.After > chain.Through {
				if chain.AfterGap == nil || name.After < chain.AfterGap.After {
					chain.AfterGap = &name
				}
			} else if isExact {
				if chain.addSegment(name); chain.Time > until {
					return chain, nil
				}
			}
		}
	}
	return chain, err
}

// ListMissingSpans returns, in order, copies of span for the parts of it that no segment has.
// It considers only the first maxLaterCount segments that begin after span.
func (a *Archive) ListMissingSpans(ctx context.Context, span *pb.ArchivePosition_Span, maxLaterCount int) ([]*pb.ArchivePosition_Span, error) {
	shard, missing := ids.ShardID(span.ShardId), []*pb.ArchivePosition_Span{span.CloneVT()}
	directories, err := a.listGroups(ctx, shard, ids.Index(span.AfterIndex+1))
	for _, directory := range directories {
		for file, err := range a.Store.List(ctx, directory, fmt.Sprintf("%020d", span.AfterIndex+1)) {
			if err != nil {
				return nil, err
			}
			if name, isExact := parseSegmentName(shard, directory, file); isExact && uint64(name.After) < span.ThroughIndex {
				missing = subtractSegment(missing, name)
			} else if maxLaterCount--; maxLaterCount <= 0 || len(missing) == 0 {
				return missing, nil
			}
		}
	}
	return missing, err
}

func subtractSegment(spans []*pb.ArchivePosition_Span, name SegmentName) (remaining []*pb.ArchivePosition_Span) {
	for _, span := range spans {
		before, after := span.CloneVT(), span.CloneVT()
		before.ThroughIndex, after.AfterIndex = min(span.ThroughIndex, uint64(name.After)), max(span.AfterIndex, uint64(name.Through))
		remaining = append(remaining, before, after)
	}
	return slices.DeleteFunc(remaining, func(span *pb.ArchivePosition_Span) bool { return span.AfterIndex >= span.ThroughIndex })
}

// listGroups returns, in order, the directories that may have segments that end at minThrough or later.
func (a *Archive) listGroups(ctx context.Context, shard ids.ShardID, minThrough ids.Index) (directories []string, _ error) {
	names, err := objectstore.ListNames(ctx, a.Store, nameShardDirectory(shard), "")
	for _, name := range names {
		if strings.HasSuffix(name, "/") && name > nameGroup(minThrough) {
			directories = append(directories, nameShardDirectory(shard)+name)
		}
	}
	slices.Sort(directories)
	return directories, err
}

func (c *Chain) addSegment(name SegmentName) {
	for len(c.Segments) > 0 && c.Segments[len(c.Segments)-1].After >= name.After {
		c.Segments = c.Segments[:len(c.Segments)-1]
	}
	c.Segments, c.Through, c.Time, c.AfterGap = append(c.Segments, name), name.Through, cmp.Or(name.Time, c.Time), nil
}
