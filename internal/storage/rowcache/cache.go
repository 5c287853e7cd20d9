// Package rowcache caches the rows that a node's stores have read from disk.
//
// A store's files change with each flush, while readers may still hold the
// older files. Each state of the files therefore has a Generation, and each
// entry records the first generation for which it is valid. Two rules keep an
// entry valid from that generation on:
//
//   - A flush refreshes the entry of every key that it wrote before any reader
//     gets the new generation.
//   - A reader adds an entry only while its generation is the Gate's. A flush
//     closes the Gate before it starts to refresh.
//
// Most rows are read once, or are read only to be overwritten. A key's first
// Fill therefore just records its hash, and the row is admitted by the next
// Fill or by the Refresh that follows its write.
//
// Entries are appended to immutable chunks that hold no pointers, so the
// garbage collector does not scan them, and a hit copies nothing. The oldest
// chunk is evicted whole; a hit in an old chunk appends the entry again.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// Namespace separates the keys of unrelated stores.
type Namespace struct {
	id     uint64
	isUsed atomic.Bool
}

// IsUsed reports whether the namespace may have entries. If it is false after
// the Gate is closed, as on a follower, a flush has nothing to refresh.
func (n *Namespace) IsUsed() bool { return n.isUsed.Load() }

// Generation identifies one state of a store's files. Later states have
// greater generations. Generation zero never hits and never fills.
type Generation uint64

// Gate holds the only generation whose readers may add entries.
type Gate struct{ generation atomic.Uint64 }

// Open admits the readers of generation only.
func (g *Gate) Open(generation Generation) { g.generation.Store(uint64(generation)) }

// Close admits no reader.
func (g *Gate) Close() { g.generation.Store(0) }

const (
	chunkBytes    = 32 << 10
	maxEntryBytes = chunkBytes / 4
	maxShardCount = 256
	minShardBytes = 32 * chunkBytes
	bucketBytes   = 1024 // capacity per bucket of four slots

	// An entry is a namespace, a generation, the key length and the value
	// length, then the key and the value.
	entryHeaderBytes = 8 + 8 + 2 + 2
)

// Cache is safe for concurrent use. It allocates memory as it fills.
type Cache struct {
	shards []shard
	lastID atomic.Uint64
}

type shard struct {
	mu         sync.Mutex
	chunkCount uint64
	chunks     [][]byte // a ring; the byte at position p is in chunks[p/chunkBytes%chunkCount]
	end        uint64   // the position of the next entry
	hitCount   uint64
	missCount  uint64

	// buckets has a cache line of its own, which Prefetch reads without the lock.
	buckets  []bucket
	isFilled atomic.Bool // buckets is set
	_        [36]byte
}

type bucket [4]slot

// slot is free if its position has been evicted. The lowest bit of hash is
// replaced by hasEntryBit. Without an entry, position records the slot's age.
type slot struct{ hash, position uint64 }

const hasEntryBit = 1

// New returns a cache of about capacityBytes.
func New(capacityBytes int64) *Cache {
	shardCount := min(max(capacityBytes/minShardBytes, 1), maxShardCount)
	c := &Cache{shards: make([]shard, shardCount)}
	for index := range c.shards {
		s := &c.shards[index]
		s.chunkCount = uint64(max(capacityBytes/shardCount/chunkBytes, 2))
		s.end = s.chunkCount * chunkBytes // position 0 counts as evicted
	}
	return c
}

// NewNamespace returns an unused namespace.
func (c *Cache) NewNamespace() *Namespace { return &Namespace{id: c.lastID.Add(1)} }

// NewGeneration returns a generation greater than all earlier ones.
func (c *Cache) NewGeneration() Generation { return Generation(c.lastID.Add(1)) }

// Prefetch makes a call for each of keys that follows shortly faster.
func (c *Cache) Prefetch(namespace *Namespace, keys [][]byte) {
	const batchKeyCount = 32
	for batch := range slices.Chunk(keys, batchKeyCount) {
		buckets := make([]*bucket, 0, batchKeyCount)
		for _, key := range batch {
			if s, hash := c.findShard(namespace, key); s.isFilled.Load() {
				buckets = append(buckets, s.findBucket(hash))
			}
		}
		for _, b := range buckets {
			prefetch.Value(b)
		}
	}
}

// Get returns the value of key at generation. The value is immutable, and is
// empty for a deleted key.
func (c *Cache) Get(namespace *Namespace, generation Generation, key []byte) (value []byte, found bool) {
	s, hash := c.lockShard(namespace, key)
	defer s.mu.Unlock()
	var e entry
	slot := s.findSlot(hash)
	if slot != nil && slot.hash&hasEntryBit != 0 {
		e = s.loadEntry(slot.position)
	}
	if e == nil || e.namespaceID() != namespace.id || !bytes.Equal(e.key(), key) || e.generation() > generation {
		s.missCount++
		return nil, false
	}
	s.hitCount++
	if s.end-slot.position > s.chunkCount*chunkBytes*3/4 {
		s.appendEntry(slot, namespace, e.generation(), key, e.value())
	}
	return e.value(), true
}

// MayContain reports whether a Get of key would probably hit.
func (c *Cache) MayContain(namespace *Namespace, key []byte) bool {
	s, hash := c.lockShard(namespace, key)
	defer s.mu.Unlock()
	slot := s.findSlot(hash)
	return slot != nil && slot.hash&hasEntryBit != 0
}

