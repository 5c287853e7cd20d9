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
	// A sweep begins once half of the store, and at least minExpiredBytes, should have expired,
	// or more than the disk has space for.
	minExpiredBytes = 4 * storage.BytesPerSample
	// The forecast does not survive a restart or a split, so sweeps also recur at an average of sweepBytesPerSecond.
	sweepBytesPerSecond = 1 << 20
	// While a member's disk is full, sweeps recur and read fullDiskSweepFactor times as fast.
	fullDiskSweepFactor = 16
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
	// The next sweep begins at the latest interval after waitStart. interval is zero until maintain sets both.
	waitStart, interval time.Duration
	// isUrgent means that a member's disk was full at the last maintain.
	isUrgent bool
}

func (s *sweeper) maintain() {
	l := s.leader
	applied, expired := &l.replica.applied, &l.replica.expiredRows
	now, storeBytes := l.shared.Runtime.Elapsed(), applied.store.DiskBytes()
	if s.interval == 0 {
		s.waitStart, s.interval = now, l.shared.Config.SweepInterval+time.Duration(storeBytes/sweepBytesPerSecond)*time.Second
	}
	surgeBytes, waitDuration := applied.store.GetSurgeBytes(), now-s.waitStart
	if s.isUrgent = l.hasMemberWithFullDisk(); s.isUrgent {
		l.offerSnapshotsToExhaustedMembers()
	}
	// A new leader, as after a restart or a split, does not know what has expired.
	// A shard that refuses writes therefore sweeps without a pause.
	diskFailure, _ := l.checkDiskSpace()
	isDue := diskFailure != nil ||
		s.isUrgent && (s.sweptTime == 0 || waitDuration >= s.interval/fullDiskSweepFactor || expired.byteCount >= minExpiredBytes) ||
		waitDuration >= s.interval && 2*surgeBytes <= storeBytes || applied.store.ExceedsSpareSpace(expired.byteCount) ||
		expired.byteCount-surgeBytes >= max((storeBytes-surgeBytes)/2, minExpiredBytes)
	if len(s.spans) > 0 || applied.LatestExpiry <= s.sweptTime || !isDue {
		return
	}
	s.spans, s.sweptTime, s.interval, expired.byteCount = applied.Shard.Range().Spans(), applied.LogTime, 0, 0
	// On an idle shard, only an entry advances log time.
	l.writes.RequestEntry()
	s.scheduleStepAfter(maxSweepStepInterval)
}

func (s *sweeper) scheduleStep() {
	r := s.leader.replica
	interval := MaintenanceInterval * sweepStepBytes / time.Duration(sweepSpeedRatio*r.expiredRows.recentBytes+1)
	if s.isUrgent {
		interval = min(interval, maxSweepStepInterval/fullDiskSweepFactor)
	}
	s.scheduleStepAfter(min(interval, maxSweepStepInterval))
}

func (s *sweeper) scheduleStepAfter(delay time.Duration) {
	r := s.leader.replica
	r.shared.Runtime.After(delay, func() { r.post(s.step) })
}

func (s *sweeper) step() {
	l := s.leader
	if l.closed || l.replica.applied.IsFrozen() {
		return
	}
	l.replica.wake()
	if !l.canPropose() || !l.shared.HasFreeReserve(ReclaimReserveShare) {
		s.scheduleStepAfter(maxSweepStepInterval)
		return
	}
	f, span, watched := &fetch{}, s.spans[0], l.lease.getWatchedRanges()
	l.writes.startFetch(f, 0, func(source kv.RowSource, logTime ids.Timestamp) (err error) {
		var rest *keys.Span
		f.Expired, rest, err = kv.FindExpired(source, span, logTime, sweepStepBytes)
		f.Expired = kv.ExcludeWatched(f.Expired, watched)
		l.replica.post(func() {
			if err != nil { // sweptTime already counts the span as purged
				s.scheduleStepAfter(MaintenanceInterval)
				return
			}
			if rest != nil {
				s.spans[0] = *rest
			} else if s.spans = s.spans[1:]; len(s.spans) == 0 {
				return
			}
			s.scheduleStep()
		})
		return err
	}, func() {})
}
