package changefeed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// BucketDuration is the resolution of an ExpiryIndex.
	BucketDuration = 100 * time.Millisecond
	bucketMicros   = ids.Timestamp(BucketDuration / time.Microsecond)
	// bucketOverheadBytes is the memory of a bucket beside its keys.
	bucketOverheadBytes = 64
)

// ExpiryIndex tells a leader which watched keys to check when. A key may have been written again since it was added.
//
// Its memory is bounded. When that is full, it forgets the latest expiries, and its
// owner must scan for them again before they are due.
type ExpiryIndex struct {
	// MaxBytes is the limit of the following calls of Add.
	MaxBytes int

	buckets   []expiryBucket // by dueTime
	byteCount int
	// horizon is zero, or the earliest dueTime for which keys have been forgotten.
	horizon ids.Timestamp
	// These bound the forgotten keys, and are valid with horizon.
	minForgottenExpiry               ids.Timestamp
	minForgottenKey, maxForgottenKey []byte
	// No later bucket has a key that expires before its own BucketDuration.
	lastPostponedDueTime ids.Timestamp
}

type expiryBucket struct {
	// Its keys are to be checked in the BucketDuration that ends at dueTime. None expires before minExpiry.
	dueTime, minExpiry ids.Timestamp
	// Each key follows its length, a uvarint.
	keys []byte
}

func (b *expiryBucket) iterateKeys(yield func([]byte) bool) {
	for rest := b.keys; len(rest) > 0; {
		key, size := protowire.ConsumeBytes(rest)
		if rest = rest[size:]; !yield(key) {
			return
		}
	}
}

func roundUpToBucket(expiry ids.Timestamp) ids.Timestamp {
	return (min(max(expiry, 1), pb.MaxExpiryMicros) + bucketMicros - 1) / bucketMicros * bucketMicros
}

// Add copies key, unless checkTime is beyond the horizon. That is expiry, or later for a postponed key.
func (x *ExpiryIndex) Add(key []byte, expiry, checkTime ids.Timestamp) {
	dueTime := roundUpToBucket(checkTime)
	for x.byteCount >= x.MaxBytes && len(x.buckets) > 0 && x.isKept(dueTime) {
		last := len(x.buckets) - 1
		if x.lowerHorizon(max(x.buckets[last].dueTime, dueTime)); x.buckets[last].dueTime > dueTime {
			x.byteCount -= bucketOverheadBytes + len(x.buckets[last].keys)
			for forgotten := range x.buckets[last].iterateKeys {
				x.recordForgotten(forgotten, x.buckets[last].minExpiry)
			}
			x.buckets = slices.Delete(x.buckets, last, last+1)
		}
	}
	if !x.isKept(dueTime) {
		x.recordForgotten(key, expiry)
		return
	}
	position, exists := slices.BinarySearchFunc(x.buckets, dueTime, func(b expiryBucket, t ids.Timestamp) int { return cmp.Compare(b.dueTime, t) })
	if !exists {
		x.buckets, x.byteCount = slices.Insert(x.buckets, position, expiryBucket{dueTime: dueTime, minExpiry: expiry}), x.byteCount+bucketOverheadBytes
	}
	b := &x.buckets[position]
	b.minExpiry = min(b.minExpiry, expiry)
	if x.byteCount -= len(b.keys); checkTime > expiry {
		x.lastPostponedDueTime = max(x.lastPostponedDueTime, dueTime)
	}
	b.keys = append(binary.AppendUvarint(b.keys, uint64(len(key))), key...)
	x.byteCount += len(b.keys)
}

func (x *ExpiryIndex) isKept(dueTime ids.Timestamp) bool {
	return x.horizon == 0 || dueTime < x.horizon
}

func (x *ExpiryIndex) lowerHorizon(dueTime ids.Timestamp) {
	if x.horizon == 0 {
		x.minForgottenExpiry, x.minForgottenKey, x.maxForgottenKey = math.MaxInt64, nil, nil
	}
	if x.isKept(dueTime) {
		x.horizon = dueTime
	}
}

