package node

import (
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/retention"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	// A log of over minIdleLogBytes is idle if it takes idleLogTimeout to write a quarter of that.
	minIdleLogBytes = 64 << 20
	idleLogTimeout  = 2 * time.Minute
	// An idle log releases its memory repeatedly, because its truncation may first rewrite entries.
	idleMemoryReleaseInterval = 30 * time.Second
	// Entries are rewritten only if the log is minLogRewriteGain times their size, which bounds the copies' share of all writes.
	minLogRewriteGain = 4
	// A rewrite holds its entries twice, in the part of the memory budget that has no pool.
	rewriteMemoryDivisor = 12
	// A rewrite is one record, for which all writes wait. Held entries grow for an hour, so only a few are rewritten.
	maxHeldRewriteBytes = 1 << 20
	// Entries stay in place within the newest minRewriteAgeDivisor-th of Config.LogRetainBytes.
	minRewriteAgeDivisor = 8
)

// logTruncator bounds the size of the node's Raft log.
type logTruncator struct {
	node *Node
	// The log had written logGrowthBytes at logGrowthTime.
	logGrowthBytes    uint64
	logGrowthTime     time.Duration
	memoryReleaseTime time.Duration
}

// isLogIdle reports whether the log has stopped growing, and takes more space than the stores. One that has stopped also releases its memory.
func (t *logTruncator) isLogIdle() bool {
	now, writtenBytes := t.node.shared.Runtime.Elapsed(), t.node.shared.Log.Stats().WrittenBytes
	if writtenBytes-t.logGrowthBytes > minIdleLogBytes/4 {
		t.logGrowthBytes, t.logGrowthTime = writtenBytes, now
	}
	if now-t.logGrowthTime >= idleLogTimeout && now-t.memoryReleaseTime >= idleMemoryReleaseInterval {
		t.memoryReleaseTime = now
		t.node.shared.Log.ReleaseMemory()
	}
	excessBytes := t.node.shared.Log.DiskBytes() - minIdleLogBytes
	if excessBytes < 0 || now-t.logGrowthTime < idleLogTimeout {
		return false
	}
	for _, r := range t.node.replicas.list() {
		excessBytes -= r.GetStoreBytes()
	}
	return excessBytes > 0
}

// releaseLog asks the groups that pin the log's old segments to let them go.
func (t *logTruncator) releaseLog() {
	log, plan := t.node.shared.Log, t.planRetention()
	for _, blocker := range log.ListBlockers(plan.FlushBytes) {
		if r := t.node.replicas.get(blocker.Shard); r != nil {
			r.FlushThrough(blocker.Through)
		}
	}
	blockers, forcedIndexes, damagedIndexes := log.ListBlockers(plan.KeepBytes), t.mapBlockers(plan.HoldBytes), t.mapBlockers(math.MaxInt64)
	for _, retained := range t.node.shared.Catalog.ListRetainedLogs() {
		t.releaseRetainedLog(retained, forcedIndexes[retained.Group], plan.IsDiskLow && slices.ContainsFunc(blockers, func(blocker raftlog.Blocker) bool {
			return blocker.Shard == retained.Group
		}))
	}
	isAnyHeld := false
	for _, blocker := range blockers {
		isAnyHeld = isAnyHeld || t.isHeld(blocker.Shard)
		request := retention.Request{
			Through: blocker.Through, ForcedThrough: forcedIndexes[blocker.Shard], DamagedThrough: damagedIndexes[blocker.Shard], IsDiskLow: plan.IsDiskLow,
		}
		needsRelease := plan.IsOverLimit || request.DamagedThrough != 0
		if r := t.node.replicas.get(blocker.Shard); r != nil {
			r.ReleaseLog(request, needsRelease)
		} else if record := t.node.shared.Catalog.Get(blocker.Shard); record.GetState() == statepb.Catalog_STATE_DAMAGED && needsRelease {
			t.node.replicas.requestLogRelease(record)
		}
	}
	if isAnyHeld && !plan.IsDiskLow {
		log.IndexSegments(plan.KeepBytes)
	}
	t.rewriteBlockers(max(2*plan.KeepBytes, 2*plan.FlushBytes, t.node.shared.Config.LogRetainBytes/minRewriteAgeDivisor))
}

// mapBlockers returns the last index of each group beyond the newest keepBytes. A damaged segment is beyond any.
func (t *logTruncator) mapBlockers(keepBytes int64) map[ids.ShardID]ids.Index {
	indexes := map[ids.ShardID]ids.Index{}
	for _, blocker := range t.node.shared.Log.ListBlockers(keepBytes) {
		indexes[blocker.Shard] = blocker.Through
	}
	return indexes
}

