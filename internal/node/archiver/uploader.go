package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
)

const (
	maxSegmentBytes = 8 << 20
	// A segment below minSegmentBytes is replaced by the next, so that an idle shard leaves few files.
	minSegmentBytes = 16 << 10
	// A follower uploads once its leader has logged no progress for takeoverTimeout.
	takeoverTimeout = 3 * uploadInterval
	// A leader gives missing entries up after maxFailedPollCount listings, a second or more apart, that show no progress.
	maxFailedPollCount = 60
)

// uploader is what a node remembers of one shard between steps.
type uploader struct {
	// isCurrent means that the last step was a leader's, and left the archive ending with lastSegment.
	isCurrent        bool
	lastSegment      archive.SegmentName
	lastSegmentBytes int
	// replaced is deleted one step late, so that a reader that has listed it probably finds it.
	replaced        *archive.SegmentName
	failedPollCount int

	// The archive needs none of this node's entries through filledIndex. Another node last raised that at progressTime.
	filledIndex  ids.Index
	progressTime time.Duration
}

// step uploads at most one segment of a shard.
type step struct {
	uploader
	Log
	archive         *archive.Archive
	logger          *slog.Logger
	now             time.Duration
	maxSegmentBytes int64

	// archivedTime, if set, is the hybrid time at Position.Index.
	archivedTime  ids.Timestamp
	uploadedBytes int
	// hasBacklog asks for another step at once, and isWaiting for an early one.
	hasBacklog, isWaiting bool
}

func (s *step) run(ctx context.Context) (err error) {
	wasCurrent := s.isCurrent
	if s.isCurrent, s.Position = false, s.Position.CloneVT(); !s.IsLeader {
		err = s.fillArchive(ctx, wasCurrent)
	} else if err = s.extendArchive(ctx, wasCurrent); err == nil {
		err = s.pollMissingSpans(ctx)
	}
	if err == nil || errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) { // The next step sees the new log.
		return nil
	}
	return fmt.Errorf("archive the log of shard %d: %w", s.Shard.Id, err)
}

// getLogStart returns the index that precedes the local log.
func (s *step) getLogStart() ids.Index {
	first, _ := s.Entries.FirstIndex() // cannot fail
	return ids.Index(first - 1)
}

func (s *step) uploadSegment(ctx context.Context, after ids.Index) (archive.SegmentName, error) {
	entries, err := s.Entries.Entries(uint64(after)+1, uint64(s.Through)+1, uint64(s.maxSegmentBytes))
	if err != nil {
		return archive.SegmentName{}, err
	}
	children, hasBacklog := s.Children, after+ids.Index(len(entries)) < s.Through
	if hasBacklog {
		children = nil
	}
	name, byteCount, err := s.archive.WriteSegment(ctx, s.Shard.ShardID(), entries, children)
	if err == nil {
		s.uploadedBytes, s.hasBacklog = byteCount, hasBacklog
	}
	return name, err
}

// extendArchive is a leader's upload.
func (s *step) extendArchive(ctx context.Context, wasCurrent bool) error {
	// The applied position can lag behind the last step's. It must not pass entries that it does not list as missing.
	if index := ids.Index(s.Position.Index); wasCurrent && index >= s.lastSegment.After {
		s.Position.Index = uint64(max(index, s.lastSegment.Through))
	} else if chain, err := s.archive.ListChain(ctx, s.Shard.ShardID(), index, math.MaxInt64); err != nil {
		return err
	} else {
		s.Position.Index, s.archivedTime = uint64(chain.Through), chain.Time
	}
	s.Position = s.Position.SkipThrough(s.Shard.ShardID(), s.getLogStart())
	after, previous := ids.Index(s.Position.Index), s.lastSegment
	if after >= s.Through {
		return nil
	}
	if s.lastSegmentBytes > 0 && s.lastSegmentBytes < minSegmentBytes && previous.Through == after && previous.After >= s.getLogStart() {
		after = previous.After
	}
	name, err := s.uploadSegment(ctx, after)
	if err != nil {
		return err
	}
	s.isCurrent, s.lastSegment, s.lastSegmentBytes = true, name, s.uploadedBytes
	if s.Position.Index, s.archivedTime = uint64(name.Through), name.Time; s.hasBacklog {
		s.lastSegmentBytes = 0 // The next entry does not fit.
	}
	obsolete := s.replaced
	if s.replaced = nil; name.After == previous.After && name.Through > previous.Through {
		s.replaced = &previous
	}
	if obsolete != nil {
		return s.archive.Store.Delete(ctx, obsolete.String())
	}
	return nil
}

