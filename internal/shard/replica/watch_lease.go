package replica

import (
	"bytes"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
)

// leaseKeeper maintains a leader's statepb.WatchLease, with one command at a time.
type leaseKeeper struct {
	leader *leader
	// needsRenewal and requested wait for the next command.
	needsRenewal bool
	requested    keys.RangeSet

	// planned is nil unless a command is on its way. Fetches use its ranges at once, and it is submitted
	// when no fetch from plannedAt or before is left. So every write after it logs the expiries that it replaces.
	planned     *statepb.WatchLease
	plannedAt   ids.Index
	isSubmitted bool

	// ranges are those of rangesOf.
	ranges   keys.RangeSet
	rangesOf *statepb.WatchLease
	// markIndex was the end of the log at markTime.
	markIndex ids.Index
	markTime  time.Duration
}

// getWatchedRanges returns the ranges in which a fetch that starts now must prepare to log expiries.
func (k *leaseKeeper) getWatchedRanges() keys.RangeSet {
	applied := &k.leader.replica.applied
	lease := applied.WatchLease
	if len(k.planned.GetRanges()) > 0 {
		lease = k.planned
	}
	if lease != k.rangesOf {
		k.ranges, k.rangesOf = changefeed.ListRanges(lease, applied.Shard.Range()), lease
	}
	return k.ranges
}

// getClusterVersion corrects the node's knowledge, which can lag: a lease proves the version whose entries can hold expiries.
func (k *leaseKeeper) getClusterVersion() ids.ClusterVersion {
	version := k.leader.shared.Host.GetClusterVersion()
	if k.leader.replica.applied.WatchLease != nil {
		return max(version, ids.ClusterVersion(ids.FeatureWatch))
	}
	return version
}

func (k *leaseKeeper) receiveRenewal(renewal *peerpb.WatchRenewal) {
	l := k.leader
	l.replica.wake()
	if k.needsRenewal = true; renewal.AddsRange {
		k.requested = changefeed.AddRange(k.requested, keys.Range{Start: bytes.Clone(renewal.Start), End: bytes.Clone(renewal.End)})
	}
	// Only a committed entry shows the watchers of an idle shard that they are not cut off.
	if now := l.shared.Runtime.Elapsed(); now-k.markTime >= watchRenewalInterval*9/10 {
		if l.group.lastIndex <= k.markIndex+1 {
			l.writes.RequestEntry()
		}
		k.markIndex, k.markTime = l.group.lastIndex, now
	}
}

// maintain ends a lease that nobody has renewed.
func (k *leaseKeeper) maintain() {
	r := k.leader.replica
	now, isConfirmed := r.shared.Peers.ReadClusterTime()
	if lease := r.applied.WatchLease; lease != nil && k.planned == nil && !k.needsRenewal && k.leader.canPropose() &&
		isConfirmed && now > ids.Timestamp(lease.ExpiresAtMicros) {
		r.wake()
		k.planned = &statepb.WatchLease{}
	}
}

func (k *leaseKeeper) advance() {
	l, applied := k.leader, &k.leader.replica.applied
	if k.needsRenewal && k.planned == nil && l.canPropose() && l.shared.Host.GetClusterVersion().Allows(ids.FeatureWatch) {
		now := max(l.shared.Peers.ClusterTime(), applied.LogTime) // An unconfirmed time may be far behind.
		k.planned = changefeed.PlanLease(applied.WatchLease, applied.Shard.Range(), k.requested, now, l.shared.Config.WatchRetention)
		k.plannedAt, k.needsRenewal, k.requested = applied.Entry.Index, false, nil
	}
	if k.planned != nil && !k.isSubmitted && !l.writes.HasFetchThrough(k.plannedAt) {
		k.isSubmitted = true
		l.submitControl(&statepb.Control{Command: &statepb.Control_WatchLease{WatchLease: k.planned}}, nil, func(bool) {
			k.planned, k.isSubmitted = nil, false
		})
	}
}
