package node

import (
	"time"

	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	// A leader keeps log for its followers up to maxRetentionFactor times the usual amount.
	maxRetentionFactor = 8
	// A log of over minIdleLogBytes is idle if it takes idleLogTimeout to write a quarter of that.
	minIdleLogBytes = 64 << 20
	idleLogTimeout  = 2 * time.Minute
	// Entries are rewritten only if the log is minLogRewriteGain times their size, which bounds the copies' share of all writes.
	minLogRewriteGain = 4
	// A rewrite holds its entries twice, in the part of the memory budget that has no pool.
	rewriteMemoryDivisor = 12
)

// logTruncator bounds the size of the node's Raft log.
type logTruncator struct {
	node *Node
	// The log had written logGrowthBytes at logGrowthTime.
	logGrowthBytes uint64
	logGrowthTime  time.Duration
}

// isLogIdle reports whether the log has stopped growing, and takes more space than the stores.
func (t *logTruncator) isLogIdle() bool {
	now, writtenBytes := t.node.shared.Runtime.Elapsed(), t.node.shared.Log.Stats().WrittenBytes
	if writtenBytes-t.logGrowthBytes > minIdleLogBytes/4 {
		t.logGrowthBytes, t.logGrowthTime = writtenBytes, now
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
	config, log := t.node.shared.Config, t.node.shared.Log
	keepBytes, retention := config.LogRetainBytes, replica.RetainForAll
	// Many shards with small entries fill the index before the disk. Half of it is for lagging followers.
	indexShare := float64(log.IndexBytes()) / float64(t.node.shared.Budget.LogIndexBytes)
	if indexShare > 0.5 {
		keepBytes = min(keepBytes, int64(float64(log.UsedBytes())*0.5/indexShare))
	}
	// A longer log is worth its space only while it saves large flushes.
	flushBytes := min(config.LogFlushBytes, max(keepBytes, 4*t.node.shared.Engine.GetMemoryTableBytes()))
	if t.node.diskFreeBytes.Load() < 2*config.DiskReserveBytes {
		keepBytes, retention = keepBytes/maxRetentionFactor, replica.RetainForNone
		flushBytes = min(flushBytes, keepBytes)
	} else if log.DiskBytes() > maxRetentionFactor*config.LogRetainBytes || indexShare > 1 {
		retention = replica.RetainForSnapshots
	}
	if t.isLogIdle() {
		keepBytes, flushBytes = 0, 0
	}
	for _, blocker := range log.ListBlockers(flushBytes) {
		if r := t.node.replicas.get(blocker.Shard); r != nil {
			r.FlushThrough(blocker.Through)
		}
	}
	for _, blocker := range log.ListBlockers(keepBytes) {
		if r := t.node.replicas.get(blocker.Shard); r != nil {
			r.ReleaseLog(blocker.Through, retention)
		} else if record := t.node.shared.Catalog.Get(blocker.Shard); record.GetState() == statepb.Catalog_STATE_DAMAGED &&
			retention != replica.RetainForAll {
			t.node.replicas.requestLogRelease(record)
		}
	}
	t.rewriteBlockers(2 * max(keepBytes, flushBytes, config.LogRetainBytes/maxRetentionFactor/2))
}

// rewriteBlockers moves the entries that still pin segments older than the newest keepBytes to
// the end of the log. That needs nothing of their replicas, which may have no quorum or no store.
// Entries that are too many to move stay, in segments without the others.
func (t *logTruncator) rewriteBlockers(keepBytes int64) {
	log := t.node.shared.Log
	maxBytes := min(t.node.shared.Budget.Limits.MemoryBytes/rewriteMemoryDivisor, t.node.diskFreeBytes.Load()/2)
	blockers, totalBytes := log.ListBlockers(keepBytes), int64(0)
	for _, blocker := range blockers {
		if byteCount := log.Group(blocker.Shard).BytesAfter(0); byteCount <= maxBytes {
			totalBytes += byteCount
		}
	}
	isWorthwhile, isPinned := minLogRewriteGain*totalBytes <= log.UsedBytes(), false
	for _, blocker := range blockers {
		if isWorthwhile && log.PendingBytes()+log.Group(blocker.Shard).BytesAfter(0) <= maxBytes {
			log.RewriteEntries(blocker.Shard)
		} else {
			isPinned = true
		}
	}
	if isPinned {
		log.ShrinkSegments(keepBytes)
	}
}
