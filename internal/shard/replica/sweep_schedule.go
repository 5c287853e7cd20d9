package replica

import (
	"bytes"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// The forecast is only a sample, so sweeps also recur at an average of sweepBytesPerSecond.
const sweepBytesPerSecond = 1 << 20

// sweepSchedule is the state of the sweeps of a whole shard. Followers copy the leader's, so that a new leader continues it.
type sweepSchedule struct {
	// spans is what the running sweep has yet to read.
	spans []keys.Span
	// The next sweep begins at the latest interval after waitStart. interval is zero until update sets both.
	waitStart, interval time.Duration
}

func (s *sweepSchedule) restartWait(now, minInterval time.Duration, storeBytes int64) {
	s.waitStart, s.interval = now, minInterval+time.Duration(storeBytes/sweepBytesPerSecond)*time.Second
}

func (s *sweepSchedule) update(runtime env.Runtime, minInterval time.Duration, storeBytes int64, isLeader bool) {
	now := runtime.Elapsed()
	if s.interval == 0 {
		// The wait before a restart or a split is unknown. A full one each time could postpone a large shard's sweep indefinitely.
		s.restartWait(now, minInterval, storeBytes)
		if s.interval > minInterval {
			s.waitStart -= env.Jitter(runtime, s.interval-minInterval)
		}
	} else if !isLeader && now-s.waitStart >= s.interval+2*MaintenanceInterval {
		// The leader sends no reports. Otherwise, a failover would start the sweeps of all of a node's shards at once.
		s.restartWait(now, minInterval, storeBytes)
	}
}

func (s *sweepSchedule) newReport(now time.Duration) *peerpb.SweepReport {
	report := &peerpb.SweepReport{WaitSeconds: uint32((now - s.waitStart).Seconds()), IntervalSeconds: uint32(s.interval.Seconds())}
	if len(s.spans) > 0 {
		report.NextStoreKey = s.spans[0].Start
	}
	return report
}

func (s *sweepSchedule) applyReport(report *peerpb.SweepReport, now time.Duration, shardRange keys.Range) {
	s.waitStart, s.interval = now-time.Duration(report.WaitSeconds)*time.Second, time.Duration(report.IntervalSeconds)*time.Second
	s.spans = nil
	for _, span := range shardRange.Spans() {
		if span.Contains(report.NextStoreKey) {
			s.spans = []keys.Span{{Start: bytes.Clone(report.NextStoreKey), End: span.End}}
		} else if s.spans != nil {
			s.spans = append(s.spans, span)
		}
	}
}
