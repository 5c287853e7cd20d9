package node

import (
	"cmp"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/scrub"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// Stats is a reading of a node's gauges and cumulative counters.
type Stats struct {
	// Counters is live; read its fields with Load.
	Counters *replica.Counters
	Log      raftlog.Stats
	LogBytes int64
	// WatchEventBytes is the size of the events that wait for watchers.
	WatchEventBytes int64
	Storage         storage.EngineStats
	Scrub           scrub.Stats
	// IsLogDamaged means that the node could not restart until the log has freed a segment.
	IsLogDamaged bool

	ForwardedCount, RedirectCount int64
	AdvisedRelayCount             int
	// LeaderlessCount and SplittingCount are numbers of local replicas.
	LeaderlessCount, SplittingCount int
	// Leaders holds the status of each shard that the node leads.
	Leaders []*pb.ShardStatus
}

// Stats returns the node's current Stats.
func (n *Node) Stats() Stats {
	stats := Stats{
		Counters: &n.shared.Counters, Log: n.shared.Log.Stats(), LogBytes: n.shared.Log.DiskBytes(),
		Storage: n.shared.Engine.Stats(), Scrub: n.scrubber.GetStats(), IsLogDamaged: n.shared.Log.HasDamagedSegment(),
		ForwardedCount: n.gateway.ForwardedCount.Load(), RedirectCount: n.gateway.RedirectCount.Load(),
		AdvisedRelayCount: len(n.gateway.FanIn.GetRelayAdvice().GetRelays()),
		Leaders:           directoryHost{n}.ListLeaders(),
	}
	stats.WatchEventBytes, _ = n.shared.Budget.WatchEvents.GetUsage()
	for _, r := range n.replicas.list() {
		view := r.View()
		// An idle leader runs no timers, and so does not step down without a majority.
		if !view.IsFrozen && (view.Leader == 0 || view.IsLeader && !n.hasLiveMajority(view.Shard)) {
			stats.LeaderlessCount++
		}
		if reshard.IsRunning(view.Split) {
			stats.SplittingCount++
		}
	}
	return stats
}

func (n *Node) hasLiveMajority(shard *pb.Shard) bool {
	return raftgroup.HasQuorum(shard, func(member *pb.Replica) bool { return n.shared.Peers.IsLive(member.NodeID()) })
}

// GetLoad returns the node's current load.
func (n *Node) GetLoad() *pb.NodeLoad {
	resources := n.shared.Host.GetResourceSignals()
	load := &pb.NodeLoad{
		CpuUtilization:       resources.CPUUtilization,
		DiskUtilization:      resources.DiskUtilization,
		DiskFreeBytes:        uint64(resources.DiskFreeBytes),
		UnhealthyReason:      n.getUnhealthyReason(),
		DiskTotalBytes:       uint64(n.diskTotalBytes.Load()),
		QueueingDelaySeconds: resources.NetworkWait.Seconds(),
		CoreUtilization:      resources.CoreUtilization,
		CoreCount:            n.shared.Budget.Limits.CoreCount,
		AvailableCoreCount:   resources.AvailableCPUShare * n.shared.Budget.Limits.CoreCount,
		CpuWaitSeconds:       resources.RunQueueDelay.Seconds(),
		DiskWaitSeconds:      resources.DiskWait.Seconds(),
		StoragePressure:      resources.StoragePressure,
		SaturatedResource:    resources.Saturated,
	}
	for _, r := range n.replicas.list() {
		load.ReplicaCount++
		view := r.View()
		if view.IsLeader {
			load.LeaderCount++
		}
		if view.IsFrozen {
			load.FrozenReplicaCount++
		}
	}
	load.DamagedReplicaCount, load.UnarchivedLogCount = n.replicas.damagedCount.Load(), n.countUnarchivedLogs()
	if failure := n.dialBackFailure.Load(); failure == nil {
		// A pending repair would start at the first report of an empty node.
		load.Unreachable = n.options.AwaitsDialBack && load.ReplicaCount == 0
	} else if *failure != "" {
		load.Unreachable, load.UnhealthyReason = true, "other nodes cannot dial its --advertise address "+*failure
	}
	return load
}

// ListUnavailable returns the local replicas that cannot vote or lack space for a snapshot, each with the reason.
func (n *Node) ListUnavailable() (statuses []*pb.ShardStatus) {
	membershipReason := n.membership.describeWait()
	for _, shard := range n.shared.Catalog.Shards() {
		record := n.shared.Catalog.Get(shard)
		route, reason := &pb.Route{Shard: record.Shard}, ""
		if r := n.replicas.get(shard); r != nil {
			route = r.View().Route()
			reason = n.adviseUpgrade(route, cmp.Or(r.View().RecoveryReason, membershipReason))
		} else if !isTombstone(record) && !record.IsFrozen() && !record.IsPending() {
			reason = n.replicas.describeStoppedReplica(record)
		}
		if reason = n.replicas.appendSpaceRefusal(reason, record); reason != "" && !n.replicas.isFenced(record) {
			statuses = append(statuses, &pb.ShardStatus{Route: route, UnavailableReason: n.diskCheck.correctAdvice(reason)})
		}
	}
	return statuses
}

// FindReplayingAncestor returns a shard that has split or merged, and whose cutover the node is still working toward, or zero.
func (n *Node) FindReplayingAncestor() ids.ShardID {
	for _, shard := range n.shared.Catalog.Shards() {
		record, r := n.shared.Catalog.Get(shard), n.replicas.get(shard)
		switch {
		case isTombstone(record) || !n.routes.IsSuperseded(record.Shard):
		case r == nil && record.IsPending(), r != nil && !r.View().IsFrozen && r.View().Leader != 0:
			return shard
		case r != nil && n.replicas.isNeededByMerge(r):
			return shard
		}
	}
	return 0
}

// SetDescriber sets the function that answers other nodes' QueryNode.
func (n *Node) SetDescriber(describe func() *pb.GetNodeResponse) {
	n.gateway.DescribeNode.Store(&describe)
}

// QueryNode asks another node to describe itself. done gets nil if it does not.
func (n *Node) QueryNode(node ids.NodeID, done func(*pb.GetNodeResponse)) {
	n.gateway.QueryNode(node, done)
}
