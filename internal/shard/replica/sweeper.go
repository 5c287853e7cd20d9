package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	// A sweep reads sweepStepBytes at a time: at least every maxSweepStepInterval,
	// and at sweepSpeedRatio times the rate at which rows expire.
	sweepStepBytes       = 256 << 10
	maxSweepStepInterval = 30 * time.Millisecond
	sweepSpeedRatio      = 4
	// A sweep begins once half of the store, and at least minExpiredBytes, should have expired.
	minExpiredBytes = 4 * storage.BytesPerSample
	// The forecast does not survive a restart or a split, so sweeps also recur at an average of sweepBytesPerSecond.
	sweepBytesPerSecond = 1 << 20
)

// expiredRows estimates, on every replica, the bytes that a sweep would purge.
type expiredRows struct {
	forecast kv.ExpiryForecast
	// Of byteCount, recentBytes expired within the last MaintenanceInterval.
	byteCount, recentBytes int64
}

func (e *expiredRows) update(store *storage.Store, now ids.Timestamp) {
	for _, sample := range store.TakeSamples() {
		e.forecast.Add(sample, storage.BytesPerSample, now)
	}
	e.recentBytes = e.forecast.TakeExpired(now)
	e.byteCount = min(e.byteCount+e.recentBytes, store.DiskBytes())
}

// sweeper reclaims the space of expired rows. Expiry itself needs no work, so
// no index is kept and a mass expiry costs nothing. The deletions go through
// the log, so replicas stay identical.
type sweeper struct {
	leader *leader
	// spans is what the running sweep has yet to read.
	spans []keys.Span
	// Every row that expired through sweptTime has been purged, or soon will be.
	sweptTime ids.Timestamp
	// dueTime is when the next sweep begins at the latest, or zero until maintain sets it.
	dueTime time.Duration
}

func (s *sweeper) maintain() {
	l := s.leader
	applied, expired := &l.replica.applied, &l.replica.expiredRows
	now, storeBytes := l.shared.Runtime.Elapsed(), applied.store.DiskBytes()
	if s.dueTime == 0 {
		s.dueTime = now + l.shared.Config.SweepInterval + time.Duration(storeBytes/sweepBytesPerSecond)*time.Second
	}
	surgeBytes := applied.store.GetSurgeBytes()
	isDue := now >= s.dueTime && 2*surgeBytes <= storeBytes || expired.byteCount-surgeBytes >= max((storeBytes-surgeBytes)/2, minExpiredBytes)
	if len(s.spans) > 0 || applied.LatestExpiry <= s.sweptTime || !isDue {
		return
	}
	s.spans, s.sweptTime, s.dueTime, expired.byteCount = applied.Shard.Range().Spans(), applied.LogTime, 0, 0
	// On an idle shard, only an entry advances log time.
	l.writes.RequestEntry()
	s.scheduleStep()
}

func (s *sweeper) scheduleStep() {
	r := s.leader.replica
	interval := MaintenanceInterval * sweepStepBytes / time.Duration(sweepSpeedRatio*r.expiredRows.recentBytes+1)
	r.shared.Runtime.After(min(interval, maxSweepStepInterval), func() { r.post(s.step) })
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
