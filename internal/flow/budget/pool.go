package budget

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	// allowanceBytes is the unit in which an Account charges its Pool. An Account
	// that holds less always has room, and never touches the shared counter.
	allowanceBytes = 8 << 10
	// An Account may hold freeMultiple times the free bytes of its Pool. So one alone
	// gets three quarters, n large ones get equal parts, and 1/(3n+1) stays free.
	freeMultiple = 3
	// Of what is left of an overdraft, an Account may hold that divided by overdraftDivisor.
	overdraftDivisor = 4
)

// Pool is a share of memory that many Accounts use. It is safe for concurrent use.
type Pool struct {
	// limitBytes is shareBytes, unless the heap is nearly full.
	shareBytes            int64
	limitBytes, usedBytes atomic.Int64
	reservationMutex      sync.Mutex
	// overdraftBytes extend the limit for Accounts that hold little, so that many large ones cannot lock them out.
	overdraftBytes int64
}

// NewPool returns an empty Pool.
func NewPool(shareBytes int64) *Pool {
	p := &Pool{shareBytes: shareBytes}
	p.limitBytes.Store(shareBytes)
	return p
}

// addOverdraft adds a quarter of the pool's share, and returns p.
func (p *Pool) addOverdraft() *Pool {
	p.overdraftBytes = p.shareBytes / 4
	return p
}

func (p *Pool) getFreeBytes() int64 { return p.limitBytes.Load() - p.usedBytes.Load() }

// GetUsage returns the bytes that Accounts hold, and the limit.
func (p *Pool) GetUsage() (usedBytes, limitBytes int64) {
	return p.usedBytes.Load(), p.limitBytes.Load()
}

// NewAccount returns an empty Account.
func (p *Pool) NewAccount() *Account { return &Account{pool: p} }

// Account counts the bytes of one user of a Pool. It is safe for concurrent use.
// Users check for room before they take on work, and add its size once they know
// it, so the pool can be exceeded by the work that runs concurrently.
type Account struct {
	pool      *Pool
	usedBytes atomic.Int64 // negative once closed
}

// Add charges byteCount bytes, or releases them if it is negative.
func (a *Account) Add(byteCount int) {
	used := a.usedBytes.Add(int64(byteCount))
	a.updatePool(used-int64(byteCount), used)
}

// Set replaces the charge by byteCount. Only one task at a time may change an account this way.
func (a *Account) Set(byteCount int) {
	if change := byteCount - a.GetUsedBytes(); change != 0 {
		a.Add(change)
	}
}

// Close releases all bytes. Later calls of Add have no effect.
func (a *Account) Close() { a.updatePool(a.usedBytes.Swap(math.MinInt64/2), 0) }

func (a *Account) updatePool(previous, next int64) {
	if unitCount := max(next, 0)/allowanceBytes - max(previous, 0)/allowanceBytes; unitCount != 0 {
		a.pool.usedBytes.Add(unitCount * allowanceBytes)
	}
}

// GetUsedBytes returns the bytes that the account holds.
func (a *Account) GetUsedBytes() int { return int(max(a.usedBytes.Load(), 0)) }

// GetLimitBytes returns the account's fair part of the pool, given what the others hold.
func (a *Account) GetLimitBytes() int {
	availableBytes := a.pool.limitBytes.Load() - a.pool.usedBytes.Load() + int64(a.GetUsedBytes())
	return int(max(availableBytes/(freeMultiple+1)*freeMultiple, allowanceBytes))
}

// IsCharged reports whether the account holds bytes of its pool.
func (a *Account) IsCharged() bool { return a.usedBytes.Load() >= allowanceBytes }

// HasRoom reports whether byteCount more bytes are within the account's fair part
// of the pool. A closed account has no room.
func (a *Account) HasRoom(byteCount int) bool {
	used := a.usedBytes.Load()
	if used+int64(byteCount) < allowanceBytes {
		return used >= 0
	}
	freeBytes := a.pool.getFreeBytes()
	if used < allowanceBytes {
		freeBytes += a.pool.overdraftBytes
	}
	return int64(byteCount) <= freeBytes && used <= freeMultiple*freeBytes
}

// CanExceed reports whether the pool is exceeded by less than a quarter. It is for work whose refusal is costly.
func (a *Account) CanExceed() bool { return a.pool.getFreeBytes() > -a.pool.limitBytes.Load()/4 }

// TryAdd charges byteCount bytes if the account has room for them. Concurrent calls
// never take the same room, unless they are for less than the pool's unit.
func (a *Account) TryAdd(byteCount int) bool {
	if byteCount >= allowanceBytes {
		a.pool.reservationMutex.Lock()
		defer a.pool.reservationMutex.Unlock()
	}
	hasRoom := a.HasRoom(byteCount)
	if hasRoom {
		a.Add(byteCount)
	}
	return hasRoom
}

// CanKeep reports whether the pool can hold byteCount more bytes at all. It is for
// the result of work that began after HasRoom.
func (a *Account) CanKeep(byteCount int) bool {
	totalBytes, freeBytes := a.usedBytes.Load()+int64(byteCount), a.pool.getFreeBytes()
	return totalBytes < allowanceBytes || freeBytes > 0 || totalBytes <= (freeBytes+a.pool.overdraftBytes)/overdraftDivisor
}
