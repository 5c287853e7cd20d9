package transactions

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// Call is a request that a LockWaiter may take over.
type Call struct {
	Request  *pb.Request
	Deadline admission.Deadline
	// Origin is the responder with which the request was executed.
	Origin Responder
	// Respond and HasRoom stand for Origin from then on.
	Respond func(*pb.Response)
	HasRoom func() bool
	// ReportWait is called at most once, before Respond, when the request begins to wait.
	ReportWait func()
}

// LockWaiter holds the requests that have met a lock on this node, and executes them again once it is gone.
// It belongs to no replica, so a waiting request survives a split, a snapshot or a change of leader.
//
// Waits form no cycle. A request without locks may wait for any attempt. An attempt waits
// for earlier ones, and aborts the later ones that block it (wound-wait).
//
// A request without locks becomes overdue after maxLockAge. It then aborts every attempt that blocks it, however
// young, and its claims hold back every prepare. So only a home that does not answer can delay it for much longer.
type LockWaiter struct {
	sender   *sender
	sweeper  *Sweeper
	account  *budget.Account
	blockers map[holderKey]*blocker
	claims   claimTable
	// stuckHomes has, for each home at which a scan with fail_at_stuck_lock has timed out, the time until which such scans do not wait for it.
	stuckHomes map[ids.ShardID]time.Duration
	// orderQueues is keyed by partition.
	orderQueues map[string]*orderQueue
	// prepares has the waiting prepares, so that an abort can end them. prepareCount is its length.
	prepares     map[holderKey]*waitingCall
	prepareCount atomic.Int64
}

type waitingCall struct {
	Call
	// priority is that of the call's attempt, or else the time of its arrival.
	priority int64
	// timeoutOutcome is unknown for a write in doubt.
	timeoutOutcome pb.Outcome
	// suspension is nil while the request is executing, and once it has been answered.
	suspension *suspension
	// order replaces that of the request.
	order *pb.CommitOrder
	// blockedCount is how often the request has met a lock, and blockers are those that it met last.
	blockedCount int
	blockers     []*blocker
	// orderKey is a key of the watched partition whose order the request awaits, or nil.
	orderKey                          []byte
	startTime                         time.Duration
	isOverdue, isCanceled, isFinished bool
	cancelTimer                       func()
}

// suspension is one wait of a call, which ends after remainingCount events.
type suspension struct {
	call           *waitingCall // nil once the wait has ended
	remainingCount int
}

func newLockWaiter(s *sender, sweeper *Sweeper) *LockWaiter {
	return &LockWaiter{
		sender: s, sweeper: sweeper, account: s.Queues.NewAccount(), stuckHomes: map[ids.ShardID]time.Duration{},
		blockers: map[holderKey]*blocker{}, orderQueues: map[string]*orderQueue{}, prepares: map[holderKey]*waitingCall{},
	}
}

// CanWait reports whether a request that has met a lock goes to AddLockedCall. Otherwise origin gets the response.
func (w *LockWaiter) CanWait(request *pb.Request, origin Responder) bool {
	isFirstResolution := request.Resolution != nil && request.Order == nil // The waiter's own releases have no waitingCall yet.
	return !request.Txn.GetPhase().GetNoWait() && (isFirstResolution || !w.sender.hasSent(origin))
}

// AddLockedCall takes the response of a call that has met a lock.
func (w *LockWaiter) AddLockedCall(call Call, locked *pb.Response) {
	w.sender.queue.Post(func() { w.receiveResponse(w.addCall(call), locked) })
}

// TakeStep sees each step of two-phase commit before it is executed, and reports whether the waiter will answer it.
func (w *LockWaiter) TakeStep(call Call) bool {
	if release := call.Request.Resolution; release.GetParticipant() != nil && release.CommitVersion == 0 && w.prepareCount.Load() > 0 {
		w.sender.queue.Post(func() { w.cancelCall(w.prepares[holderKey{release.Attempt.ID(), string(release.Participant.Key)}]) })
	}
	if !isPrepare(call.Request) || w.claims.isEmpty() || w.sender.hasSent(call.Origin) {
		return false
	}
	w.sender.queue.Post(func() { w.executeCall(w.addCall(call)) })
	return true
}

