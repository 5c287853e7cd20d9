package directory

import (
	"math"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/directory/directorypb"
	"github.com/finchline/splitkv/internal/ids"
)

const (
	// A shard's load is reported again once a figure has changed by
	// loadChangeShare, and by more than its threshold below.
	loadChangeShare = 0.1
	minRateChange   = 5
	minByteChange   = 64 << 10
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
	status *pb.ShardStatus // as last sent
	// sequence is that of the last report at which this node led the shard.
	sequence uint64
}

func newReporter(options *Options) *reporter {
	return &reporter{options: options, bootID: uint32(options.Runtime.Uint64()), needsFullReport: true}
}

func (r *reporter) buildReport() *directorypb.Report {
	r.sequence++
	report := &directorypb.Report{NodeId: r.options.Self.Id, BootId: r.bootID, Sequence: r.sequence, Load: r.options.Host.GetLoad()}
	if r.needsFullReport {
		report.Node = r.options.Self
	}
	for _, status := range r.options.Host.ListLeaders() {
		shard := r.shards.getOrCreate(status.Route.Shard.ShardID())
		shard.sequence = r.sequence
		if r.needsFullReport || hasStatusChanged(shard.status, status) {
			shard.status = status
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
		old.Moving != current.Moving ||
		old.SplitDeclinedReason != current.SplitDeclinedReason || old.UnavailableReason != current.UnavailableReason ||
		hasLoadChanged(old.Load, current.Load)
}

func hasLoadChanged(old, current *pb.ShardLoad) bool {
	return differs(old.GetWritesPerSecond(), current.GetWritesPerSecond(), minRateChange) ||
		differs(old.GetReadsPerSecond(), current.GetReadsPerSecond(), minRateChange) ||
		differs(old.GetRejectionsPerSecond(), current.GetRejectionsPerSecond(), minRateChange) ||
		differs(old.GetWriteBytesPerSecond(), current.GetWriteBytesPerSecond(), minByteChange) ||
		differs(float64(old.GetDiskBytes()), float64(current.GetDiskBytes()), minByteChange)
}

// differs reports whether a figure has changed enough to report. A change to
// or from zero always has, so that an idle shard is shown as idle.
func differs(old, current, threshold float64) bool {
	return math.Abs(current-old) > max(threshold, loadChangeShare*old) || (old < 1) != (current < 1)
}
