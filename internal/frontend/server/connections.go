package server

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/flow/budget"
)

const (
	sweepInterval = 250 * time.Millisecond
	// A connection that holds memory without completing a message is closed after
	// stallTimeout, or after scarceStallTimeout if such connections hold a quarter of their pool.
	stallTimeout       = 30 * time.Second
	scarceStallTimeout = time.Second
	// At the limit, one in evictionDivisor connections is closed, so that few accepts pay for the choice.
	evictionDivisor = 32
)

// connection is what one accepted connection holds of the node's budget.
type connection struct {
	// getWriteDelay is nil unless the caller is a Go client that returns no hybrid time. The handshake sets it.
	getWriteDelay func() time.Duration
	// retriesFencedRequests is set for the same callers, which do not know REASON_RESTORING.
	retriesFencedRequests bool
	set                   *connectionSet
	socket                net.Conn
	// receiving is for incomplete requests, and unsent for responses. Only the client can free those.
	receiving, unsent clientAccount
	executing         *budget.Account
	// streams is for the state of gRPC streams, and assembling for partial results.
	streams, assembling *budget.Account
	hasUnchargedStream  atomic.Bool
	priorityResult      atomic.Pointer[partialResult]

	// acceptedAt and lastUse count from the set's start. lastUse is zero until the first request.
	acceptedAt       time.Duration
	lastUse          atomic.Int64
	isPeer, isClosed atomic.Bool
}

// clientAccount is memory that stays charged until a client sends or reads.
type clientAccount struct {
	*budget.Account
	// idleSweepCount counts the sweeps since the last complete message.
	idleSweepCount atomic.Int64
}

func (a *clientAccount) recordProgress() {
	if a.idleSweepCount.Load() != 0 {
		a.idleSweepCount.Store(0)
	}
}

func (c *connection) recordRequest(now time.Time) {
	c.lastUse.Store(int64(now.Sub(c.set.start)))
	c.receiving.recordProgress()
}

// release follows the end of the connection. Its requests release their own memory.
func (c *connection) release() {
	c.isClosed.Store(true)
	c.receiving.Close()
	c.unsent.Close()
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	delete(c.set.open, c)
}

// connectionSet closes the connections that hold descriptors or memory which others need.
type connectionSet struct {
	budget       *budget.Budget
	log          refusalLog
	start        time.Time
	evictedCount atomic.Uint64

	mutex sync.Mutex
	open  map[*connection]struct{}
	limit int
}

func newConnectionSet(nodeBudget *budget.Budget, log refusalLog) *connectionSet {
	return &connectionSet{
		budget: nodeBudget, log: log, start: time.Now(), open: map[*connection]struct{}{}, limit: nodeBudget.GetConnectionLimit(0),
	}
}

// add never refuses socket, because it may be a peer's or an operator's.
func (s *connectionSet) add(socket net.Conn) *connection {
	c := &connection{set: s, socket: socket, executing: s.budget.Requests.NewAccount(), acceptedAt: time.Since(s.start)}
	c.receiving.Account, c.unsent.Account = s.budget.Requests.NewAccount(), s.budget.Responses.NewAccount()
	c.streams, c.assembling = s.budget.Streams.NewAccount(), s.budget.Responses.NewAccount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictIdle()
	s.open[c] = struct{}{}
	return c
}

func (s *connectionSet) getCount() (openCount, limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.open), s.limit
}

// sweep runs every sweepInterval.
func (s *connectionSet) sweep(replicaCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = s.budget.GetConnectionLimit(replicaCount)
	s.evictIdle()
	s.evictStalled(s.budget.Responses, "it does not read its responses", func(c *connection) *clientAccount { return &c.unsent })
	s.evictStalled(s.budget.Requests, "it does not complete its requests", func(c *connection) *clientAccount {
		if c.executing.IsCharged() {
			c.receiving.recordProgress() // the node may be the one that does not read
		}
		return &c.receiving
	})
}

// evictIdle prefers connections that have never sent a request, unless they are
// so few that they are probably in their handshakes.
func (s *connectionSet) evictIdle() {
	if len(s.open) < s.limit {
		return
	}
	count := len(s.open) - s.limit + s.limit/evictionDivisor + 1
	var unused, used []*connection
	lastUses := make(map[*connection]time.Duration, len(s.open))
	for c := range s.open {
		switch lastUse := time.Duration(c.lastUse.Load()); {
		case c.isPeer.Load():
		case lastUse == 0:
			unused, lastUses[c] = append(unused, c), c.acceptedAt
		default:
			used, lastUses[c] = append(used, c), lastUse
		}
	}
	candidates := used
	if len(unused) >= count {
		candidates = unused
	}
	slices.SortFunc(candidates, func(a, b *connection) int { return cmp.Compare(lastUses[a], lastUses[b]) })
	for _, c := range candidates[:min(count, len(candidates))] {
		s.evict(c, "the node is at the limit of connections that its open files and memory allow")
	}
}

func (s *connectionSet) evictStalled(pool *budget.Pool, reason string, getAccount func(*connection) *clientAccount) {
	usedBytes, limitBytes := pool.GetUsage()
	if usedBytes == 0 {
		return
	}
	var stalled []*connection
	var stalledBytes int64
	for c := range s.open {
		account := getAccount(c)
		if !account.IsCharged() {
			continue
		}
		if stall := time.Duration(account.idleSweepCount.Add(1)) * sweepInterval; stall > stallTimeout {
			s.evict(c, reason)
		} else if stall > scarceStallTimeout {
			stalled, stalledBytes = append(stalled, c), stalledBytes+int64(account.GetUsedBytes())
		}
	}
	// The largest go first, so that a client on a slow network is spared.
	for len(stalled) > 0 && stalledBytes > limitBytes/4 {
		largest := slices.MaxFunc(stalled, func(a, b *connection) int { return getAccount(a).GetUsedBytes() - getAccount(b).GetUsedBytes() })
		stalledBytes -= int64(getAccount(largest).GetUsedBytes())
		stalled = slices.DeleteFunc(stalled, func(c *connection) bool { return c == largest })
		s.evict(largest, reason)
	}
}

func (s *connectionSet) evict(c *connection, reason string) {
	s.log.warn("closed a connection", "remote", c.socket.RemoteAddr().String(), "reason", reason)
	s.evictedCount.Add(1)
	delete(s.open, c)
	c.isClosed.Store(true)
	c.socket.Close()
}
