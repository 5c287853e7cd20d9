package server

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/retry"
)

const (
	// stormFactor times the Go client's budget of retries is a storm.
	stormFactor = 3
	// stormRefusalDelay is how long a storming client waits for a refusal.
	stormRefusalDelay = 500 * time.Millisecond
)

// stormDetector recognizes a stream that repeats refused writes without a
// budget. Reading and refusing such attempts can take all of a node's cores,
// and the only way to slow the client is to answer late. See journal/retry-storms.md.
type stormDetector struct {
	budget retry.Budget
	// A client's first attempts have ascending sequences.
	clientLow, lastSequence uint64
	// Each refusal lets one repeat count, so that the repeats of a failover do not.
	refusalCount, repeatCount uint64
	isExhausted               bool
}

// checkBatch reports whether requests exceed the budget. now is read from a monotonic clock.
func (d *stormDetector) checkBatch(requests []*pb.Request, now time.Duration) (isStorm bool) {
	for _, request := range requests {
		switch id := request.WriteID(); {
		case id == nil:
		case id.ClientLow != d.clientLow || id.Sequence > d.lastSequence:
			d.clientLow, d.lastSequence = id.ClientLow, id.Sequence
			d.budget.Deposit(now)
		case d.repeatCount < d.refusalCount:
			if d.repeatCount++; d.repeatCount%stormFactor == 0 {
				d.isExhausted = !d.budget.Withdraw(retry.CauseOverload)
			}
			isStorm = isStorm || d.isExhausted
		}
	}
	return isStorm
}
