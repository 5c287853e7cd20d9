package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
)

const (
	maxSegmentBytes = 8 << 20
	// A segment below minSegmentBytes is replaced by the next, so that an idle shard leaves few files.
	minSegmentBytes = 16 << 10
	// A follower uploads once its leader has logged no progress for takeoverTimeout.
	takeoverTimeout = 3 * uploadInterval
	// While its own uploads are slow, the leader's probably are too, and a second copy would only delay them.
	slowTakeoverTimeout = 5 * time.Minute
	// Once the upload of missing entries has stalled for newBaseTimeout, the shard gets a new base. After gapTimeout they are a gap.
	newBaseTimeout, gapTimeout = archive.MaxUploadDelay, time.Minute
)

// uploader is what a node remembers of one shard between steps.
type uploader struct {
	// isCurrent means that the last step was a leader's, and left the archive ending with lastSegment.
	isCurrent   bool
	lastSegment archive.SegmentName
	// smallSegment is lastSegment's content if the next upload should replace it. The log may drop these entries meanwhile.
	smallSegment segmentContent
	// replaced is deleted one step late, so that a reader that has listed it probably finds it.
	replaced *archive.SegmentName
	// pollTime is the time of the last step if that found entries missing, and otherwise zero. So an outage is no part of a stall.
	pollTime time.Duration
	// nextGapPollTime is the earliest time of the next pollGaps.
	nextGapPollTime time.Duration
	// isAhead means that the last listing had entries beyond the leader's log, or a base of a descendant.
	isAhead bool
	// lostThrough, if set, is the end of the log when the archive was found to lack a segment. No base up to it is usable.
	lostThrough ids.Index

	// The archive needs none of this node's entries through filledIndex. Another node last raised that at progressTime.
	filledIndex  ids.Index
	progressTime time.Duration
}

// segmentContent is consecutive entries, and the checksum of the one before them.
type segmentContent struct {
	afterChecksum uint32
	entries       []*raftpb.Entry
}

// step uploads the next segment of a log.
type step struct {
	uploader
	Log
	archive         *archive.Archive
	runtime         env.Runtime
	logger          *slog.Logger
	now             time.Duration
	maxSegmentBytes int64
	openTime        time.Duration
	isStoreSlow     bool
	clusterTime     ids.Timestamp
	isTimeConfirmed bool
	retention       time.Duration

	// archivedTime, if set, is the hybrid time at Position.Index.
	archivedTime  ids.Timestamp
	uploadedBytes int
	// hasBacklog asks for another step at once, and isWaiting for an early one.
	hasBacklog, isWaiting bool
}

func (s *step) run(ctx context.Context) (err error) {
	wasCurrent, sincePoll := s.isCurrent, min(s.now-cmp.Or(s.pollTime, s.now), uploadInterval)
	s.pollTime = 0
	if s.isCurrent, s.Position = false, s.Position.CloneVT(); !s.IsLeader {
		err = s.fillArchive(ctx, wasCurrent)
	} else if err = s.extendArchive(ctx, wasCurrent); err == nil && (s.isCurrent || s.isPositionInOwnSegment()) {
		// Until a child has a segment, only its spans show that none should hold its position.
		if err = s.pollMissingSpans(ctx, sincePoll); err == nil {
			err = s.pollGaps(ctx)
		}
	}
	// A leader without a segment of its own takes no base, and checks no file. On an idle shard, a follower that has
	// taken over would upload each position entry first, unless the leader's steps are more frequent than its own.
	s.isWaiting = s.isWaiting || s.IsLeader && err == nil && !s.isCurrent
	if err == nil || errors.Is(err, errLogChanged) || errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return nil // The next step sees the new log.
	}
	return fmt.Errorf("archive the log of shard %d: %w", s.Shard.Id, err)
}

