// Package budget divides a node's memory and file descriptors among their users.
//
// A limit for each connection or shard bounds nothing, because their number is
// not bounded. So each kind of user gets one share for the whole node. Caches and
// memory tables take theirs as a size. Connections and queues come and go, so each
// has an Account in a Pool, which keeps part of the share free for the others.
//
// No share covers about 0.25 MiB for each replica, 0.5 MiB more for each busy leader,
// or up to 11% for reads of large partitions. An outgoing snapshot gets 4 MiB, and three tables
// of up to 1/256 of its shard, even if SnapshotBytes is exhausted.
package budget

import (
	"cmp"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// MinMemoryBytes is the least memory in which the largest valid requests can be served.
const MinMemoryBytes = 512 << 20

// connectionBytes covers the buffers of an idle TLS connection, one gRPC stream, and its Accounts' allowances.
const connectionBytes = 128 << 10

// memoryBytesPerHTTPConnection keeps the HTTP connections, with their largest requests, to a small part of the memory.
const memoryBytesPerHTTPConnection = 4 << 20

// Limits are the resources of one process.
type Limits struct {
	MemoryBytes int64
	// CoreCount is fractional under a CPU quota.
	CoreCount float64
	// OpenFileCount is zero if there is no limit.
	OpenFileCount uint64
	// CacheBytes and TableIndexBytes, if set, replace their default shares.
	CacheBytes, TableIndexBytes int64
}

// Budget holds the shares of one node. Together they take all of its memory,
// and are seldom all full. What they leave is for splits and garbage.
type Budget struct {
	Limits Limits

	MemoryTableBytes, TableIndexBytes int64
	RowCacheBytes, BlockCacheBytes    int64
	VersionCacheBytes                 int64
	// LogCacheBytes bounds the synced entries in memory, and UnsyncedLogBytes the others.
	LogCacheBytes, UnsyncedLogBytes int64
	// LogIndexBytes bounds the locations of the entries that are kept on disk.
	LogIndexBytes int64
	// SnapshotBytes bounds the chunks and the rewritten rows of the snapshots that the node sends.
	SnapshotBytes int64

	// Requests covers a client's requests from their first byte to their responses,
	// and Responses covers those until they are sent.
	Requests, Responses *Pool
	// Streams covers the open gRPC streams of each connection beyond its first. They can
	// stay idle indefinitely, so in Requests they would take the room of their own messages.
	Streams *Pool
	// Queues covers the requests that wait for a shard. It is smaller than Requests,
	// so a stalled shard refuses its requests before connections stop reading for all shards.
	Queues *Pool
	// Retries covers the replicas' retry tables. A leader holds a second copy of its own.
	Retries *Pool
	// UnappliedEntries covers the committed entries that wait for their stores, and a leader's writes from
	// their fetch on. A leader without room takes no more, and other entries wait in the log. In Queues, a backlog could take that room and never drain.
	UnappliedEntries *Pool
	// Locks covers the replicas' tables of transactions, of which a leader holds a second copy. It fits both of the largest transaction.
	Locks *Pool
	// WatchEvents covers the events that wait for watchers, and ExpiryIndexes the keys whose expiries leaders must log.
	WatchEvents, ExpiryIndexes *Pool

	// PaceAllocation counts a copy of byteCount bytes for a request. A pool releases bytes before the
	// collector frees them, so it blocks while garbage exceeds the heap's limit. By default it does nothing.
	PaceAllocation func(byteCount int)
	// AllocateBuffer makes such an allocation itself, and blocks likewise.
	AllocateBuffer func(byteCount int) []byte

	// currentOpenFileCount is zero until SetOpenFileLimit.
	currentOpenFileCount atomic.Uint64
}

// New divides limits. A share stops growing where more memory gains little.
func New(limits Limits) *Budget {
	getShare := func(percent, maxBytes int64) int64 { return min(limits.MemoryBytes/100*percent, maxBytes) }
	cacheBytes := cmp.Or(limits.CacheBytes, getShare(8, 640<<20))
	b := &Budget{
		Limits:            limits,
		MemoryTableBytes:  getShare(22, 4<<30),
		TableIndexBytes:   cmp.Or(limits.TableIndexBytes, getShare(10, math.MaxInt64)),
		RowCacheBytes:     cacheBytes / 5 * 2,
		VersionCacheBytes: cacheBytes / 5 * 2,
		BlockCacheBytes:   cacheBytes / 5,
		LogCacheBytes:     getShare(3, 64<<20),
		UnsyncedLogBytes:  getShare(4, 256<<20),
		LogIndexBytes:     getShare(4, 4<<30),
		SnapshotBytes:     getShare(8, 2<<30),
		Requests:          NewPool(getShare(12, 1<<30)),
		Responses:         NewPool(getShare(7, 512<<20)).addOverdraft(),
		Streams:           NewPool(getShare(5, 1<<30)),
		Queues:            NewPool(getShare(8, 512<<20)),
		Retries:           NewPool(getShare(5, 1<<30)),
		UnappliedEntries:  NewPool(getShare(5, 4<<30)),
		Locks:             NewPool(getShare(7, 1<<30)),
		WatchEvents:       NewPool(getShare(3, 1<<30)),
		ExpiryIndexes:     NewPool(getShare(2, 1<<30)),
		PaceAllocation:    func(int) {},
		AllocateBuffer:    func(byteCount int) []byte { return make([]byte, byteCount) },
	}
	if limits.TableIndexBytes == 0 { // The default yields to an explicit cache, down to 2 GiB.
		b.TableIndexBytes = min(b.TableIndexBytes, max(b.GetHeapLimitBytes()-b.getUncachedBytes()-cacheBytes, 2<<30))
	}
	return b
}

// ListPools returns the pools by name.
func (b *Budget) ListPools() map[string]*Pool {
	return map[string]*Pool{
		"requests": b.Requests, "responses": b.Responses, "queues": b.Queues,
		"retries": b.Retries, "unapplied_entries": b.UnappliedEntries, "streams": b.Streams,
		"watch_events": b.WatchEvents, "expiry_indexes": b.ExpiryIndexes, "locks": b.Locks,
	}
}

// Validate returns why a node cannot run within the budget.
func (b *Budget) Validate() error {
	format := func(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
	memoryBytes, cacheBytes := b.Limits.MemoryBytes, b.RowCacheBytes+b.VersionCacheBytes+b.BlockCacheBytes+b.TableIndexBytes
	switch {
	case memoryBytes < MinMemoryBytes:
		return fmt.Errorf("the node has %s of memory; it needs at least %s", format(memoryBytes), format(MinMemoryBytes))
	case cacheBytes > b.GetHeapLimitBytes()-b.getUncachedBytes():
		return fmt.Errorf("the cache and the table index take %s together; with %s of memory, the limit is %s",
			format(cacheBytes), format(memoryBytes), format(b.GetHeapLimitBytes()-b.getUncachedBytes()))
	}
	return nil
}

func (b *Budget) getUncachedBytes() int64 {
	return b.MemoryTableBytes + b.LogCacheBytes + b.UnsyncedLogBytes + b.Requests.shareBytes + b.Responses.shareBytes
}

// GetHeapLimitBytes returns the memory within which the garbage collector keeps the
// process. The rest is for its code, and for the kernel's socket buffers and dirty pages.
func (b *Budget) GetHeapLimitBytes() int64 { return b.Limits.MemoryBytes / 5 * 4 }

// SetLiveHeapBytes shrinks the pools of waiting work while the live heap is near its limit.
// Their charges are estimates: requests share frames and allocations, so one
// that waits for a stalled shard keeps in memory many that have been answered.
func (b *Budget) SetLiveHeapBytes(liveBytes int64) {
	const startShare, endShare, minScale = 0.7, 0.9, 1.0 / 16
	liveShare := float64(liveBytes) / float64(b.GetHeapLimitBytes())
	scale := min(max((endShare-liveShare)/(endShare-startShare), minScale), 1)
	for _, pool := range []*Pool{b.Queues, b.UnappliedEntries} {
		pool.limitBytes.Store(int64(scale * float64(pool.shareBytes)))
	}
}

// GetTableFileLimit returns how many table files may be open.
func (b *Budget) GetTableFileLimit() int { return b.getOpenFileLimit() / 4 }

// GetHTTPConnectionLimit returns how many connections the HTTP endpoints may hold.
func (b *Budget) GetHTTPConnectionLimit() int {
	return min(16+b.getOpenFileLimit()/32, int(b.Limits.MemoryBytes/memoryBytesPerHTTPConnection), 1024)
}

// GetConnectionLimit returns how many accepted connections fit beside replicaCount
// replicas. A file that cannot be opened stops the node, so connections yield to files.
func (b *Budget) GetConnectionLimit(replicaCount int) int {
	fileLimit := b.getOpenFileLimit()
	// The log, outgoing connections and HTTP connections.
	reservedCount := 64 + fileLimit/16
	freeCount := fileLimit - reservedCount - b.GetTableFileLimit() - replicaCount*diskio.OpenFilesPerReplica
	return min(max(freeCount, fileLimit/16), int(b.Limits.MemoryBytes/connectionBytes))
}

// SetOpenFileLimit makes the limits on connections follow a limit that changes while the process runs.
func (b *Budget) SetOpenFileLimit(fileCount uint64) { b.currentOpenFileCount.Store(fileCount) }

func (b *Budget) getOpenFileLimit() int {
	return int(min(cmp.Or(b.currentOpenFileCount.Load(), b.Limits.OpenFileCount, math.MaxInt32), math.MaxInt32))
}
