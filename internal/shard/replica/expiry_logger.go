package replica

import (
	"bytes"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	maxDueKeys          = 4096
	expiryScanStepBytes = 256 << 10
	// A scan for forgotten keys starts minRescanLead, and twice its expected duration, before they are due.
	minRescanLead = 2 * time.Second
	// scanBytesPerMillisecond is a pessimistic rate at which a scan passes a store's files.
	scanBytesPerMillisecond = 64 << 10
	// A range delete fetches the watched records that expire within rangeExpiryLead. If it is evaluated later, it starts over.
	rangeExpiryLead = time.Second
)

// expiryLogger makes a leader log the expiries of watched records that no write replaces.
// Its index has the records that the leader wrote, and those that a scan of the leased ranges found.
type expiryLogger struct {
	leader  *leader
	index   changefeed.ExpiryIndex
	account *budget.Account

	// indexed has the ranges of lease that have been scanned, or are in scans.
	lease   *statepb.WatchLease
	indexed keys.RangeSet
	scans   []expiryScan
	flow    admission.Flow
	// The scans that began at scanStart have so far taken scanDuration.
	scanStart, scanDuration time.Duration
	isScanning, isTimerSet  bool
	// fetchedAt was the applied index when the last fetch of due keys started, and fetchedKeys are those keys.
	fetchedAt   ids.Index
	fetchedKeys [][]byte
	// None of fetchedKeys expires before minFetchedExpiry, and none that scans will add before minScannedExpiry.
	minFetchedExpiry, minScannedExpiry ids.Timestamp
	// now is the last result of advanceTime.
	now ids.Timestamp
}

// expiryScan looks for the records in a range that have a TTL. The index already has those that expire in (now, floor].
type expiryScan struct {
	keys.Range
	now, floor ids.Timestamp
}

// addWrittenRecord is kv.Base.OnExpiringRecord.
func (x *expiryLogger) addWrittenRecord(key []byte, expiry, checkTime ids.Timestamp) {
	if x.leader.lease.getWatchedRanges().Contains(key) {
		x.index.Add(key, expiry, checkTime)
	}
}

// findExpiryMark returns a time before which the entries so far have every watched expiry, or zero.
func (x *expiryLogger) findExpiryMark() ids.Timestamp {
	if watched := x.leader.lease.getWatchedRanges(); len(watched) == 0 || !x.hasBegunScans(keys.Range{}, watched) {
		return 0
	}
	mark := x.index.FindMinExpiry()
	if len(x.scans) > 0 {
		mark = min(mark, x.minScannedExpiry)
	}
	if len(x.fetchedKeys) > 0 {
		mark = min(mark, x.minFetchedExpiry)
	}
	return mark
}

// advance follows the applied lease, and keeps the timer running while there is work.
func (x *expiryLogger) advance() {
	applied := &x.leader.replica.applied
	// The entries of earlier terms may have records with a TTL, which only a scan finds.
	if x.lease != applied.WatchLease && !x.leader.holds.contains(holdEarlierTerms) {
		if applied.WatchLease.GetSinceIndex() != x.lease.GetSinceIndex() {
			x.indexed = nil
		}
		ranges := changefeed.ListRanges(applied.WatchLease, applied.Shard.Range())
		for _, leased := range ranges {
			if applied.LatestExpiry != 0 {
				x.addScans(x.indexed.ListGaps(leased), 0, 0, 0)
			}
		}
		x.lease, x.indexed = applied.WatchLease, ranges
	}
	if !x.leader.writes.HasFetchThrough(x.fetchedAt) {
		x.fetchedKeys = nil
	}
	if len(x.scans) > 0 || !x.index.IsEmpty() {
		x.scheduleStep(changefeed.BucketDuration)
	}
}

func (x *expiryLogger) addScans(ranges keys.RangeSet, now, floor, minExpiry ids.Timestamp) {
	for _, r := range ranges {
		if len(x.scans) == 0 {
			x.scanStart = x.leader.shared.Runtime.Elapsed()
		}
		x.scans, x.minScannedExpiry = append(x.scans, expiryScan{r, now, floor}), minExpiry
	}
}

func (x *expiryLogger) scheduleStep(delay time.Duration) {
	if r := x.leader.replica; !x.isTimerSet {
		x.isTimerSet = true
		r.shared.Runtime.After(delay, func() { r.post(x.runStep) })
	}
}

func (x *expiryLogger) runStep() {
	l, r := x.leader, x.leader.replica
	if x.isTimerSet = false; l.closed || r.applied.IsFrozen() {
		return
	}
	if len(l.lease.getWatchedRanges()) == 0 {
		x.index = changefeed.ExpiryIndex{}
	}
	defer x.chargeIndex()
	now := x.advanceTime()
	if len(x.scans) == 0 {
		// The last scan may have read a smaller range.
		expectedDuration := max(x.scanDuration, time.Duration(r.applied.store.FileBytes()/scanBytesPerMillisecond)*time.Millisecond)
		if rescan, isNeeded := x.index.BeginRescan(now.Add(minRescanLead + 2*expectedDuration)); isNeeded {
			x.addScans(x.indexed.Intersect(rescan.Range), now, rescan.Floor, rescan.MinExpiry)
			// The scan must see the records that the index refused, and whose entries have not been applied.
			x.isScanning = true
			r.runAfterApplied(l.group.lastIndex, func() { x.isScanning = false })
		}
	}
	x.startScanStep()
	if !x.index.HasDue(now) || !l.canPropose() || !l.shared.HasFreeReserve(ReclaimReserveShare) {
		return
	}
	if !l.writes.HasFetchThrough(x.fetchedAt) {
		x.fetchDueKeys(now)
	}
	if x.index.HasDue(now) {
		x.scheduleStep(2 * time.Millisecond)
	}
}

