package retry

import (
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A client refuses up to localRefusalFactor attempts itself for each that a node has refused.
	localRefusalFactor = 4
	// throttleWindow is the time constant over which those are spread.
	throttleWindow = 200 * time.Millisecond
	// throttleTimeout without a node's refusal ends the throttling.
	throttleTimeout = 500 * time.Millisecond
)

// Flow is the requests that a shard admits or refuses together.
type Flow struct {
	Shard             ids.ShardID
	IsWrite, IsCostly bool
}

// Throttle refuses most of an overload's excess before it is sent. A node needs a
// quarter of a write's CPU time to read and refuse one, so at twice its capacity, refusals
// would cost it that much goodput. The node still refuses a share, which is how the
// client learns that the overload lasts. The zero Throttle refuses nothing.
type Throttle struct {
	flows map[Flow]*throttledFlow
	// refusalTime is the latest of any flow.
	refusalTime time.Duration
}

type throttledFlow struct {
	// attemptCount and refusalCount decay with throttleWindow, as of updateTime.
	attemptCount, refusalCount float64
	updateTime, refusalTime    time.Duration
	// allowance is how many more attempts may be refused locally.
	allowance int
	// failure is the last refusal's, and maxTimeout the longest of a refused request.
	failure    *pb.Failure
	maxTimeout time.Duration
}

// IsActive reports whether CheckAttempt may refuse anything.
func (t *Throttle) IsActive() bool { return len(t.flows) > 0 }

// RecordRefusal notes that a node has refused, as overloaded, a request with the given timeout.
func (t *Throttle) RecordRefusal(flow Flow, failure *pb.Failure, timeout, now time.Duration) {
	f := t.flows[flow]
	if f == nil {
		if f = (&throttledFlow{updateTime: now}); t.flows == nil {
			t.flows = map[Flow]*throttledFlow{}
		}
		t.flows[flow] = f
	}
	if !failure.EqualVT(f.failure) {
		f.failure = failure.CloneVT()
		f.failure.Message = strings.Clone(failure.Message) // it aliases a whole batch
	}
	t.refusalTime = now
	f.refusalCount++
	f.allowance += localRefusalFactor
	f.refusalTime, f.maxTimeout = now, max(f.maxTimeout, timeout)
}

// CheckAttempt returns the failure with which to end an attempt unsent, or nil.
// random returns a number in [0, 1).
func (t *Throttle) CheckAttempt(flow Flow, timeout, now time.Duration, random func() float64) *pb.Failure {
	if now-t.refusalTime > throttleTimeout {
		clear(t.flows) // a shard that has split gets no further attempt
	}
	f := t.flows[flow]
	if f == nil || now-f.refusalTime > throttleTimeout {
		delete(t.flows, flow)
		return nil
	}
	// A node refuses short timeouts first.
	if timeout > f.maxTimeout+f.maxTimeout/4 {
		return nil
	}
	retained := float64(throttleWindow) / float64(throttleWindow+max(now-f.updateTime, 0))
	f.attemptCount, f.refusalCount, f.updateTime = f.attemptCount*retained+1, f.refusalCount*retained, now
	share := min(localRefusalFactor*(f.refusalCount-1)/f.attemptCount, localRefusalFactor/(localRefusalFactor+1.0))
	if f.allowance == 0 || random() >= share {
		return nil
	}
	f.allowance--
	return f.failure
}