// Fill offers the value that key has at generation, if gate admits generation.
// It returns the cache's immutable copy of value, or nil if it made none.
func (c *Cache) Fill(gate *Gate, namespace *Namespace, generation Generation, key, value []byte) []byte {
	if !namespace.IsUsed() {
		namespace.isUsed.Store(true)
	}
	s, hash := c.lockShard(namespace, key)
	defer s.mu.Unlock()
	// The check is under the shard's lock, so a Refresh of key either finds
	// this entry or has closed the gate already.
	if generation == 0 || gate.generation.Load() != uint64(generation) {
		return nil
	}
	if slot := s.findSlot(hash); slot != nil {
		return s.appendEntry(slot, namespace, generation, key, value)
	}
	s.claimSlot(hash)
	return nil
}

// Refresh sets the value that key has from generation on, if the cache has an
// entry of key or has recorded its hash.
func (c *Cache) Refresh(namespace *Namespace, generation Generation, key, value []byte) {
	s, hash := c.lockShard(namespace, key)
	defer s.mu.Unlock()
	if slot := s.findSlot(hash); slot != nil {
		s.appendEntry(slot, namespace, generation, key, value)
	}
}

// Stats holds a cache's size and cumulative counters.
type Stats struct {
	Bytes               int64
	HitCount, MissCount uint64
}

// Stats sums the statistics of all shards.
func (c *Cache) Stats() (stats Stats) {
	for index := range c.shards {
		s := &c.shards[index]
		s.mu.Lock()
		capacity := s.chunkCount * chunkBytes
		stats.Bytes += int64(min(s.end-capacity, capacity))
		stats.HitCount += s.hitCount
		stats.MissCount += s.missCount
		s.mu.Unlock()
	}
	return stats
}

// findShard uses an unseeded hash, so that evictions repeat in a simulation.
// Colliding keys only evict each other.
func (c *Cache) findShard(namespace *Namespace, key []byte) (*shard, uint64) {
	hash := xxhash.Sum64(key) ^ namespace.id*0x9e3779b97f4a7c15
	return &c.shards[(hash>>32)*uint64(len(c.shards))>>32], hash
}

func (c *Cache) lockShard(namespace *Namespace, key []byte) (*shard, uint64) {
	s, hash := c.findShard(namespace, key)
	s.mu.Lock()
	return s, hash
}

func (s *shard) findBucket(hash uint64) *bucket {
	return &s.buckets[uint64(uint32(hash))*uint64(len(s.buckets))>>32]
}

// findSlot returns the only live slot with hash, or nil. Its entry may belong
// to a colliding key, which a Fill or Refresh simply replaces.
func (s *shard) findSlot(hash uint64) *slot {
	if s.buckets == nil {
		return nil
	}
	b := s.findBucket(hash)
	for index := range b {
		if b[index].hash|hasEntryBit == hash|hasEntryBit && b[index].position/chunkBytes+s.chunkCount > s.end/chunkBytes {
			return &b[index]
		}
	}
	return nil
}

// claimSlot records hash in the oldest slot of its bucket.
func (s *shard) claimSlot(hash uint64) {
	if s.buckets == nil {
		s.buckets = make([]bucket, s.chunkCount*chunkBytes/bucketBytes)
		s.chunks = make([][]byte, s.chunkCount)
		s.isFilled.Store(true)
	}
	b := s.findBucket(hash)
	oldest := &b[0]
	for index := range b {
		if b[index].position < oldest.position {
			oldest = &b[index]
		}
	}
	*oldest = slot{hash &^ hasEntryBit, s.end}
}

// appendEntry points slot at a new entry and returns its value. It frees slot
// and returns nil if value is too large.
func (s *shard) appendEntry(slot *slot, namespace *Namespace, generation Generation, key, value []byte) []byte {
	size := uint64(entryHeaderBytes + len(key) + len(value))
	if size > maxEntryBytes {
		slot.position = 0
		return nil
	}
	if remaining := chunkBytes - s.end%chunkBytes; size > remaining {
		s.end += remaining
	}
	if s.end%chunkBytes == 0 {
		s.chunks[s.end/chunkBytes%s.chunkCount] = make([]byte, chunkBytes)
	}
	e := s.loadEntry(s.end)
	binary.LittleEndian.PutUint64(e, namespace.id)
	binary.LittleEndian.PutUint64(e[8:], uint64(generation))
	binary.LittleEndian.PutUint16(e[16:], uint16(len(key)))
	binary.LittleEndian.PutUint16(e[18:], uint16(len(value)))
	copy(e[entryHeaderBytes:], key)
	copy(e[entryHeaderBytes+len(key):], value)
	slot.hash, slot.position = slot.hash|hasEntryBit, s.end
	s.end += size
	return e.value()
}

// entry is the part of a chunk that starts at an entry's header.
type entry []byte

func (s *shard) loadEntry(position uint64) entry {
	return s.chunks[position/chunkBytes%s.chunkCount][position%chunkBytes:]
}

func (e entry) namespaceID() uint64    { return binary.LittleEndian.Uint64(e) }
func (e entry) generation() Generation { return Generation(binary.LittleEndian.Uint64(e[8:])) }
func (e entry) keyEnd() int            { return entryHeaderBytes + int(binary.LittleEndian.Uint16(e[16:])) }
func (e entry) key() []byte            { return e[entryHeaderBytes:e.keyEnd()] }

func (e entry) value() []byte {
	end := e.keyEnd() + int(binary.LittleEndian.Uint16(e[18:]))
	return e[e.keyEnd():end:end]
}
