package writebuffer

import "time"

// Limits on the flush backlog, in multiples of Budget.TableBytes. Admission
// stops before applying does, so that admitted writes do not wait. Pressure
// excludes the table that a flush has nearly written, and IsBacklogged does not.
const (
	pressureStartTables = 1.5
	pressureFullTables  = 2.5
	backloggedTables    = pressureFullTables + 1
)

// Limits on all of a node's buffers, as shares of Budget.MemoryBytes. They act only on the buffers of
// at least the mean size, so a quiet shard is not slowed for a busy one's rows.
const (
	maxActiveShare     = 0.5
	pressureStartShare = 0.7
	pressureFullShare  = 0.9
)

const (
	// MaxSealedCount bounds the tables that a read probes, however small they are.
	MaxSealedCount = 8
	// maxRunCount bounds the sorted runs that a scan searches in the active table.
	maxRunCount = 10
	// maxDeletedSpanCount bounds the list that each DeleteSpan copies.
	maxDeletedSpanCount = 4096
)

// NeedsSeal reports whether the active table should be flushed at the monotonic time now.
func (b *Buffer[_]) NeedsSeal(now time.Duration) bool {
	budget := b.budget
	byteCount := min(b.activeBytes, b.byteCount.Load()) // zero once frozen
	// Only a buffer with a sealed table can be backlogged.
	isNodeShort := budget.getShare(budget.activeBytes.Load(), byteCount) > maxActiveShare ||
		budget.isExhausted() && 16*byteCount*budget.bufferCount.Load() >= budget.MemoryBytes
	// Behind a waiting flush, another small table would free nothing, and would cost a flush and a copy of the state.
	hasSealedRows := b.byteCount.Load() > b.activeBytes
	return byteCount > 0 && (byteCount >= budget.TableBytes || b.active.GetRunCount() > maxRunCount ||
		b.active.GetDeletedSpanCount() > maxDeletedSpanCount ||
		isNodeShort && !hasSealedRows || b.surge.hasBegun(b.totalBytes, now))
}

// AllowsEarlySeal reports whether the active table is worth a flush that also writes
// overheadBytes, and whether the queue of sealed tables would stay far from a backlog.
func (b *Buffer[_]) AllowsEarlySeal(overheadBytes int64) bool {
	const minTableShare = 0.001
	return b.activeBytes > max(overheadBytes, int64(minTableShare*float64(b.budget.TableBytes))) && len(b.sealed) < MaxSealedCount/2
}

// IsShort reports whether the buffers take more than their active tables may, so that flushes are behind. It is safe for concurrent use.
func (b *Budget) IsShort() bool {
	return float64(b.GetUsedBytes()) > maxActiveShare*float64(b.MemoryBytes)
}

func (b *Budget) isExhausted() bool { return b.GetUsedBytes() >= b.MemoryBytes }

// getShare returns the share of MemoryBytes that nodeBytes are, or zero if ownBytes are below their mean.
func (b *Budget) getShare(nodeBytes, ownBytes int64) float64 {
	if ownBytes*b.bufferCount.Load() < nodeBytes {
		return 0
	}
	return float64(nodeBytes) / float64(b.MemoryBytes)
}

// IsBacklogged reports whether the writer must stop until a flush has ended.
func (b *Buffer[_]) IsBacklogged() bool {
	return !b.isFrozen && len(b.sealed) > 0 && (len(b.sealed) >= MaxSealedCount ||
		b.getBacklogTables(0) >= backloggedTables || b.budget.isExhausted())
}

// GetPressure is at most 0 while flushes keep up, and 1 where no write should
// be admitted. It is safe for concurrent use.
//
// It falls as a flush proceeds. If it fell only at the end, a slow disk would
// make the leader alternate between admitting everything and nearly nothing.
func (b *Buffer[_]) GetPressure() float64 {
	progressBytes := b.progressBytes.Load()
	nodeShare := b.budget.getShare(b.budget.GetUsedBytes()-progressBytes, b.GetByteCount())
	return max((b.getBacklogTables(progressBytes)-pressureStartTables)/(pressureFullTables-pressureStartTables),
		(nodeShare-pressureStartShare)/(pressureFullShare-pressureStartShare))
}

// SetFlushProgress reports how much of the oldest sealed tables the running
// flush has written. It is safe for concurrent use.
func (b *Buffer[_]) SetFlushProgress(byteCount int64) { b.progressBytes.Store(byteCount) }

// getBacklogTables returns the flush backlog beyond excludedBytes, in multiples of Budget.TableBytes.
func (b *Buffer[_]) getBacklogTables(excludedBytes int64) float64 {
	return float64(b.byteCount.Load()-excludedBytes) / float64(b.budget.TableBytes)
}
