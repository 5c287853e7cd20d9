package merge

import (
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Writes wait for the copy of a frozen parent's memory tables, and concurrent merges share the disk.
const (
	// MinCopyBytes of a parent's memory tables never need a flush, and more than MaxCopyBytes always do.
	MinCopyBytes = 256 << 10
	MaxCopyBytes = 8 << 20
	// maxCopyDuration bounds the copies of all of a node's merges at the disk's full bandwidth, of which the log can take half.
	maxCopyDuration = 400 * time.Millisecond
	// A merge that has had its turn for extensionDelay may copy twice as much. Under steady writes, one flush can take longer than maxCopyDuration.
	extensionDelay = 2 * time.Second
	// A parent counts for parentTimeout after its last update, which covers the copy after it has frozen.
	parentTimeout = 2 * time.Second
)

// CopyBudget divides a node's disk bandwidth among its merges. Lower IDs come first, so that all
// nodes prepare the same merges. It is safe for concurrent use, and the zero value is ready for use.
type CopyBudget struct {
	mu      sync.Mutex
	parents map[ids.ShardID]parentCopy
}

type parentCopy struct {
	mergeID   uint64
	byteCount int64
	// waitTime is the last at which the merge began, or had no turn.
	updateTime, waitTime time.Duration
}

// UpdateLimit records that parent has byteCount in memory. It returns how much its child may copy, and above which size it should
// flush. Both are zero while earlier merges use up the budget. bytesPerSecond is zero unless the disk has been the limit.
func (b *CopyBudget) UpdateLimit(parent ids.ShardID, mergeID uint64, byteCount int64, bytesPerSecond float64, now time.Duration) (limit, flushBytes int64) {
	if bytesPerSecond == 0 {
		return MaxCopyBytes, MaxCopyBytes / 2
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.parents == nil {
		b.parents = make(map[ids.ShardID]parentCopy)
	}
	totalBytes := max(int64(bytesPerSecond*maxCopyDuration.Seconds()), 2*MinCopyBytes)
	freeBytes, siblingBytes := totalBytes, int64(MaxCopyBytes)
	for id, other := range b.parents {
		if now-other.updateTime > parentTimeout {
			delete(b.parents, id)
		} else if other.mergeID < mergeID {
			freeBytes -= other.byteCount
		} else if other.mergeID == mergeID && id != parent {
			siblingBytes = other.byteCount
		}
	}
	hasTurn, waitTime := freeBytes >= 2*MinCopyBytes, now
	if previous := b.parents[parent]; hasTurn && previous.mergeID == mergeID {
		waitTime = previous.waitTime
	}
	if b.parents[parent] = (parentCopy{mergeID, byteCount, now, waitTime}); !hasTurn {
		return 0, 0
	}
	// All nodes must be within their limits at once, so a flush starts early.
	flushBytes = min(freeBytes/2, MaxCopyBytes) / 2
	limit = freeBytes / 2
	if now-waitTime >= extensionDelay { // A parent may then also use what its sibling leaves.
		freeBytes += totalBytes
		limit = max(freeBytes/2, freeBytes-siblingBytes)
	}
	return min(limit, MaxCopyBytes), flushBytes
}

// Remove follows the creation of parent's child.
func (b *CopyBudget) Remove(parent ids.ShardID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.parents, parent)
}