// advanceTime returns a time that a correct clock has reached. It never rests on this node's clock alone, because
// a key that is taken early returns to the index at that time. It never falls, so a key that was due stays due.
func (x *expiryLogger) advanceTime() ids.Timestamp {
	applied := &x.leader.replica.applied
	earliest, _, _ := x.leader.shared.Peers.BoundTime(applied.Shard) // zero while unknown
	x.now = max(x.now, earliest, applied.LogTime)
	return x.now
}

func (x *expiryLogger) chargeIndex() {
	x.account.Set(x.index.GetByteCount())
	x.index.MaxBytes = x.account.GetLimitBytes()
}

func (x *expiryLogger) fetchDueKeys(now ids.Timestamp) {
	minExpiry := x.index.FindMinExpiry()
	l, f, dueKeys := x.leader, &fetch{}, x.index.TakeDue(now, maxDueKeys)
	l.replica.wake()
	x.fetchedAt, x.fetchedKeys, x.minFetchedExpiry = l.replica.applied.Entry.Index, dueKeys, minExpiry
	l.writes.startFetch(f, 0, func(source kv.FetchSource, _ ids.Timestamp) (err error) {
		f.Due, f.RowBytes, err = kv.FetchDue(source, kv.CachedVersions{Namespace: l.writes.versions}, dueKeys, now)
		f.Expiry = math.MaxInt64 - 1 // Only the end of the leader discards it.
		return err
	}, func() {
		for _, key := range dueKeys[f.Due.Len():] {
			x.index.Add(key, minExpiry, minExpiry)
		}
	})
}

// listRangeExpiries returns the kv.Write.RangeExpiries of calls, by index.
func (x *expiryLogger) listRangeExpiries(calls []Call, watched keys.RangeSet) (byIndex map[int]*kv.RangeExpiries) {
	if len(watched) == 0 {
		return nil
	}
	applied := &x.leader.replica.applied
	for index, call := range calls {
		requested, deletesRange := call.GetWrite().GetDeletedRange()
		if !deletesRange || !slices.ContainsFunc(watched, requested.Overlaps) {
			continue
		}
		if byIndex == nil {
			byIndex = map[int]*kv.RangeExpiries{}
		}
		deleted, now := requested.Intersect(applied.Shard.Range()), x.advanceTime()
		expiries := &kv.RangeExpiries{Watched: watched, Deadline: now.Add(rangeExpiryLead), Deleted: deleted}
		if byIndex[index] = expiries; x.hasIndexed(deleted, watched) {
			expiries.Keys, expiries.CompleteThrough = x.index.ListKeys(deleted, expiries.Deadline, maxDueKeys)
		}
		if len(x.fetchedKeys) > 0 {
			fetching := slices.DeleteFunc(slices.Clone(x.fetchedKeys), func(key []byte) bool { return !deleted.Contains(key) })
			expiries.Keys = append(fetching, expiries.Keys...)
		}
	}
	return byIndex
}

// hasIndexed reports whether the index has seen the records of the watched parts of r.
func (x *expiryLogger) hasIndexed(r keys.Range, watched keys.RangeSet) bool {
	return !slices.ContainsFunc(x.scans, func(scan expiryScan) bool { return scan.Overlaps(r) }) && x.hasBegunScans(r, watched)
}

func (x *expiryLogger) hasBegunScans(r keys.Range, watched keys.RangeSet) bool {
	return !slices.ContainsFunc(watched, func(part keys.Range) bool { return len(x.indexed.ListGaps(part.Intersect(r))) > 0 })
}

func (x *expiryLogger) startScanStep() {
	l, r := x.leader, x.leader.replica
	if x.isScanning || len(x.scans) == 0 || l.closed {
		return
	}
	x.isScanning = true
	scan, store := x.scans[0], r.applied.store
	r.shared.ReadSchedulers[costlyReads].Submit(&x.flow, func() (isDone bool) {
		var found []*pb.Record
		var rest *keys.Range
		snapshot, err := store.Snapshot()
		if err == nil {
			rest, err = kv.VisitExpiringKeys(snapshot, scan.Range, expiryScanStepBytes, func(key []byte, expiry ids.Timestamp) {
				if expiry > scan.floor || expiry <= scan.now {
					found = append(found, &pb.Record{Key: bytes.Clone(key), ExpiresAtMicros: int64(expiry)})
				}
			})
			snapshot.Close()
		}
		r.post(func() { x.finishScanStep(found, rest, err) })
		return true
	})
}

func (x *expiryLogger) finishScanStep(found []*pb.Record, rest *keys.Range, err error) {
	r := x.leader.replica
	if x.isScanning, x.scanDuration = false, r.shared.Runtime.Elapsed()-x.scanStart; err != nil {
		r.handleStoreError(err) // The timer repeats the step.
		return
	}
	for _, record := range found {
		x.index.Add(record.Key, ids.Timestamp(record.ExpiresAtMicros), ids.Timestamp(record.ExpiresAtMicros))
	}
	if rest != nil {
		x.scans[0].Range = *rest
	} else {
		x.scans = x.scans[1:]
	}
	x.chargeIndex()
	x.startScanStep()
}
