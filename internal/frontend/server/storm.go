package server

import (
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

const (
	// stormFactor times the Go client's budget of retries is excessive.
	stormFactor = 3
	// Retries must be excessive for stormOnset before they count. After a failover,
	// a client may spend at once the budget that it saved on another stream.
	stormOnset = 500 * time.Millisecond
	// stormTimeout without an excessive retry, or without a refusal, ends that state.
	stormTimeout = 2 * time.Second
)

// excessiveRetries replaces the refusals of a stream whose retries are excessive.
var excessiveRetries = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Message: "shard is overloaded, and the client retries too often", RetryDelayMs: 500,
}

// stormDetector decides how a stream's writes are refused. Reading and refusing
// retries can take all of a node's cores, so there are two steps against them:
//
//   - A stream that retries beyond a budget is advised a longer delay. Its client
//     may be well-behaved, with a budget that it earned on other nodes.
//   - A stream that retries before the advised delay has passed is a storm. The
//     only way to slow its client is to answer late.
//
// Its times are readings of readClock. See journal/retry-storms.md.
type stormDetector struct {
	start time.Time

	// Only the stream's reader uses these. A client's first attempts have ascending sequences.
	budget                  retry.Budget
	last                    writeIdentity
	repeatCount             uint64
	firstExcess, lastExcess time.Duration

	// Each refusal lets one repeat count, so that the repeats of a failover do not.
	refusalCount                 atomic.Uint64
	refusedUntil, excessiveUntil atomic.Int64
	sample                       atomic.Pointer[refusalSample]
	// isStorm lasts as long as the refusals do, because their delay hides the retries.
	isStorm atomic.Bool
}

// writeIdentity is zero for a request without a WriteID.
type writeIdentity struct{ clientLow, sequence uint64 }

func getWriteIdentity(id *pb.WriteID) writeIdentity {
	return writeIdentity{id.GetClientLow(), id.GetSequence()}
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

// countAttempt ignores an id that is nil or empty.
func (d *stormDetector) countAttempt(id *pb.WriteID, now time.Duration) {
	write := getWriteIdentity(id)
	switch {
	case write.sequence == 0:
	case write.clientLow != d.last.clientLow || write.sequence > d.last.sequence:
		d.last = write
		d.budget.Deposit(now)
	case d.repeatCount < d.refusalCount.Load():
		// An attempt in doubt was sent without the refusal having arrived.
		if sample := d.sample.Load(); sample != nil && sample.write == write && now < sample.earliestRetry && !id.InDoubt {
			d.isStorm.Store(true)
		}
		if d.repeatCount++; d.repeatCount%stormFactor == 0 && !d.budget.Withdraw(retry.CauseOverload) {
			d.countExcess(now)
		}
	}
}

func (d *stormDetector) countExcess(now time.Duration) {
	if d.lastExcess == 0 || now-d.lastExcess >= stormTimeout {
		d.firstExcess = now
	}
	if d.lastExcess = now; now-d.firstExcess >= stormOnset {
		d.excessiveUntil.Store(int64(now + stormTimeout))
	}
}

// countRefusals returns the failure that count refusals carry in place of failure,
// and whether they must be delayed. write is one of them, or zero.
func (d *stormDetector) countRefusals(count int, write writeIdentity, failure *pb.Failure) (_ *pb.Failure, isStorm bool) {
	now := d.readClock()
	if !d.hasRecentRefusal(now) {
		d.isStorm.Store(false)
	}
	d.refusalCount.Add(uint64(count))
	d.refusedUntil.Store(int64(now + stormTimeout))
	if int64(now) < d.excessiveUntil.Load() && !failure.Transient {
		failure = excessiveRetries
	}
	if sample := d.sample.Load(); write.sequence != 0 && (sample == nil || now >= sample.earliestRetry) {
		d.sample.Store(&refusalSample{write, now + failure.RetryDelay()})
	}
	return failure, d.isStorm.Load()
}
