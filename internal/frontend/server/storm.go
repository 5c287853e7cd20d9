package server

import (
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// stormTimeout without a refusal ends a storm.
const stormTimeout = 2 * time.Second

// stormDetector finds a stream that retries before the advised delay has passed.
// Reading and refusing such retries can take all of a node's cores, and the only
// way to slow their client is to answer late.
//
// Its times are readings of readClock. See journal/retry-storms.md.
type stormDetector struct {
	start        time.Time
	refusedUntil atomic.Int64
	sample       atomic.Pointer[refusalSample]
	// isStorm lasts as long as the refusals do, because their delay hides the retries.
	isStorm atomic.Bool
}

// writeIdentity is zero for a request without a WriteID.
type writeIdentity struct{ clientLow, sequence uint64 }

func getWriteIdentity(id *pb.WriteID) writeIdentity {
	return writeIdentity{id.GetClientLow(), id.GetSequence()}
}

func getFlatIdentity(write *kv.PreparedWrite) writeIdentity {
	clientLow, sequence, _ := write.GetAttempt()
	return writeIdentity{clientLow, sequence}
}

// refusalSample is a refused write that must not return before earliestRetry.
type refusalSample struct {
	write         writeIdentity
	earliestRetry time.Duration
}

func (d *stormDetector) readClock() time.Duration { return time.Since(d.start) }

func (d *stormDetector) hasRecentRefusal(now time.Duration) bool {
	return int64(now) < d.refusedUntil.Load()
}

// checkAttempt ignores an id that is nil or empty.
func (d *stormDetector) checkAttempt(id *pb.WriteID, now time.Duration) {
	// An attempt in doubt was sent without the refusal having arrived.
	if sample := d.sample.Load(); sample != nil && sample.write == getWriteIdentity(id) && now < sample.earliestRetry && !id.InDoubt {
		d.isStorm.Store(true)
	}
}

// recordRefusal returns whether refusals must be delayed. write may be zero.
func (d *stormDetector) recordRefusal(write writeIdentity, advisedDelay time.Duration) (isStorm bool) {
	now := d.readClock()
	if !d.hasRecentRefusal(now) {
		d.isStorm.Store(false)
	}
	d.refusedUntil.Store(int64(now + stormTimeout))
	if sample := d.sample.Load(); write.sequence != 0 && (sample == nil || now >= sample.earliestRetry) {
		d.sample.Store(&refusalSample{write, now + advisedDelay})
	}
	return d.isStorm.Load()
}
