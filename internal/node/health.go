package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/leadership"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// Readings are random times apart, so that they cannot keep step with a CPU quota's period.
	maxHealthInterval = 2 * replica.TickInterval
	idleHealthDelay   = 200 * time.Millisecond
	voterSetsLifetime = time.Second
	catchUpTimeout    = time.Second
	lossProbeInterval = 4 * time.Millisecond
)

// healthSampler feeds the node's leadership.Monitor. One task at a time runs it.
type healthSampler struct {
	node            *Node
	voterSets       [][]ids.NodeID
	voterSetsExpiry time.Duration
	unhealthyReason string
	// catchUpEnd is catchUpTimeout after learnerAppendCount last rose.
	learnerAppendCount int64
	catchUpEnd         time.Duration
}

func (s *healthSampler) scheduleReading() {
	shared := s.node.shared
	delay := env.Jitter(shared.Runtime, maxHealthInterval)
	if s.node.isIdle.Load() {
		delay += idleHealthDelay
	}
	if target := shared.Health.GetProbeTarget(); target != 0 {
		for offset := time.Duration(0); offset < delay; offset += lossProbeInterval {
			shared.Runtime.After(offset, func() { s.node.options.Network.Send(target, &peerpb.Message{}) })
		}
	}
	due := shared.Runtime.Elapsed() + delay
	shared.Runtime.After(delay, func() {
		if !s.node.isStopped.Load() {
			shared.Health.ObserveTimerDelay(shared.Runtime.Elapsed() - due)
			s.updateVerdict()
			s.scheduleReading()
		}
	})
}

func (s *healthSampler) updateVerdict() {
	n, shared := s.node, s.node.shared
	now, syncs, resources := shared.Runtime.Elapsed(), shared.Log.GetSyncTimes(), n.options.GetResourceSignals()
	if now >= s.voterSetsExpiry {
		s.voterSets, s.voterSetsExpiry = n.listVoterSets(), now+voterSetsLifetime
	}
	if count := shared.Counters.LearnerAppends.Load(); count != s.learnerAppendCount {
		s.learnerAppendCount, s.catchUpEnd = count, now+catchUpTimeout
	}
	var readProbe diskio.ReadProbeResult
	if n.options.ProbeReads != nil {
		readProbe = n.options.ProbeReads(shared.Health.GetReadProbeRequest())
	}
	shared.Health.Update(leadership.Readings{
		SyncCount: syncs.Count, SyncDuration: syncs.Total, PendingSyncDuration: syncs.Pending, IsCatchingUp: now < s.catchUpEnd,
		ReadProbe: readProbe, RunQueueDelay: resources.RunQueueDelay, CoreCount: shared.Budget.Limits.CoreCount,
		CPUUtilization: resources.CPUUtilization, AvailableCoreCount: resources.AvailableCPUShare * shared.Budget.Limits.CoreCount,
		UncommittedBytes: shared.WriteScheduler.GetUncommittedBytes(),
		GetSegmentCounts: n.options.Network.GetSegmentCounts, VoterSets: s.voterSets,
	}, now)
	if shared.Health.IsStarved() {
		n.FanIn().ReportStarvation(now)
	}
	for _, peer := range shared.Health.ListUrgentPeers() {
		shared.Peers.Watch(peer)
	}
	reason := n.getUnhealthyReason()
	if reason == s.unhealthyReason {
		return
	}
	if s.unhealthyReason = reason; reason == "" {
		shared.Logger.Info("node is healthy again")
	} else {
		shared.Logger.Warn("node is unhealthy, and hands over its leaderships", "reason", reason)
	}
	// A quiescent leader would neither hand over nor renew its status.
	for _, r := range n.replicas.list() {
		if r.View().IsLeader {
			r.Wake()
		}
	}
	n.directory.NotifyChange()
}

func (n *Node) listVoterSets() (sets [][]ids.NodeID) {
	for _, r := range n.replicas.list() {
		if voters := peers.AppendVoterNodes(nil, r.View().Shard); slices.Contains(voters, n.shared.NodeID) {
			sets = append(sets, voters)
		}
	}
	slices.SortFunc(sets, slices.Compare)
	return slices.CompactFunc(sets, slices.Equal)
}

func (h directoryHost) GetPendingSyncDuration() time.Duration {
	return h.shared.Log.GetSyncTimes().Pending
}

func (n *Node) isSlow() bool { return n.shared.Health.IsSlow(n.shared.NodeID) }

func (n *Node) getUnhealthyReason() string {
	if n.diskFreeBytes.Load() < n.shared.Config.DiskReserveBytes {
		return "its disk is full"
	}
	if failure := n.replicas.storeFailure.Load(); failure != nil {
		return *failure
	}
	return n.shared.Health.GetSlowReason()
}

// updateStoreFailure reports whether any running replica's store is failing.
func (s *replicaSet) updateStoreFailure() (isFailing bool) {
	for _, r := range s.list() {
		if err := r.GetStoreFailure(); err != nil {
			s.storeFailure.Store(new(fmt.Sprintf("its store of shard %d is failing: %.300q", r.ShardID(), err)))
			return true
		}
	}
	s.storeFailure.Store(nil)
	return false
}