func isPrepare(request *pb.Request) bool {
	return request.Txn.GetPhase().GetKind() == pb.TxnPhase_KIND_PREPARE
}

func getPrepareKey(prepare *pb.TxnRequest) holderKey {
	return holderKey{prepare.Phase.Attempt.ID(), string(prepare.GetFirstKey())}
}

func (c *Call) getByteCount() int { return c.Request.EstimateBytes() + admission.RequestOverheadBytes }

func (w *LockWaiter) addCall(call Call) *waitingCall {
	c := &waitingCall{Call: call, order: call.Request.Order, timeoutOutcome: pb.Outcome_OUTCOME_REJECTED, startTime: w.sender.Runtime.Elapsed()}
	c.isCanceled = !w.account.HasRoom(0) && !call.Request.Kind().BypassesAdmission // A release frees the memory of its waiters.
	c.priority = cmp.Or(call.getAttempt().GetPriorityMicros(), int64(w.sender.GetClusterTime()))
	w.setTimer(c)
	if w.account.Add(c.getByteCount()); isPrepare(call.Request) {
		w.prepares[getPrepareKey(call.Request.Txn)] = c
		w.prepareCount.Store(int64(len(w.prepares)))
	}
	return c
}

// setTimer schedules the next of the two moments at which c becomes overdue and expires.
func (w *LockWaiter) setTimer(c *waitingCall) {
	now, expiry := w.sender.Runtime.Elapsed(), c.Deadline.GetExpiry()
	if c.isOverdue || c.mayHoldLocks() || expiry <= c.startTime+maxLockAge {
		c.cancelTimer = w.sender.postAfter(expiry-now, func() { w.cancelCall(c) })
		return
	}
	c.cancelTimer = w.sender.postAfter(maxLockAge, func() {
		if c.isFinished {
			return
		}
		c.isOverdue, c.priority = true, math.MinInt64+int64(c.startTime)
		w.setTimer(c)
		w.updateClaims(c)
	})
}

// mayHoldLocks reports whether the request belongs to an attempt with other partitions. Wound-wait bounds its wait. If it
// became overdue, each of a long queue for one key would abort the attempt that has just got the lock.
func (c *Call) mayHoldLocks() bool {
	return isPrepare(c.Request) || c.Request.Txn.GetPhase().GetMinVersion() != 0 || c.Request.Resolution != nil
}

// compareCalls extends pb.TxnAttempt.ComparePriority to requests without an attempt.
func compareCalls(a, b *waitingCall) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), a.getAttempt().ID().Compare(b.getAttempt().ID()))
}

func (c *Call) getAttempt() *pb.TxnAttempt { return c.Request.Txn.GetPhase().GetAttempt() }

func (c *waitingCall) suspend(eventCount int) *suspension {
	if c.ReportWait != nil {
		c.ReportWait()
	}
	c.suspension, c.ReportWait = &suspension{c, eventCount}, nil
	return c.suspension
}

func (c *waitingCall) endSuspension() { c.suspension.call, c.suspension = nil, nil }

// cancelCall ends c, which may be nil, unless it is executing and meets no further lock.
func (w *LockWaiter) cancelCall(c *waitingCall) {
	if c == nil {
		return
	}
	if c.isCanceled = true; c.suspension != nil {
		c.endSuspension()
		w.recordStuckHome(c)
		w.finishCall(c, &pb.Response{Outcome: c.timeoutOutcome, Failure: w.describeTimeout(c)})
	}
}

func (w *LockWaiter) finishCall(c *waitingCall, response *pb.Response) {
	c.cancelTimer()
	c.isFinished = true
	if w.account.Add(-c.getByteCount()); isPrepare(c.Request) {
		delete(w.prepares, getPrepareKey(c.Request.Txn))
		w.prepareCount.Store(int64(len(w.prepares)))
	}
	followers := w.claims.removeClaimant(c)
	if successor := findSuccessor(c, response, followers); successor != nil {
		w.claims.addClaims(successor)
	}
	w.resumeCalls(followers)
	c.Respond(response)
}

