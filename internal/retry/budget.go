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

// Budget limits a client's retries to a fraction of its recent requests. The
// zero Budget is a new client's.
type Budget struct {
	surplus   float64 // retries held, minus idleBudget
	updatedAt time.Duration
}

// Deposit records a new request. now is read from a monotonic clock.
func (b *Budget) Deposit(now time.Duration) {
	if now > b.updatedAt {
		b.surplus *= 1 - min(1, float64(now-b.updatedAt)/float64(budgetLifetime))
		b.updatedAt = now
	}
	b.surplus += retriesPerRequest
}

// Withdraw spends one retry, and reports whether the budget held one.
func (b *Budget) Withdraw() bool {
	if b.surplus+idleBudget < 1 {
		return false
	}
	b.surplus--
	return true
}
