package node

import (
	"time"

	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node/archiver"
	"github.com/finchline/splitkv/internal/node/replicagc"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	idleTickInterval   = 2 * replica.TickInterval
	diskCheckInterval  = archiver.TickInterval
	staleCheckInterval = time.Second
)

// startPeriodicTasks gives timers and disk work separate tasks, so that a slow disk cannot delay a heartbeat.
func (n *Node) startPeriodicTasks() {
	truncator := &logTruncator{node: n}
	collector := &replicagc.Collector{Self: n.shared.NodeID, Routes: n.routes, RetireTimeout: n.shared.Config.RetireTimeout}
	n.scheduleTick(replica.TickInterval)
	n.repeatTask(diskCheckInterval, func() {
		n.measureDisk()
		truncator.releaseLog()
		n.scheduleBackgroundIO()
		n.captures.archive.RemoveExpired()
		n.archiver.Tick()
		n.replicas.expireParked()
	})
	n.repeatTask(signals.SampleInterval, n.sampleResources)
	n.repeatTask(txnSweepInterval, n.sweepTxnTables)
	n.repeatTask(staleCheckInterval, func() {
		for _, r := range n.replicas.list() {
			n.replicas.recordMissedCutoverEpoch(r)
		}
		n.storeRecoveryEpoch()
		n.replicas.stopFailingReplicas()
		n.replicas.removeStaleReplicas(collector)
	})
	n.repeatTask(replica.MaintenanceInterval, func() {
		for _, r := range n.replicas.list() {
			r.Maintain()
		}
	})
	n.scrubber = n.startScrubber()
	n.shared.Peers.Tick(0)
}

func (n *Node) repeatTask(interval time.Duration, task func()) {
	n.shared.Runtime.After(interval, func() {
		if !n.isStopped.Load() {
			task()
			n.repeatTask(interval, task)
		}
	})
}

func (n *Node) scheduleTick(interval time.Duration) {
	n.shared.Runtime.After(interval, func() {
		if n.isStopped.Load() {
			return
		}
		if n.tickReplicas(interval); n.isIdle.Load() {
			n.scheduleTick(idleTickInterval)
		} else {
			n.scheduleTick(replica.TickInterval)
		}
	})
}

// tickReplicas ticks all replicas together, so that their heartbeats share network frames.
func (n *Node) tickReplicas(interval time.Duration) {
	n.membership.sendDuePings()
	n.shared.Peers.Tick(interval)
	if pacer := n.options.Pacer; pacer != nil {
		pacer.RecordRoundTrip(n.shared.Peers.GetRoundTrip())
	}
	n.gateway.Tick()
	n.fragmentSender.Tick()
	n.fragmentReceiver.RemoveExpired(n.shared.Runtime.Elapsed())
	isIdle := true
	for _, r := range n.replicas.list() {
		isIdle = isIdle && !r.NeedsTicks()
		r.Tick()
	}
	n.isIdle.Store(isIdle)
}

// measureFreeBytes blocks on I/O. If that fails, it returns the last reading.
func (n *Node) measureFreeBytes() int64 {
	logBytes := n.shared.Log.GetWrittenBytes()
	if usage, err := n.shared.FS.GetDiskUsage(string(n.shared.Layout)); err == nil {
		n.diskFreeBytes.Store(int64(usage.AvailBytes))
		n.shared.LogBytesAtDiskReading.Store(logBytes)
		n.diskTotalBytes.Store(int64(usage.TotalBytes))
	}
	return n.diskFreeBytes.Load()
}

func (n *Node) measureDisk() {
	n.measureFreeBytes()
	// Peers treat a failing store like a full disk: they hand the node no leadership.
	n.shared.Peers.SetDiskFull(n.replicas.updateStoreFailure() || n.diskFreeBytes.Load() < n.shared.Config.DiskReserveBytes)
	n.shared.Peers.SetDiskExhausted(n.diskFreeBytes.Load() < n.shared.GetReserveBytes(replica.AppendReserveShare))
}

// scheduleBackgroundIO tells pinned snapshots and compactions how much space is left, and the disk how far they and flushes are behind.
func (n *Node) scheduleBackgroundIO() {
	n.shared.Engine.Pins.Trim(n.IsDiskLow())
	n.shared.Engine.ScheduleCompactions(n.diskFreeBytes.Load())
	if setUrgency := n.options.SetDiskUrgency; setUrgency != nil {
		urgency := 0.0
		for _, r := range n.replicas.list() {
			urgency = max(urgency, r.GetStorageUrgency())
		}
		setUrgency(urgency)
	}
}