// uploadSegment appends the entries that follow after to content, which is empty or ends there, and uploads it.
func (s *step) uploadSegment(ctx context.Context, content *segmentContent, after ids.Index) (archive.SegmentName, error) {
	entries, err := s.Entries.Entries(uint64(after)+1, uint64(s.Through)+1, uint64(s.maxSegmentBytes))
	if err != nil {
		return archive.SegmentName{}, err
	}
	// Not earlier: a clone that is upgraded finds another history first, and must not lock the original's nodes out.
	if err := s.archive.RaiseFormatVersion(ctx, s.ClusterVersion); err != nil {
		return archive.SegmentName{}, err
	}
	cutover, hasBacklog := s.Cutover, after+ids.Index(len(entries)) < s.Through
	if hasBacklog {
		cutover = archive.Cutover{}
	}
	if len(content.entries) == 0 {
		content.afterChecksum = s.readChecksum(after)
	}
	content.entries = slices.Concat(content.entries, entries)
	name, byteCount, err := s.archive.WriteSegment(ctx, s.Shard.ShardID(), content.afterChecksum, content.entries, cutover)
	if err == nil {
		s.uploadedBytes, s.hasBacklog = s.uploadedBytes+byteCount, s.hasBacklog || hasBacklog
	}
	return name, err
}

