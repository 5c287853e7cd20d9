package node

import (
	"math"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	idleTickInterval  = 2 * replica.TickInterval
	diskCheckInterval = 250 * time.Millisecond
	// A leader keeps log for its followers up to maxRetentionFactor times the usual amount.
	maxRetentionFactor = 8
	// A log of over minIdleLogBytes is idle if it takes idleLogTimeout to write a quarter of that.
	minIdleLogBytes    = 64 << 20
	idleLogTimeout     = 2 * time.Minute
	staleCheckInterval = time.Second
	// removalDelay keeps a removed replica voting while the others learn that
	// its removal has committed.
	removalDelay = 5 * time.Second
)

// housekeeper runs the node's periodic work. Timers and disk work have
// separate tasks, so that a slow disk cannot delay a heartbeat.
type housekeeper struct {
	node      *Node
	shared    *replica.Shared
	isStopped atomic.Bool
	// isIdle means that no replica needed the last tick. Each wake-up then costs more than the work that it does.
	isIdle atomic.Bool

	diskFreeBytes, diskTotalBytes atomic.Int64
	// The log had written logGrowthBytes at logGrowthTime.
	logGrowthBytes uint64
	logGrowthTime  time.Duration
	// staleSince is when each replica was first seen to have left its shard.
	staleSince map[ids.ShardID]time.Duration
}

func newHousekeeper(n *Node) *housekeeper {
	h := &housekeeper{node: n, shared: n.shared}
	h.diskFreeBytes.Store(math.MaxInt64)
	h.measureDisk()
	return h
}

func (h *housekeeper) start() {
	h.scheduleTick(replica.TickInterval)
	h.repeat(diskCheckInterval, func() {
		h.measureDisk()
		h.releaseLog()
		h.scheduleBackgroundIO()
		h.node.captures.archive.RemoveExpired()
		h.node.replicas.expireParked()
	})
	h.repeat(signals.SampleInterval, h.node.sampleResources)
	h.repeat(staleCheckInterval, h.removeStaleReplicas)
	h.repeat(replica.MaintenanceInterval, func() {
		for _, r := range h.node.replicas.list() {
			r.Maintain()
		}
	})
	h.shared.Peers.Tick(0)
}

func (h *housekeeper) repeat(interval time.Duration, task func()) {
	h.shared.Runtime.After(interval, func() {
		if !h.isStopped.Load() {
			task()
			h.repeat(interval, task)
		}
	})
}

func (h *housekeeper) scheduleTick(interval time.Duration) {
	h.shared.Runtime.After(interval, func() {
		if h.isStopped.Load() {
			return
		}
		if h.tick(interval); h.isIdle.Load() {
			h.scheduleTick(idleTickInterval)
		} else {
			h.scheduleTick(replica.TickInterval)
		}
	})
}

// tick ticks all replicas together, so that their heartbeats share network frames.
func (h *housekeeper) tick(interval time.Duration) {
	h.shared.Peers.Tick(interval)
	h.node.gateway.Tick()
	isIdle := true
	for _, r := range h.node.replicas.list() {
		isIdle = isIdle && !r.NeedsTicks()
		r.Tick()
	}
	h.isIdle.Store(isIdle)
}

func (h *housekeeper) measureDisk() {
	if usage, err := h.shared.FS.GetDiskUsage(string(h.shared.Layout)); err == nil {
		h.diskFreeBytes.Store(int64(usage.AvailBytes))
		h.diskTotalBytes.Store(int64(usage.TotalBytes))
		h.shared.Peers.SetDiskFull(int64(usage.AvailBytes) < h.shared.Config.DiskReserveBytes)
	}
}

// scheduleBackgroundIO tells compactions how much space is left, and the disk how far they and flushes are behind.
func (h *housekeeper) scheduleBackgroundIO() {
	h.shared.Engine.ScheduleCompactions(h.diskFreeBytes.Load())
	if setUrgency := h.node.options.SetDiskUrgency; setUrgency != nil {
		urgency := 0.0
		for _, r := range h.node.replicas.list() {
			urgency = max(urgency, r.GetStorageUrgency())
		}
		setUrgency(urgency)
	}
}