// resumeCalls counts one event for each of suspensions. The calls whose waits end run in the order of their priorities.
func (w *LockWaiter) resumeCalls(suspensions []*suspension) {
	var resumed []*waitingCall
	for _, s := range suspensions {
		if s.remainingCount--; s.remainingCount == 0 && s.call != nil {
			resumed = append(resumed, s.call)
			s.call.endSuspension()
		}
	}
	slices.SortStableFunc(resumed, compareCalls)
	for _, c := range resumed {
		w.executeCall(c)
	}
}

func (w *LockWaiter) executeCall(c *waitingCall) {
	if claimant := w.claims.findClaimant(c); claimant != nil {
		if w.claims.addFollower(claimant, c.suspend(1)); c.isCanceled {
			w.cancelCall(c)
		}
		return
	}
	w.sender.sendRequest(w.copyRequest(c), responseHandler{receive: func(response *pb.Response) { w.receiveResponse(c, response) }, hasRoom: c.HasRoom})
}

func (w *LockWaiter) copyRequest(c *waitingCall) *pb.Request {
	request := &pb.Request{RemainingMs: c.Deadline.GetRemainingMs(w.sender.Runtime.Elapsed())}
	request.CopyOperation(c.Request)
	request.Order = c.order
	return request
}

func (w *LockWaiter) receiveResponse(c *waitingCall, response *pb.Response) {
	if !isLocked(response) || c.Request.Txn.GetPhase().GetNoWait() {
		w.finishCall(c, response)
		return
	}
	if failure := w.checkStuckHomes(c, response.Failure.LockHolders); failure != nil {
		w.finishCall(c, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
		return
	}
	if c.timeoutOutcome = max(c.timeoutOutcome, response.Outcome); response.Failure.Order != nil {
		c.blockers, c.orderKey = nil, response.Failure.LockHolders[0].Participant.Key
		w.awaitOrder(c, response.Failure)
	} else {
		w.awaitLocks(c, response.Failure.LockHolders)
	}
	// The blockers of a canceled call are still resolved, so that its retry succeeds.
	if w.updateClaims(c); c.isCanceled || w.findUnresolved(c, refusalDelay) != nil {
		w.cancelCall(c)
	}
}

func (w *LockWaiter) awaitLocks(c *waitingCall, holders []*pb.LockHolder) {
	if c.blockedCount++; c.blockedCount == 1 {
		w.sender.counters.LockWaits.Add(1)
	}
	waiting := c.suspend(len(holders))
	c.blockers, c.orderKey = c.blockers[:0], nil
	var sweepOnce func()
	if len(holders) >= txntable.MaxBlockerCount { // Each further batch of abandoned locks would add two commits to the wait.
		key := holders[0].Participant.Key
		sweepOnce = sync.OnceFunc(func() { w.sweeper.resolveOldIntents(w.sender.FindTable(key).GetTable()) })
	}
	for _, holder := range holders {
		c.blockers = append(c.blockers, w.awaitRelease(holder, waiting, sweepOnce))
	}
}

// updateClaims follows each change of the call's blockers, of their ages, or of its priority.
func (w *LockWaiter) updateClaims(c *waitingCall) {
	if len(c.blockers) == 0 || slices.ContainsFunc(c.blockers, (*blocker).mayStay) {
		w.resumeCalls(w.claims.removeClaimant(c))
		return
	}
	// Most requests need only one wait, and a claim delays others. An attempt, however, may hold locks meanwhile.
	if c.blockedCount == 1 && !c.Request.IsTxnStep() && !c.isOverdue {
		return
	}
	earlierPriority := c.priority
	if !c.mayHoldLocks() && !c.isOverdue { // No attempt for which the call waits may wait for the call.
		for _, b := range c.blockers {
			c.priority = max(c.priority, b.holder.Attempt.PriorityMicros+1)
		}
	}
	if w.claims.addClaims(c); c.priority > earlierPriority {
		w.resumeCalls(w.claims.takeFollowers(c))
	}
}
