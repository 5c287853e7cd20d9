package archiver

import (
	"context"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	gapPollInterval = 5 * time.Second
	// A position keeps its latest maxGapCount gaps, since it is logged with every segment.
	maxGapCount = 32
	// A segment with entries of a gap ends before maxOverlappedSegmentCount later ones do.
	maxOverlappedSegmentCount = 2 * maxSegmentBytes / minSegmentBytes
)

// addGap makes the nodes that have entries of span keep and upload them, although the leader no longer waits for that.
func (s *step) addGap(span *pb.ArchivePosition_Span) {
	if s.ClusterVersion.Allows(ids.FeatureArchiveGaps) {
		s.Position.Gaps = append(s.Position.Gaps, &pb.ArchivePosition_Span{ShardId: span.ShardId, AfterIndex: span.AfterIndex, ThroughIndex: span.ThroughIndex})
		s.nextGapPollTime = 0
	}
}

// pollGaps removes the entries that have arrived from the gaps, and the gaps that are older than the retention.
func (s *step) pollGaps(ctx context.Context) error {
	if s.now < s.nextGapPollTime {
		return nil
	}
	var gaps []*pb.ArchivePosition_Span
	for _, gap := range s.Position.Gaps {
		if s.isTimeConfirmed && gap.GapTimeMicros == 0 {
			gap.GapTimeMicros = int64(s.clusterTime)
		} else if s.isTimeConfirmed && s.clusterTime.Sub(ids.Timestamp(gap.GapTimeMicros)) > s.retention {
			continue
		}
		if err := s.fillSpan(ctx, gap); err != nil {
			return err
		}
		missing, err := s.archive.ListMissingSpans(ctx, gap, maxOverlappedSegmentCount)
		if err != nil {
			return err
		}
		gaps = append(gaps, missing...)
	}
	if s.Position.Gaps = slices.Clip(gaps[max(len(gaps)-maxGapCount, 0):]); !s.hasBacklog {
		s.nextGapPollTime = s.now + gapPollInterval
	}
	return nil
}
