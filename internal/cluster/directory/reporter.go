package directory

import (
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

const (
	// A shard's load is reported again once a figure has changed by
	// loadChangeShare, and by more than its threshold below.
	loadChangeShare = 0.1
	minRateChange   = 5
	minByteChange   = 64 << 10
	// Measured rates fluctuate all the time, so a change of less than
	// urgentRateChange waits its turn: the whole cluster sends about
	// routineStatusesPerSecond of them, whatever its size.
	urgentRateChange         = 1000
	routineStatusesPerSecond = 1000
)

// reporter builds this node's reports, each relative to the one before.
type reporter struct {
	options  *Options
	bootID   uint32
	sequence uint64
	// needsFullReport means that the leader lacks an earlier report.
	needsFullReport bool
	shards          sortedMap[ids.ShardID, reportedShard]
}

type reportedShard struct {
	status   *pb.ShardStatus // as last sent
	sendTime time.Duration
	// sequence is that of the last report at which this node led the shard.
	sequence uint64
}

func newReporter(options *Options) *reporter {
	return &reporter{options: options, bootID: uint32(options.Runtime.Uint64()), needsFullReport: true}
}

// isUrgent reports whether placement may need to relieve this node, or
// lacks a load that it would decide on, such as that of a split's child.
func (r *reporter) isUrgent() bool {
	return placement.IsNodeSaturated(r.options.Host.GetLoad()) ||
		slices.ContainsFunc(r.options.Host.ListLeaders(), func(status *pb.ShardStatus) bool {
			reported := r.shards.get(status.Route.Shard.ShardID())
			return placement.IsShardSaturated(status.Load) || reported != nil && hasRateJumped(reported.status.Load, status.Load)
		})
}

// buildReport takes the number of records in the directory as the cluster's size.
func (r *reporter) buildReport(recordCount int) *directorypb.Report {
	now := r.options.Runtime.Elapsed()
	routineInterval := time.Duration(recordCount) * time.Second / routineStatusesPerSecond
	r.sequence++
	report := &directorypb.Report{
		NodeId: r.options.Self.Id, BootId: r.bootID, Sequence: r.sequence, Load: r.options.Host.GetLoad(),
		DiskVersion: uint32(r.options.Host.GetDiskVersion()),
	}
	if r.options.Host.GetDiskVersion().Allows(ids.FeaturePendingSyncReports) {
		report.PendingSyncSeconds = uint32(r.options.Host.GetPendingSyncDuration() / time.Second)
	}
	for _, status := range r.options.Host.ListUnavailable() {
		report.Load.UnavailableReplicaShardIds = append(report.Load.UnavailableReplicaShardIds, status.Route.GetShard().GetId())
	}
	if r.needsFullReport {
		report.Node = r.options.Self
		for _, silence := range r.options.Host.ListPeerSilences() {
			report.PeerSilences = append(report.PeerSilences, &directorypb.PeerSilence{
				NodeId: uint64(silence.Node), Seconds: uint32(silence.Duration / time.Second),
			})
		}
	}
	for _, status := range r.options.Host.ListLeaders() {
		shard := r.shards.getOrCreate(status.Route.Shard.ShardID())
		shard.sequence = r.sequence
		if r.needsFullReport || hasStatusChanged(shard.status, status) ||
			now-shard.sendTime >= routineInterval && hasLoadChanged(shard.status.Load, status.Load) {
			shard.status, shard.sendTime = status, now
			report.Shards = append(report.Shards, status)
		}
	}
	r.shards.retain(func(id ids.ShardID, shard *reportedShard) bool {
		if shard.sequence != r.sequence {
			report.ResignedShardIds = append(report.ResignedShardIds, uint64(id))
		}
		return shard.sequence == r.sequence
	})
	r.needsFullReport = false
	return report
}

func hasStatusChanged(old, current *pb.ShardStatus) bool {
	return old == nil ||
		old.Route.Shard.Generation != current.Route.Shard.Generation || old.Route.Term != current.Route.Term ||
		old.Split.GetId() != current.Split.GetId() || old.Split.GetState() != current.Split.GetState() ||
		old.StartIsAutomatic != current.StartIsAutomatic ||
		old.SplitDeclinedReason != current.SplitDeclinedReason || old.UnavailableReason != current.UnavailableReason ||
		placement.IsShardSaturated(old.Load) != placement.IsShardSaturated(current.Load) ||
		old.Load.GetSaturated() != current.Load.GetSaturated() ||
		old.HasLaggingVoter() != current.HasLaggingVoter() || len(current.SplitProgress) > 0 ||
		!slices.EqualFunc(old.Replicas, current.Replicas, func(a, b *pb.ReplicaStatus) bool { return a.Disconnected == b.Disconnected }) ||
		hasRateJumped(old.Load, current.Load)
}

func hasRateJumped(old, current *pb.ShardLoad) bool {
	return hasValueChanged(old.OfferedPerSecond(), current.OfferedPerSecond(), urgentRateChange)
}

func hasLoadChanged(old, current *pb.ShardLoad) bool {
	return (old.OfferedPerSecond() == 0) != (current.OfferedPerSecond() == 0) ||
		hasValueChanged(old.GetWritesPerSecond(), current.GetWritesPerSecond(), minRateChange) ||
		hasValueChanged(old.GetReadsPerSecond(), current.GetReadsPerSecond(), minRateChange) ||
		hasValueChanged(old.GetRejectionsPerSecond(), current.GetRejectionsPerSecond(), minRateChange) ||
		hasValueChanged(old.GetWriteBytesPerSecond(), current.GetWriteBytesPerSecond(), minByteChange) ||
		hasValueChanged(float64(old.GetDiskBytes()), float64(current.GetDiskBytes()), minByteChange)
}

func hasValueChanged(old, current, threshold float64) bool {
	return math.Abs(current-old) > max(threshold, loadChangeShare*old)
}
