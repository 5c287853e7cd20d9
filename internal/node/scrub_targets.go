package node

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/scrub"
)

func (n *Node) startScrubber() *scrub.Scrubber {
	return scrub.Start(scrub.Options{
		Runtime: n.shared.Runtime, Logger: n.shared.Logger, Interval: n.shared.Config.ScrubInterval,
		ListTargets: n.listScrubTargets, IsStopped: n.isStopped.Load,
		IsBusy: func() bool {
			resources := n.shared.Host.GetResourceSignals()
			return resources.Saturated != pb.Resource_RESOURCE_UNSPECIFIED || resources.StoragePressure > 0 || n.shared.IsDiskContended()
		},
	})
}

// listScrubTargets omits the frozen parents, whose tables their children link or have copied.
func (n *Node) listScrubTargets() []scrub.Target {
	log := n.shared.Log
	targets := []scrub.Target{{
		ByteCount: log.UsedBytes(), ScrubFile: log.ScrubSegment,
		ListFiles: func() ([]string, error) { return log.ListSegmentNames(), nil },
	}}
	for _, r := range n.replicas.list() {
		if !r.View().IsFrozen {
			targets = append(targets, scrub.Target{
				Shard: r.ShardID(), ByteCount: r.GetStoreBytes(), ListFiles: r.ListScrubTables, ScrubFile: r.ScrubTable,
			})
		}
	}
	return targets
}