// extendArchive is a leader's upload.
func (s *step) extendArchive(ctx context.Context, wasCurrent bool) error {
	// The applied position can lag behind the last step's. It must not pass entries that it does not list as missing.
	if index := ids.Index(s.Position.Index); wasCurrent && index >= s.lastSegment.After {
		s.Position.Index = uint64(max(index, s.lastSegment.Through))
	} else if err := s.adoptChain(ctx); err != nil {
		return err
	}
	s.Position = s.Position.SkipThrough(s.Shard.ShardID(), s.getLogStart())
	after, previous := ids.Index(s.Position.Index), s.lastSegment
	if after >= s.Through {
		return nil
	}
	var content segmentContent
	if previous.Through == after {
		content = s.smallSegment
	}
	keptCount := len(content.entries)
	name, err := s.uploadSegment(ctx, &content, after)
	if err == nil {
		err = s.checkPreviousSegment(ctx)
	}
	if err != nil {
		s.hasBacklog = false
		return err
	}
	s.isCurrent, s.lastSegment, s.smallSegment = true, name, segmentContent{}
	if s.Position.Index, s.archivedTime = uint64(name.Through), name.Time; !s.hasBacklog && int64(s.uploadedBytes) < min(minSegmentBytes, s.maxSegmentBytes) {
		for index := keptCount; index < len(content.entries); index++ { // An entry may alias a much larger buffer.
			content.entries[index] = proto.CloneOf(content.entries[index])
		}
		s.smallSegment = content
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

// pollMissingSpans removes the entries that have arrived from the missing spans. elapsed is the time since the last poll.
func (s *step) pollMissingSpans(ctx context.Context, elapsed time.Duration) error {
	position, hasProgress := s.Position, false
	for _, span := range position.MissingSpans {
		if err := s.fillSpan(ctx, span); err != nil {
			return err
		}
		chain, err := s.archive.ListChain(ctx, ids.ShardID(span.ShardId), ids.Index(span.AfterIndex), math.MaxInt64)
		if err != nil {
			return err
		}
		// A node uploads its log in order, so a span may be waiting for an earlier one.
		hasProgress = hasProgress || uint64(chain.Through) > span.AfterIndex
		if span.AfterIndex, span.StalledMicros = uint64(chain.Through), span.StalledMicros+elapsed.Microseconds(); hasProgress {
			span.StalledMicros = 0
		}
	}
	position.MissingSpans = slices.DeleteFunc(position.MissingSpans, func(span *pb.ArchivePosition_Span) bool {
		if span.AfterIndex < span.ThroughIndex && span.StalledMicros >= gapTimeout.Microseconds() {
			s.logger.Warn("the archive has a gap",
				"shard", s.Shard.Id, "log_of_shard", span.ShardId, "after_index", span.AfterIndex, "through_index", span.ThroughIndex)
			position.SinceIndex = max(position.SinceIndex, span.ThroughIndex)
			s.addGap(span)
			return true
		}
		return span.AfterIndex >= span.ThroughIndex
	})
	if s.isWaiting = len(position.MissingSpans) > 0; s.isWaiting {
		s.pollTime = s.now
	}
	return nil
}

// fillSpan uploads a segment of the entries that an earlier leader lacked, if this one has any.
func (s *step) fillSpan(ctx context.Context, span *pb.ArchivePosition_Span) error {
	after, through := max(ids.Index(span.AfterIndex), s.getLogStart()), min(ids.Index(span.ThroughIndex), s.Through)
	if span.ShardId != s.Shard.Id || after >= through {
		return nil
	}
	chain, err := s.listOwnChain(ctx, after)
	if err == nil && chain.Through < through {
		_, err = s.uploadSegment(ctx, &segmentContent{}, chain.Through)
	}
	return err
}

// isStalledAfterBase reports whether entries after position's base have been missing for at least duration.
func isStalledAfterBase(position *pb.ArchivePosition, duration time.Duration) bool {
	return slices.ContainsFunc(position.MissingSpans, func(span *pb.ArchivePosition_Span) bool {
		return span.ThroughIndex > position.BaseIndex && span.StalledMicros >= duration.Microseconds()
	})
}

// finishPosition returns the position that a leader logs after its step, even a failed one.
func (s *step) finishPosition(finishedBase archive.BaseName) *pb.ArchivePosition {
	position := s.Position
	if s.lostThrough != 0 && uint64(s.lostThrough) >= position.SinceIndex {
		position.SinceIndex, position.RestorableTimeMicros = uint64(s.lostThrough)+1, 0
	}
	if uint64(finishedBase.Index) > position.BaseIndex {
		if !position.HasBase() || isStalledAfterBase(position, 0) {
			position.RestorableSinceMicros = int64(finishedBase.Time)
		}
		position.BaseIndex, position.BaseTimeMicros = uint64(finishedBase.Index), int64(finishedBase.Time)
	}
	if position.HasBase() && int64(s.archivedTime) > position.BaseTimeMicros && !isStalledAfterBase(position, 0) && !s.IsHalfRestored {
		position.RestorableTimeMicros = int64(s.archivedTime)
	}
	s.isWaiting = s.isWaiting || position.RestorableTimeMicros == 0
	return position
}

// fillArchive uploads the entries of a node that does not lead, unless another node is doing so.
func (s *step) fillArchive(ctx context.Context, wasLeader bool) error {
	timeout := takeoverTimeout
	if index := s.getCompleteIndex(); index > s.filledIndex {
		s.filledIndex, s.progressTime = index, s.now
	}
	if s.filledIndex >= s.Through {
		return nil
	}
	if s.isWaiting = s.IsFinal || uint64(s.filledIndex) < s.Position.Index; wasLeader {
		s.progressTime = s.now - takeoverTimeout
	} else if s.isWaiting { // No leader will upload the next entry.
		timeout = uploadInterval - TickInterval
	} else if s.progressTime = max(s.progressTime, s.openTime); s.isStoreSlow { // The leader goes first after an outage.
		timeout = slowTakeoverTimeout
	}
	if s.now-s.progressTime < timeout {
		return nil
	}
	after := max(s.filledIndex, s.getLogStart())
	chain, err := s.listOwnChain(ctx, after)
	if err != nil {
		if s.progressTime = s.now; s.IsFinal && errors.Is(err, errOtherHistory) {
			s.filledIndex = s.Through
		}
		return err
	}
	if s.filledIndex = min(chain.Through, s.Through); chain.Through >= s.Through || chain.Through > after && !wasLeader {
		s.progressTime = s.now
		return nil
	}
	name, err := s.uploadSegment(ctx, &segmentContent{}, chain.Through)
	if err == nil {
		s.filledIndex = name.Through
	}
	return err
}
