package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// A sweep reads sweepStepBytes each sweepStepInterval, and sweeps are spaced
	// so that they average sweepBytesPerSecond.
	sweepStepBytes      = 256 << 10
	sweepStepInterval   = 30 * time.Millisecond
	sweepBytesPerSecond = 1 << 20
)

// sweeper reclaims the space of.Expired rows. Expiry itself needs no work, so
// no index is kept and a mass expiry costs nothing. The deletions go through
// the log, so replicas stay identical.
type sweeper struct {
	leader *leader
	// spans is what the running sweep has yet to read.
	spans []keys.Span
	// Every row that expired through sweptTime has been purged, or soon will be.
	sweptTime ids.Timestamp
	lastStart time.Duration
}

func (s *sweeper) maintain() {
	l := s.leader
	applied := &l.replica.applied
	now := l.shared.Runtime.Elapsed()
	interval := l.shared.Config.SweepInterval + time.Duration(applied.store.DiskBytes()/sweepBytesPerSecond)*time.Second
	if len(s.spans) > 0 || applied.LatestExpiry <= s.sweptTime || now-max(s.lastStart, l.start) < interval {
		return
	}
	s.spans, s.sweptTime, s.lastStart = applied.Shard.Range().Spans(), applied.LogTime, now
	// On an idle shard, only an entry advances log time.
	l.writes.RequestEntry()
	s.scheduleStep()
}

func (s *sweeper) scheduleStep() {
	r := s.leader.replica
	r.shared.Runtime.After(sweepStepInterval, func() { r.post(s.step) })
}

func (s *sweeper) step() {
	l := s.leader
	if l.closed || l.replica.applied.isFrozen() {
		return
	}
	l.replica.wake()
	if !l.canPropose() || l.shared.isDiskFull() {
		s.scheduleStep()
		return
	}
	f, span := &fetch{}, s.spans[0]
	l.writes.startFetch(f, 0, func(source kv.RowSource, logTime ids.Timestamp) (err error) {
		var rest *keys.Span
		f.Expired, rest, err = kv.FindExpired(source, span, logTime, sweepStepBytes)
		l.replica.post(func() {
			if rest != nil {
				s.spans[0] = *rest
			} else if s.spans = s.spans[1:]; len(s.spans) == 0 {
				return
			}
			s.scheduleStep()
		})
		return err
	})
}
