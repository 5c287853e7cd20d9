package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// A position advances only over segments that were just seen in the archive, and that continue this log. A name proves
// neither: the store may return to a snapshot, and so may the nodes, whose log then has other entries at the same indexes.

const otherHistoryRemedy = "if the nodes' disks are older copies, run 'splitkv archive stop', and start an archive in an empty location"

var (
	// A node cannot tell a rollback from a clone that writes into the original's archive, so it does not continue there.
	errOtherHistory = errors.New("the archive holds another history of the shard; " + otherHistoryRemedy)
	errArchiveAhead = errors.New("the archive holds later entries than the leader's log; " + otherHistoryRemedy)
	// errLogChanged ends a step whose reading of the log or of the archive is out of date.
	errLogChanged = errors.New("the log has changed")
)

// readChecksum returns zero unless the local log knows the checksum of the entry at index.
func (s *step) readChecksum(index ids.Index) uint32 {
	term, err := s.Entries.Term(uint64(index))
	if err != nil {
		return 0
	}
	checksum, _ := s.Entries.GetEntryChecksum(ids.EntryID{Term: ids.Term(term), Index: index})
	return checksum
}

// listOwnChain is Archive.ListChain, but fails unless the segments agree with the local log, as far as that reaches.
func (s *step) listOwnChain(ctx context.Context, after ids.Index) (archive.Chain, error) {
	chain, err := s.archive.ListChain(ctx, s.Shard.ShardID(), after, math.MaxInt64)
	if index := slices.IndexFunc(chain.Segments, func(name archive.SegmentName) bool {
		return name.Through >= min(chain.Through, s.Through)
	}); err == nil && index >= 0 {
		err = s.compareSegment(ctx, chain.Segments[index])
	}
	if err == nil && chain.AfterGap != nil {
		err = s.compareSegment(ctx, *chain.AfterGap)
	}
	return chain, err
}

// compareSegment compares the last entry with data that both have. Two histories share no such entry after they part.
func (s *step) compareSegment(ctx context.Context, name archive.SegmentName) error {
	first, index := max(name.After, s.getLogStart()), min(name.Through, s.Through)
	if name == s.lastSegment || index < first {
		return nil
	}
	segment, err := s.archive.ReadSegment(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist): // A longer one has replaced it.
		return errLogChanged
	case errors.Is(err, piece.ErrCorrupt):
		s.recordLoss(name.Through)
		return nil
	case err != nil:
		return err
	}
	for ; index > first; index-- {
		entries, err := s.Entries.Entries(uint64(index), uint64(index)+1, math.MaxUint64)
		if err != nil {
			return err
		} else if raftlog.ComputeEntryChecksum(entries[0].Data) != segment.GetChecksum(index) {
			break
		} else if len(entries[0].Data) > 0 {
			return nil
		}
	}
	if index > first || segment.Contradicts(index, s.readChecksum(index)) {
		return fmt.Errorf("entry %d differs from that in %s: %w", index, name, errOtherHistory)
	}
	return nil
}

// adoptChain advances the position of a leader that does not know where the archive ends.
func (s *step) adoptChain(ctx context.Context) error {
	index := ids.Index(s.Position.Index)
	after, wasAhead := index, s.isAhead
	if s.isPositionInOwnSegment() {
		after--
	}
	chain, err := s.listOwnChain(ctx, after)
	hasDescendant := false
	if err == nil && len(chain.Segments) == 0 && s.Position.HasBase() { // The retention deletes the whole log of a shard that has ended.
		hasDescendant, err = s.archive.HasDescendantBase(ctx, s.runtime, s.Shard, ids.Timestamp(s.Position.BaseTimeMicros))
	}
	if err == nil && chain.Through < index && !hasDescendant {
		s.recordLoss(index)
		chain, err = s.listOwnChain(ctx, index)
	}
	if err != nil {
		return err
	}
	// Being ahead proves nothing, since a leader can lag or be deposed.
	s.isAhead = hasDescendant || chain.Through > s.Through || chain.AfterGap != nil && chain.AfterGap.After >= s.Through
	switch {
	case !s.isAhead:
		s.Position.Index, s.archivedTime = uint64(chain.Through), chain.Time
		return nil
	case chain.Through > s.Through && s.Through > index:
		s.Position.Index = uint64(s.Through)
	case wasAhead:
		return errArchiveAhead
	}
	return errLogChanged
}

// isPositionInOwnSegment is false if the position may be the start of the archive, of this shard's log, or of a leader's.
func (s *step) isPositionInOwnSegment() bool {
	return s.Position.Index > s.Position.SinceIndex && !slices.ContainsFunc(s.Position.MissingSpans, func(span *pb.ArchivePosition_Span) bool {
		return span.ShardId != s.Shard.Id || span.ThroughIndex >= s.Position.Index
	})
}

// checkPreviousSegment follows an upload, so a store that loses files at any moment fails this step's check or the next one's.
func (s *step) checkPreviousSegment(ctx context.Context) error {
	if s.lastSegment.Through == 0 || uint64(s.lastSegment.Through) != s.Position.Index {
		return nil
	}
	_, err := s.archive.Store.Stat(ctx, s.lastSegment.String())
	if errors.Is(err, fs.ErrNotExist) {
		s.recordLoss(s.lastSegment.Through)
		return nil
	}
	return err
}

// recordLoss distrusts everything that the archive had so far, because the store may have lost more than the entry at index.
func (s *step) recordLoss(index ids.Index) {
	if s.IsLeader && index > s.lostThrough {
		s.logger.Warn("the archive has lost a segment, so the shard needs a new base", "shard", s.Shard.Id, "index", index)
		s.lostThrough = max(s.Through, index)
	}
}