func (s *step) pollMissingSpans(ctx context.Context) error {
	position := s.Position
	for _, span := range position.MissingSpans {
		chain, err := s.archive.ListChain(ctx, ids.ShardID(span.ShardId), ids.Index(span.AfterIndex), math.MaxInt64)
		if err != nil {
			return err
		}
		if uint64(chain.Through) > span.AfterIndex {
			span.AfterIndex, s.failedPollCount = uint64(chain.Through), 0
		}
	}
	position.MissingSpans = slices.DeleteFunc(position.MissingSpans, func(span *pb.ArchivePosition_Span) bool {
		if span.AfterIndex < span.ThroughIndex && s.failedPollCount >= maxFailedPollCount {
			s.logger.Warn("the archive has a gap, after which the shard needs a new base",
				"shard", s.Shard.Id, "log_of_shard", span.ShardId, "after_index", span.AfterIndex, "through_index", span.ThroughIndex)
			position.SinceIndex = max(position.SinceIndex, span.ThroughIndex)
			return true
		}
		return span.AfterIndex >= span.ThroughIndex
	})
	if s.isWaiting, s.failedPollCount = len(position.MissingSpans) > 0, s.failedPollCount+1; !s.isWaiting {
		s.failedPollCount = 0
	}
	return nil
}

// finishPosition returns the position that a leader logs after its step, even a failed one.
func (s *step) finishPosition(finishedBase archive.BaseName) *pb.ArchivePosition {
	position := s.Position
	if uint64(finishedBase.Index) > position.BaseIndex {
		position.BaseIndex, position.BaseTimeMicros = uint64(finishedBase.Index), int64(finishedBase.Time)
	}
	followsBase := func(span *pb.ArchivePosition_Span) bool { return span.ThroughIndex > position.BaseIndex }
	if position.HasBase() && int64(s.archivedTime) > position.BaseTimeMicros && !slices.ContainsFunc(position.MissingSpans, followsBase) {
		position.RestorableTimeMicros = int64(s.archivedTime)
	}
	s.isWaiting = s.isWaiting || position.RestorableTimeMicros == 0
	return position
}

// fillArchive uploads the entries of a node that does not lead, unless another node is doing so.
func (s *step) fillArchive(ctx context.Context, wasLeader bool) error {
	shard, timeout := s.Shard.ShardID(), takeoverTimeout
	if index := s.Position.GetCompleteIndex(shard); index > s.filledIndex {
		s.filledIndex, s.progressTime = index, s.now
	}
	if s.filledIndex >= s.Through {
		return nil
	}
	if s.isWaiting = s.IsFinal || uint64(s.filledIndex) < s.Position.Index; wasLeader {
		s.progressTime = s.now - takeoverTimeout
	} else if s.isWaiting { // No leader will upload the next entry.
		timeout = uploadInterval - TickInterval
	}
	if s.now-s.progressTime < timeout {
		return nil
	}
	after := max(s.filledIndex, s.getLogStart())
	chain, err := s.archive.ListChain(ctx, shard, after, math.MaxInt64)
	if err != nil {
		return err
	}
	if s.filledIndex = chain.Through; chain.Through >= s.Through || chain.Through > after && !wasLeader {
		s.progressTime = s.now
		return nil
	}
	name, err := s.uploadSegment(ctx, chain.Through)
	if err == nil {
		s.filledIndex = name.Through
	}
	return err
}
