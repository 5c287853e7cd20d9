package replica

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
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
	// The spans that slow scans are read first, a step every scannedStepInterval. At most maxScannedSpanCount wait.
	scannedStepInterval = 5 * time.Millisecond
	maxScannedSpanCount = 256
	// A step's deletions are usually applied within purgeApplyDelay.
	purgeApplyDelay = 500 * time.Millisecond
	// A store below minReportedBytes is swept within seconds, so its followers get no reports.
	minReportedBytes = 16 << 20
	// While a member's disk is full, sweeps recur and read fullDiskSweepFactor times as fast.
	fullDiskSweepFactor = 16
)

// expiredRows estimates, on every replica, the bytes that a sweep would purge.
type expiredRows struct {
	forecast kv.ExpiryForecast
	// Of byteCount, recentBytes expired within the last MaintenanceInterval.
	byteCount, recentBytes int64
	// sampledStore is the latest store whose earlier rows were asked for.
	sampledStore *storage.Store
}

// coverStoredRows adds the rows that the store had before this replica applied any, as after a restart, a split, a merge or a snapshot.
func (e *expiredRows) coverStoredRows(store *storage.Store, hasExpiries bool) {
	if store != e.sampledStore && hasExpiries {
		store.RequestStoredSamples()
	}
	e.sampledStore = store
}

func (e *expiredRows) update(store *storage.Store, now ids.Timestamp) {
	for _, sample := range store.TakeSamples() {
		e.forecast.Add(sample.Value, sample.ByteCount, now)
	}
	e.recentBytes = e.forecast.TakeExpired(now)
	e.byteCount = min(e.byteCount+e.recentBytes, store.DiskBytes())
}

// sweeper reclaims the space of expired rows. Expiry itself needs no work, so
// no index is kept and a mass expiry costs nothing. The deletions go through
// the log, so replicas stay identical.
type sweeper struct {
	leader *leader
	// scanned are the spans whose expired rows slow scans. Of the first, scannedRest is unread, if it has begun.
	scanned     []keys.Span
	scannedRest *keys.Span
	isStepping  bool
	// wasRunning means that the last report was of a running sweep.
	wasRunning bool
	// Every row that expired through sweptTime has been purged, or soon will be.
	sweptTime ids.Timestamp
	// isUrgent means that a member's disk was full at the last maintain.
	isUrgent bool
}

func (s *sweeper) maintain() {
	s.beginSweepIfDue()
	s.startSteps()
	s.sendReports()
}

func (s *sweeper) beginSweepIfDue() {
	l := s.leader
	applied, expired, schedule := &l.replica.applied, &l.replica.expiredRows, &l.replica.sweepSchedule
	now, storeBytes := l.shared.Runtime.Elapsed(), applied.store.DiskBytes()
	surgeBytes, waitDuration := applied.store.GetSurgeBytes(), now-schedule.waitStart
	if s.isUrgent = l.hasMemberWithFullDisk(); s.isUrgent {
		l.offerSnapshotsToExhaustedMembers()
	}
	// A new leader, as after a restart or a split, does not know what has expired.
	// A shard that refuses writes therefore sweeps without a pause.
	diskFailure, _ := l.checkDiskSpace()
	isDue := diskFailure != nil ||
		s.isUrgent && (s.sweptTime == 0 || waitDuration >= schedule.interval/fullDiskSweepFactor || expired.byteCount >= minExpiredBytes) ||
		waitDuration >= schedule.interval && 2*surgeBytes <= storeBytes || applied.store.ExceedsSpareSpace(expired.byteCount) ||
		expired.byteCount-surgeBytes >= max((storeBytes-surgeBytes)/2, minExpiredBytes)
	if len(schedule.spans) > 0 || applied.LatestExpiry <= s.sweptTime || !isDue {
		return
	}
	schedule.spans, s.sweptTime, expired.byteCount = applied.Shard.Range().Spans(), applied.LogTime, 0
	schedule.restartWait(now, l.shared.Config.SweepInterval, storeBytes)
	// On an idle shard, only an entry advances log time.
	l.writes.RequestEntry()
}

