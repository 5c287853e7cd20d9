package bootstrap

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// All nodes may share their join addresses, so the calls to those back off.
const (
	minRetryInterval = 250 * time.Millisecond
	maxRetryInterval = 30 * time.Second
	// A node asks those that wait for its cluster to call retrySpacing apart, but within maxRequestedDelay.
	retrySpacing      = 20 * time.Millisecond
	maxRequestedDelay = 2 * time.Minute
)

// retryBackoff spaces out attempts. The first one does not wait.
type retryBackoff struct {
	interval time.Duration
	// requestedDelay is the least duration of the next wait.
	requestedDelay time.Duration
}

func (b *retryBackoff) takeDelay() time.Duration {
	delay := max(b.interval-rand.N(b.interval/2+1), b.requestedDelay)
	*b = retryBackoff{interval: min(max(b.interval*3/2, minRetryInterval), maxRetryInterval)}
	return delay
}

// wait returns false if ctx ends first.
func (b *retryBackoff) wait(ctx context.Context) bool {
	select {
	case <-time.After(b.takeDelay()):
		return true
	case <-ctx.Done():
		return false
	}
}

// retrySchedule bounds the rate of retries at a join address, however many nodes
// wait. It is safe for concurrent use.
type retrySchedule struct {
	mu       sync.Mutex
	lastTime time.Time
}

// reserveRetry returns the delay until the next free time.
func (s *retrySchedule) reserveRetry(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := min(max(s.lastTime.Sub(now), 0)+retrySpacing, maxRequestedDelay)
	s.lastTime = now.Add(delay)
	return delay
}
