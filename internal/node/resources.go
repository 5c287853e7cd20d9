package node

import (
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/shard/snapshot"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
)

// resourceMonitor adds the node's own signals to those of Options.GetResourceSignals.
type resourceMonitor struct {
	detector signals.NodeDetector
	latest   atomic.Pointer[signals.Resources]
}

// sampleResources runs each signals.SampleInterval.
func (n *Node) sampleResources() {
	resources, logStats := n.options.GetResourceSignals(), n.shared.Log.Stats()
	n.shared.WriteScheduler.SetLogShare(writepipeline.LogSample{
		BytesPerSecond: resources.DiskBytesPerSecond, Share: resources.DiskLogShare, Wait: resources.DiskWait,
		WrittenBytes: int64(logStats.WrittenBytes), PendingBytes: n.shared.Log.PendingBytes(),
	}, n.shared.Runtime.Elapsed())
	resources.NetworkWait = n.shared.Peers.GetQueueingDelay()
	resources.IsLinkFull = n.shared.Health.IsLinkFull()
	for _, r := range n.replicas.list() {
		if !r.View().IsFrozen {
			resources.StoragePressure = max(resources.StoragePressure, min(r.GetStoragePressure(), 1))
		}
	}
	resources.Saturated = n.resources.detector.AddSample(resources)
	wasSaturated := n.shared.Host.GetResourceSignals().Saturated != pb.Resource_RESOURCE_UNSPECIFIED
	n.resources.latest.Store(&resources)
	if pacer := n.options.Pacer; pacer != nil {
		pacer.RecordLoad(resources.CoreUtilization, n.gateway.HasStandingBacklog(), signals.SampleInterval)
	}
	n.shared.Engine.SetCoresBusy(resources.HasBusyCores())
	n.shared.Snapshots.ObserveForeground(snapshot.Foreground{
		Delay:          resources.RunQueueDelay + resources.DiskWait + resources.NetworkWait,
		OperationCount: logStats.SyncDurations.Count + uint64(n.shared.Counters.Reads.Load()),
	})
	if !wasSaturated && resources.Saturated != pb.Resource_RESOURCE_UNSPECIFIED {
		n.directory.NotifyChange()
	}
}

func (h replicaHost) GetResourceSignals() (resources signals.Resources) {
	if latest := h.resources.latest.Load(); latest != nil {
		resources = *latest
	}
	resources.DiskFreeBytes = h.diskFreeBytes.Load()
	return resources
}

func (h replicaHost) MeasureCPUUtilization() float64 {
	return h.options.GetResourceSignals().CPUUtilization
}

func (h replicaHost) SumReservedDiskBytes(excluded ids.ShardID) (byteCount int64) {
	for _, r := range h.replicas.list() {
		if r.ShardID() != excluded {
			byteCount += r.GetReservedDiskBytes()
		}
	}
	return byteCount
}