func (s *sweeper) sendReports() {
	r := s.leader.replica
	isRunning := len(r.sweepSchedule.spans) > 0
	hasWork := isRunning || r.applied.LatestExpiry > s.sweptTime
	if !s.wasRunning && (!hasWork || r.applied.store.DiskBytes() < minReportedBytes) {
		return
	}
	s.wasRunning = isRunning
	for _, member := range r.applied.Shard.Replicas {
		if member.ReplicaID() != r.id && r.shared.Peers.IsLive(member.NodeID()) {
			report := r.sweepSchedule.newReport(r.shared.Runtime.Elapsed())
			report.ExpiredBytes = r.expiredRows.byteCount
			r.group.send(member.ReplicaID(), &peerpb.ReplicaMessage{SweepReport: report})
		}
	}
}

func (r *Replica) receiveSweepReport(report *peerpb.SweepReport) {
	r.sweepSchedule.applyReport(report, r.shared.Runtime.Elapsed(), r.applied.Shard.Range())
	if len(r.sweepSchedule.spans) > 0 {
		r.expiredRows.byteCount = min(r.expiredRows.byteCount, report.ExpiredBytes)
	}
}

func (s *sweeper) addScannedSpan(span keys.Span) {
	isQueued := slices.ContainsFunc(s.scanned, func(queued keys.Span) bool { return queued.Contains(span.Start) && !span.Contains(queued.End) })
	if !isQueued && len(s.scanned) < maxScannedSpanCount {
		s.scanned = append(s.scanned, span)
		s.startSteps()
	}
}

func (s *sweeper) hasSpans() bool {
	return len(s.scanned)+len(s.leader.replica.sweepSchedule.spans) > 0
}

func (s *sweeper) startSteps() {
	if !s.isStepping && s.hasSpans() {
		s.isStepping = true
		s.scheduleStepAfter(maxSweepStepInterval)
	}
}

func (s *sweeper) scheduleStep() {
	if s.isStepping = s.hasSpans(); !s.isStepping {
		return
	}
	r := s.leader.replica
	interval := MaintenanceInterval * sweepStepBytes / time.Duration(sweepSpeedRatio*r.expiredRows.recentBytes+1)
	if s.isUrgent {
		interval = min(interval, maxSweepStepInterval/fullDiskSweepFactor)
	}
	if len(s.scanned) > 0 {
		interval = min(interval, scannedStepInterval)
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
	f, span, isScanned, watched := &fetch{}, s.getNextSpan(), len(s.scanned) > 0, l.lease.getWatchedRanges()
	l.writes.startFetch(f, 0, func(source kv.FetchSource, logTime ids.Timestamp) (err error) {
		var rest *keys.Span
		f.Expired, rest, err = kv.FindExpired(source, span, logTime, sweepStepBytes)
		f.Expired = kv.ExcludeWatched(f.Expired, watched)
		l.replica.post(func() {
			if err != nil { // sweptTime already counts the span as purged
				s.scheduleStepAfter(MaintenanceInterval)
				return
			}
			if !l.closed {
				s.finishStep(isScanned, rest)
				s.scheduleStep()
			}
		})
		return err
	}, func() {})
}

func (s *sweeper) getNextSpan() keys.Span {
	switch {
	case s.scannedRest != nil:
		return *s.scannedRest
	case len(s.scanned) > 0:
		return s.scanned[0]
	default:
		return s.leader.replica.sweepSchedule.spans[0]
	}
}

// finishStep takes the unread rest of the step's span, or nil at its end.
func (s *sweeper) finishStep(isScanned bool, rest *keys.Span) {
	r := s.leader.replica
	switch schedule := &r.sweepSchedule; {
	case !isScanned && rest != nil:
		schedule.spans[0] = *rest
	case !isScanned:
		schedule.spans = schedule.spans[1:]
	case rest != nil:
		s.scannedRest = rest
	default:
		store, swept := r.applied.store, s.scanned[0]
		s.scanned, s.scannedRest = s.scanned[1:], nil
		r.shared.Runtime.After(purgeApplyDelay, func() { store.CompactSweptSpan(swept) })
	}
}
