package kv

import (
	"bytes"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Many conflicts report the same version of a record. The leader logs that value once, as a result of
// conflictValuesClient, and they refer to its sequence. So every replica stores it, and a child inherits it.
// That session is a FIFO cache: its watermark evicts values, but never the result of a write.
var conflictValuesClient = clientID{0x636f6e666c696374, 0x2d76616c75657321}

const (
	// The cache takes an eighth of the table's limit, and at most maxValueCacheBytes.
	// While the node's tables exceed a quarter of their pool, it shrinks towards minValueCacheBytes.
	minValueCacheBytes, maxValueCacheBytes = 128 << 10, 2 << 20
	// A value serves the conflicts of valueReuseDuration, and each one's retries for at most valueRetryDuration.
	// A later deadline would keep every generation that the session passes through.
	valueReuseDuration, valueRetryDuration = 2 * time.Second, 10 * time.Second
	// indexSlotBits bounds the leader's index, which no pool covers.
	indexSlotBits = 10
)

// conflictValueCache is the leader's state for the session of conflictValuesClient.
type conflictValueCache struct {
	// index is direct-mapped. It is nil until a conflict needs it.
	index *[1 << indexSlotBits]cachedValue
	// loggedBytes is cumulative.
	loggedBytes int
	// creditBytes of values may be logged. Each written value adds its size, because a
	// retry needs the cache only if its record has changed. Log time adds some too, as of creditTime.
	creditBytes float64
	creditTime  ids.Timestamp
	// lastRefusal is that of Evaluator.conflictValueLimiter.
	lastRefusal struct {
		logTime   ids.Timestamp
		byteCount int
	}
}

type versionedKey struct {
	hash    keyHash
	version uint64
}

type cachedValue struct {
	key      versionedKey
	sequence uint64
	deadline ids.Timestamp
	// endBytes is loggedBytes after this value.
	endBytes int
}

// getSlot does not use keyHash, whose seed would make the log differ between runs of a simulation.
// Only the records of one write share a version, and their keys mostly differ at the end.
func (c *conflictValueCache) getSlot(userKey []byte, version uint64) *cachedValue {
	const goldenRatio = 0x9e3779b97f4a7c15
	if c.index == nil {
		c.index = new([1 << indexSlotBits]cachedValue)
	}
	return &c.index[(version<<8+uint64(userKey[len(userKey)-1]))*goldenRatio>>(64-indexSlotBits)]
}

// cacheConflictValue returns the sequence that holds current, whose key has hash, or zero if there is no room or credit for it.
func (e *Evaluator) cacheConflictValue(current *pb.Record, hash keyHash, deadline ids.Timestamp) uint64 {
	c, now, limitBytes := &e.conflictValues, e.entry.LogTime, maxValueCacheBytes
	if e.maxRetryBytes > 0 {
		limitBytes = min(limitBytes, e.maxRetryBytes/8)
	}
	s, _ := e.retries.findSession(conflictValuesClient)
	if s == nil {
		s = &session{}
	}
	key, deadline := versionedKey{hash, current.Version}, min(deadline, now.Add(valueRetryDuration))
	cached := c.getSlot(current.Key, current.Version)
	// A value in the older half of the cache could be evicted before the retry.
	if cached.key == key && cached.deadline >= deadline && cached.sequence >= s.watermark && c.loggedBytes-cached.endBytes < limitBytes/2 {
		return cached.sequence
	}

	c.creditBytes, c.creditTime = min(c.creditBytes+now.Sub(c.creditTime).Seconds()*conflictValueBytesPerSecond, float64(limitBytes)), now
	if c.creditBytes < float64(len(current.Value)) {
		return 0
	}
	resultBytes := storedResultBytes + measureConflictResult(current)
	if e.getRetryPoolShare() > 0.25 {
		limitBytes = min(limitBytes, max(s.byteCount-resultBytes, minValueCacheBytes))
	}
	if resultBytes > limitBytes {
		return 0
	}
	c.creditBytes, c.loggedBytes = c.creditBytes-float64(len(current.Value)), c.loggedBytes+resultBytes

	stored := storedResult{s.getNextSequence(now), deadline.Add(valueReuseDuration), e.detail.newConflictResult(current)}
	watermark := s.findEvictingWatermark(s.byteCount + resultBytes - limitBytes)
	e.retries.add(conflictValuesClient, watermark, stored)
	e.entry.addResult(conflictValuesClient, watermark, stored)
	*cached = cachedValue{key, stored.sequence, stored.deadline, c.loggedBytes}
	return stored.sequence
}

// getNextSequence is for a reserved client. Log time keeps its sequences ascending, also past those that only another replica still holds.
func (s *session) getNextSequence(logTime ids.Timestamp) uint64 {
	sequence := max(uint64(logTime), s.watermark, s.maxSharedSequence+1)
	if count := len(s.results); count > 0 {
		return max(sequence, s.results[count-1].sequence+1)
	}
	return sequence
}

// findEvictingWatermark returns the lowest watermark that frees byteCount, or all results.
func (s *session) findEvictingWatermark(byteCount int) uint64 {
	watermark := s.watermark
	for index := 0; byteCount > 0 && index < len(s.results); index++ {
		evicted := s.getResult(index)
		watermark, byteCount = evicted.sequence+1, byteCount-storedResultBytes-len(evicted.detail)
	}
	return watermark
}

// findValue returns the value of a reserved client's sequence if it has expected's key and version, and else nil.
// It aliases the table. A shared generation keeps its values whatever the watermark.
func (t *RetryTable) findValue(client clientID, sequence uint64, expected *pb.Record) []byte {
	for _, g := range t.generations {
		if s := g.sessions[client]; s != nil {
			var cached pb.Response
			if stored := s.findResult(sequence); stored != nil && cached.UnmarshalVTUnsafe(stored.detail) == nil &&
				cached.Current.GetVersion() == expected.Version && bytes.Equal(cached.Current.GetKey(), expected.Key) {
				return cached.Current.GetValue()
			}
		}
	}
	return nil
}
