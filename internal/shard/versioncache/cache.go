// Package versioncache remembers the version and expiry of recently written rows.
//
// Most conditions need nothing else of a row, and finding one that has left the
// memory tables costs a read of a table file. Here a row takes 32 bytes, and a
// lookup one bucket.
//
// The cache is exact without any invalidation, because only effects fill it. A
// Namespace starts empty, and from then on gets every effect that its shard applies.
// Keys are not stored. They are told apart by a keyed hash of 112 bits and by the
// choice of the bucket, so a lookup finds another key with a chance of 2^-110.
package versioncache

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

const (
	tagBytes, slotCount = 14, 4
	// A new key takes this slot, so keys that are written once do not displace those of the slots before it.
	probationSlot = 2

	minBucketCount = 16
	growthFactor   = 8
	// BatchKeyCount is how many Keys to prepare before using the first, so that their cache misses overlap.
	BatchKeyCount = 32
)

// Header is what the cache holds of a row. It is zero for a deleted one.
type Header struct {
	Version ids.Version
	Expiry  ids.Timestamp
}

// slot has no padding.
type slot struct {
	tag             [tagBytes]byte
	version, expiry [8]byte
}

// bucket fills two cache lines. A rewritten key moves to its first slot.
type bucket struct {
	mutex sync.Mutex
	slots [slotCount]slot
}

type table struct {
	buckets        []bucket
	insertionCount atomic.Int64
}

// Cache serves all shards of a node. It starts small, and once it has filled, an
// empty larger table replaces it, up to its limit. It is safe for concurrent use.
type Cache struct {
	table          atomic.Pointer[table]
	maxBucketCount int
	seeds          [2]maphash.Seed
	lastID         atomic.Uint64
	runTask        func(task func())
}

// New returns a cache of at most maxBytes, which grows in the tasks that it passes to runTask.
func New(maxBytes int64, runTask func(task func())) *Cache {
	c := &Cache{
		maxBucketCount: max(int(maxBytes/int64(unsafe.Sizeof(bucket{}))), minBucketCount),
		seeds:          [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, runTask: runTask,
	}
	// Dividing the limit makes the last step as large as the others, so the table before it fills early.
	bucketCount := c.maxBucketCount
	for bucketCount >= minBucketCount*growthFactor {
		bucketCount = (bucketCount + growthFactor - 1) / growthFactor
	}
	c.table.Store(&table{buckets: make([]bucket, bucketCount)})
	return c
}

func (c *Cache) countInsertions(t *table, count int64) {
	capacity := int64(len(t.buckets) * slotCount)
	if total := t.insertionCount.Add(count); total-count < capacity && capacity <= total && len(t.buckets) < c.maxBucketCount {
		c.runTask(func() {
			buckets := make([]bucket, min(len(t.buckets)*growthFactor, c.maxBucketCount))
			for index := range buckets {
				buckets[index].slots[0].tag[0] = 0 // takes the page faults here, not in a request
			}
			c.table.Store(&table{buckets: buckets})
		})
	}
}

// Namespace is one shard's part of a Cache. One task at a time may call Put, and any may call Get.
type Namespace struct {
	cache    *Cache
	id       atomic.Uint64
	isClosed atomic.Bool
}

// NewNamespace returns an empty Namespace.
func (c *Cache) NewNamespace() *Namespace {
	n := &Namespace{cache: c}
	n.Clear()
	return n
}

// Clear stands for an effect whose keys are unknown. No Key that is prepared afterwards finds what an earlier one has put.
func (n *Namespace) Clear() { n.id.Store(n.cache.lastID.Add(1)) }

// Close must precede the first effect that the namespace does not get. n may be nil.
func (n *Namespace) Close() {
	if n != nil {
		n.isClosed.Store(true)
	}
}

// IsOpen reports whether n, which may be nil, has every effect that was applied before this call.
func (n *Namespace) IsOpen() bool { return n != nil && !n.isClosed.Load() }

// Key locates a row in the cache. Prepare it for each Get or Put.
type Key struct {
	table  *table
	bucket *bucket
	tag    [tagBytes]byte
}

// PrepareKey hashes storeKey, and starts to load its bucket.
func (n *Namespace) PrepareKey(storeKey []byte) Key {
	t, id := n.cache.table.Load(), n.id.Load()
	// The bucket's hash has no random seed, so that evictions repeat in a simulation.
	index, _ := bits.Mul64(xxhash.Sum64(storeKey)+id*0x9e3779b97f4a7c15, uint64(len(t.buckets)))
	key := Key{table: t, bucket: &t.buckets[index]}
	prefetch.Object(key.bucket)
	binary.LittleEndian.PutUint64(key.tag[tagBytes-8:], maphash.Bytes(n.cache.seeds[0], storeKey))
	binary.LittleEndian.PutUint64(key.tag[:], maphash.Bytes(n.cache.seeds[1], storeKey)+id)
	return key
}

func (k *Key) findSlot() int {
	for index := range k.bucket.slots {
		if k.bucket.slots[index].tag == k.tag {
			return index
		}
	}
	return -1
}

// Get returns a header that is no older than the last Put before PrepareKey.
func (k *Key) Get() (header Header, found bool) {
	k.bucket.mutex.Lock()
	defer k.bucket.mutex.Unlock()
	index := k.findSlot()
	if index < 0 {
		return Header{}, false
	}
	s := &k.bucket.slots[index]
	return Header{ids.Version(binary.LittleEndian.Uint64(s.version[:])), ids.Timestamp(binary.LittleEndian.Uint64(s.expiry[:]))}, true
}

// Effect is the new header of one row.
type Effect struct {
	Key
	Header
}

// Put records effects in order. It must get all keys in the order in which they were prepared.
func (n *Namespace) Put(effects []Effect) {
	var insertionCount int64
	for index := range effects {
		if effects[index].store() {
			insertionCount++
		}
	}
	if insertionCount > 0 {
		n.cache.countInsertions(effects[0].table, insertionCount)
	}
}

func (e *Effect) store() (isNew bool) {
	e.bucket.mutex.Lock()
	defer e.bucket.mutex.Unlock()
	slots := e.bucket.slots[:e.findSlot()+1]
	if isNew = len(slots) == 0; isNew {
		slots = e.bucket.slots[probationSlot:]
	}
	copy(slots[1:], slots)
	slots[0].tag = e.tag
	binary.LittleEndian.PutUint64(slots[0].version[:], uint64(e.Version))
	binary.LittleEndian.PutUint64(slots[0].expiry[:], uint64(e.Expiry))
	return isNew
}