func (t *logTruncator) planRetention() retention.Plan {
	shared := t.node.shared
	config, log := shared.Config, shared.Log
	plan := retention.NewPlan(retention.Limits{
		RetainBytes: config.LogRetainBytes, FlushBytes: config.LogFlushBytes, HoldBytes: config.LogHoldBytes,
		IndexBytes: shared.Budget.LogIndexBytes, LowDiskBytes: 2 * config.DiskReserveBytes,
	}, retention.Usage{
		DiskBytes: log.DiskBytes(), UsedBytes: log.UsedBytes(), IndexBytes: log.IndexBytes(),
		FreeBytes: t.node.diskFreeBytes.Load(), MemoryTableBytes: shared.Engine.GetMemoryTableBytes(),
	})
	if t.isLogIdle() {
		plan.KeepBytes, plan.FlushBytes = 0, 0
	}
	return plan
}

// rewriteBlockers moves the entries that still pin segments older than the newest keepBytes to
// the end of the log. That needs nothing of their replicas, which may have no quorum or no store.
// Entries that are too many to move stay, in segments without the others.
func (t *logTruncator) rewriteBlockers(keepBytes int64) {
	log := t.node.shared.Log
	maxBytes := min(t.node.shared.Budget.Limits.MemoryBytes/rewriteMemoryDivisor, t.node.diskFreeBytes.Load()/2)
	var movable []ids.ShardID
	totalBytes, isPinned := int64(0), false
	for _, blocker := range log.ListBlockers(keepBytes) {
		byteCount := log.Group(blocker.Shard).BytesAfter(0)
		if byteCount > maxBytes || byteCount > maxHeldRewriteBytes && t.isHeld(blocker.Shard) {
			isPinned = true
		} else {
			movable, totalBytes = append(movable, blocker.Shard), totalBytes+byteCount
		}
	}
	isWorthwhile := minLogRewriteGain*totalBytes <= log.UsedBytes()
	for _, shard := range movable {
		if isWorthwhile && log.PendingBytes()+log.Group(shard).BytesAfter(0) <= maxBytes {
			log.RewriteEntries(shard)
		} else {
			isPinned = true
		}
	}
	if isPinned {
		log.ShrinkSegments(keepBytes, !t.node.shared.IsDiskContended())
	}
}

// releaseRetainedLog drops the entries through forced, those that neither watches nor the archive need, or with needsSpace all.
func (t *logTruncator) releaseRetainedLog(retained catalog.RetainedLog, forced ids.Index, needsSpace bool) {
	shared := t.node.shared
	first, _ := shared.Log.Group(retained.Group).FirstIndex()
	unneeded := t.node.archiver.GetArchivedIndex(retained.Group, retained.Shard.ShardID(), ids.Index(first-1), retained.Archive)
	if now, isConfirmed := shared.Peers.ReadClusterTime(); !isConfirmed || now <= ids.Timestamp(retained.ExpiresAtMicros) {
		unneeded = min(unneeded, ids.Index(retained.SinceIndex))
	}
	if through := max(unneeded, forced); needsSpace || uint64(through) >= retained.ThroughIndex {
		shared.Catalog.Update(nil, func(batch *catalog.Batch) { batch.DeleteRetainedLog(retained.Group) })
	} else if uint64(through) >= first {
		shared.Log.Append(nil, raftlog.Write{Shard: retained.Group, TruncateThrough: through})
	}
}

func (t *logTruncator) isHeld(group ids.ShardID) bool {
	r := t.node.replicas.get(group)
	return r != nil && r.IsLogHeld() || catalog.IsRetainedGroup(group)
}

// LogExtent is a shard's entries (After, Through] in the node's log. Those through Committed are known to be committed.
type LogExtent struct {
	Shard                     ids.ShardID
	After, Committed, Through ids.Index
}

// ListLogExtents describes the logs of all replicas, and the retained ones.
func (n *Node) ListLogExtents() (extents []LogExtent) {
	addExtent := func(shard ids.ShardID, group *raftlog.Group, committed ids.Index) {
		first, _ := group.FirstIndex()
		if last := group.LastEntry().Index; uint64(last) >= first {
			extents = append(extents, LogExtent{shard, ids.Index(first - 1), min(committed, last), last})
		}
	}
	for _, shard := range n.shared.Catalog.Shards() {
		group := n.shared.Log.Group(shard)
		addExtent(shard, group, group.HardState().Commit)
	}
	for _, retained := range n.shared.Catalog.ListRetainedLogs() {
		addExtent(retained.Shard.ShardID(), n.shared.Log.Group(retained.Group), ids.Index(retained.ThroughIndex))
	}
	return extents
}