// isLogIdle reports whether the log has stopped growing, and takes more space than the stores.
func (h *housekeeper) isLogIdle() bool {
	now, writtenBytes := h.shared.Runtime.Elapsed(), h.shared.Log.Stats().WrittenBytes
	if writtenBytes-h.logGrowthBytes > minIdleLogBytes/4 {
		h.logGrowthBytes, h.logGrowthTime = writtenBytes, now
	}
	excessBytes := h.shared.Log.DiskBytes() - minIdleLogBytes
	if excessBytes < 0 || now-h.logGrowthTime < idleLogTimeout {
		return false
	}
	for _, r := range h.node.replicas.list() {
		excessBytes -= r.GetStoreBytes()
	}
	return excessBytes > 0
}

// releaseLog asks the groups that pin the log's old segments to let them go.
func (h *housekeeper) releaseLog() {
	config, log := h.shared.Config, h.shared.Log
	keepBytes, retention := config.LogRetainBytes, replica.RetainForAll
	// A longer log is worth its space only while it saves large flushes.
	flushBytes := min(config.LogFlushBytes, max(keepBytes, 4*h.shared.Engine.GetMemoryTableBytes()))
	if h.diskFreeBytes.Load() < 2*config.DiskReserveBytes {
		keepBytes, retention = keepBytes/maxRetentionFactor, replica.RetainForNone
		flushBytes = min(flushBytes, keepBytes)
	} else if log.DiskBytes() > maxRetentionFactor*config.LogRetainBytes {
		retention = replica.RetainForSnapshots
	}
	if h.isLogIdle() {
		keepBytes, flushBytes = 0, 0
	}
	for _, blocker := range log.ListBlockers(flushBytes) {
		if r := h.node.replicas.get(blocker.Shard); r != nil {
			r.FlushThrough(blocker.Through)
		}
	}
	for _, blocker := range log.ListBlockers(keepBytes) {
		if r := h.node.replicas.get(blocker.Shard); r != nil {
			r.ReleaseLog(blocker.Through, retention)
		} else if record := h.shared.Catalog.Get(blocker.Shard); record.GetState() == statepb.Catalog_STATE_DAMAGED &&
			retention != replica.RetainForAll {
			h.node.replicas.requestLogRelease(record)
			h.node.replicas.rewriteCorruptReplicaLog(blocker.Shard)
		}
	}
}

// removeStaleReplicas destroys the replicas that the routes show to have left
// their shard, or whose shard split and retired while they were away.
func (h *housekeeper) removeStaleReplicas() {
	now, staleSince := h.shared.Runtime.Elapsed(), make(map[ids.ShardID]time.Duration)
	for _, shard := range h.shared.Catalog.Shards() {
		record, r := h.shared.Catalog.Get(shard), h.node.replicas.get(shard)
		if r == nil && record.State != statepb.Catalog_STATE_DAMAGED {
			continue
		}
		if r == nil {
			h.node.replicas.announceCorruption(record)
		}
		state, delay := statepb.Catalog_STATE_REMOVED, removalDelay
		switch route := h.node.routes.Get(shard); {
		case r != nil && r.View().Shard.FindReplica(r.ID()) == nil:
			// It has applied its removal. No route says so once the shard has split.
		case route == nil && h.hasEstablishedSuccessors(record.Shard):
			state = statepb.Catalog_STATE_RETIRED
			if r != nil { // A damaged parent can neither reach the cutover nor help another member to.
				delay += h.shared.Config.RetireTimeout
			}
		case route == nil && h.node.replicas.IsAbsentFromSuccessors(record.Shard, ids.ReplicaID(record.ReplicaId), h.shared.NodeID):
			// It left before the split, or the children have had leaders that removed it.
		case route == nil || route.Shard.FindReplica(ids.ReplicaID(record.ReplicaId)) != nil ||
			record.ReplicaId >= route.Shard.NextReplicaId:
			continue
		}
		since, wasStale := h.staleSince[shard]
		if !wasStale {
			since = now
		}
		switch staleSince[shard] = since; {
		case now-since < delay:
		case r == nil:
			h.node.replicas.removeCorruptReplica(shard, state)
		case state == statepb.Catalog_STATE_RETIRED:
			h.node.replicas.Retire(r)
		default:
			h.node.replicas.destroy(r, state)
		}
	}
	h.staleSince = staleSince
}

// hasEstablishedSuccessors reports whether shards whose routes have a term, and
// which so exist on a majority, own all of shard's keys.
func (h *housekeeper) hasEstablishedSuccessors(shard *pb.Shard) bool {
	if shard.ShardID() == ids.SystemShard || !h.node.routes.IsSuperseded(shard) {
		return false
	}
	for _, route := range h.node.routes.List(shard.Range()) {
		if route.Term == 0 {
			return false
		}
	}
	return true
}
