package retry

import "time"

const (
	// retriesPerRequest bounds the extra load of retries under sustained overload.
	retriesPerRequest = 0.1
	// budgetLifetime is the time constant with which unspent retries decay. A
	// steady client holds one second of its own traffic, enough for a failover,
	// and thousands of quiet clients cannot save up for a storm.
	budgetLifetime = 10 * time.Second
	// idleBudget is what a new or idle client holds.
	idleBudget = 10
)

// Cause selects the part of a Budget that pays for a retry. The parts are
// separate because a failover ends in a moment of overload: the new leader gets
// the whole backlog at once, and refuses some of it.
type Cause int

const (
	// CauseOverload is a refusal by a busy leader.
	CauseOverload Cause = iota
	// CauseFailover is an unavailable shard or an unanswered attempt.
	CauseFailover
	causeCount
)

// Budget limits a client's retries of each Cause to a fraction of its recent
// requests. The zero Budget is a new client's.
type Budget struct {
	surpluses [causeCount]float64 // retries held, minus idleBudget
	updatedAt time.Duration
}

// Deposit records a new request. now is read from a monotonic clock.
func (b *Budget) Deposit(now time.Duration) {
	retained := 1.0
	if now > b.updatedAt {
		retained -= min(1, float64(now-b.updatedAt)/float64(budgetLifetime))
		b.updatedAt = now
	}
	for cause, surplus := range b.surpluses {
		b.surpluses[cause] = surplus*retained + retriesPerRequest
	}
}

// Withdraw spends one retry, and reports whether the budget held one for cause.
func (b *Budget) Withdraw(cause Cause) bool {
	if b.surpluses[cause]+idleBudget < 1 {
		return false
	}
	b.surpluses[cause]--
	return true
}