func (x *ExpiryIndex) recordForgotten(key []byte, expiry ids.Timestamp) {
	x.minForgottenExpiry = min(x.minForgottenExpiry, expiry)
	if x.minForgottenKey == nil || bytes.Compare(key, x.minForgottenKey) < 0 {
		x.minForgottenKey = append(x.minForgottenKey[:0], key...)
	}
	if bytes.Compare(key, x.maxForgottenKey) > 0 {
		x.maxForgottenKey = append(x.maxForgottenKey[:0], key...)
	}
}

// FindMinExpiry returns a time before which no key expires that the index has, or has forgotten since BeginRescan.
func (x *ExpiryIndex) FindMinExpiry() ids.Timestamp {
	minExpiry := ids.Timestamp(math.MaxInt64)
	if x.horizon != 0 {
		minExpiry = x.minForgottenExpiry
	}
	for _, b := range x.buckets {
		if minExpiry = min(minExpiry, b.minExpiry); b.dueTime >= x.lastPostponedDueTime {
			break
		}
	}
	return minExpiry
}

// HasDue reports whether TakeDue would return a key.
func (x *ExpiryIndex) HasDue(now ids.Timestamp) bool {
	return len(x.buckets) > 0 && x.buckets[0].dueTime <= now
}

// TakeDue removes up to maxCount keys whose expiries have passed. They never change afterwards.
func (x *ExpiryIndex) TakeDue(now ids.Timestamp, maxCount int) (due [][]byte) {
	for x.HasDue(now) && len(due) < maxCount {
		b := &x.buckets[0]
		length, width := binary.Uvarint(b.keys)
		end := width + int(length)
		due, b.keys, x.byteCount = append(due, b.keys[width:end:end]), b.keys[end:], x.byteCount-end
		if len(b.keys) == 0 {
			b.keys, x.buckets, x.byteCount = nil, x.buckets[1:], x.byteCount-bucketOverheadBytes
		}
	}
	return due
}

// ListKeys returns, earliest first, the keys in within that expire by completeThrough. That is
// deadline, unless keys have been forgotten, or more than about maxCount expire before it.
func (x *ExpiryIndex) ListKeys(within keys.Range, deadline ids.Timestamp, maxCount int) (listed [][]byte, completeThrough ids.Timestamp) {
	if deadline = roundUpToBucket(deadline); !x.isKept(deadline) {
		deadline = x.horizon - bucketMicros
	}
	for _, b := range x.buckets {
		if b.dueTime > deadline || len(listed) >= maxCount {
			return listed, min(deadline, b.dueTime-bucketMicros)
		}
		for key := range b.iterateKeys {
			if within.Contains(key) {
				listed = append(listed, key)
			}
		}
	}
	return listed, deadline
}

// Rescan describes the forgotten keys: those in Range that expire after Floor, or have expired. None precedes MinExpiry.
type Rescan struct {
	keys.Range
	Floor, MinExpiry ids.Timestamp
}

// BeginRescan reports whether forgotten keys may be due by deadline, and the index has room for them.
// If so, it accepts every expiry again, and the caller must add the stored keys of the result.
func (x *ExpiryIndex) BeginRescan(deadline ids.Timestamp) (rescan Rescan, isNeeded bool) {
	if x.isKept(deadline) || x.byteCount > x.MaxBytes/2 && len(x.buckets) > 0 && x.buckets[0].dueTime <= x.horizon {
		return Rescan{}, false
	}
	rescan = Rescan{keys.Range{Start: x.minForgottenKey, End: append(x.maxForgottenKey, 0)}, x.horizon - bucketMicros, x.minForgottenExpiry}
	x.horizon = 0
	return rescan, true
}

// IsEmpty reports whether the index has no key, and has forgotten none.
func (x *ExpiryIndex) IsEmpty() bool { return len(x.buckets) == 0 && x.horizon == 0 }

// GetByteCount returns the memory of the index.
func (x *ExpiryIndex) GetByteCount() int { return x.byteCount }
