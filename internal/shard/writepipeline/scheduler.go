package writepipeline

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

const (
	// A shard whose uncommitted and fetched writes are within maxExemptBytes needs no room in its shared window.
	maxExemptBytes = 2 << 10
	// A full window admits an empty entry each probeInterval, in case it is full of entries that cannot commit.
	probeInterval = 100 * time.Millisecond
	// Under the log's limit, one turn admits turnDuration of that rate.
	turnDuration = 10 * time.Millisecond
	// From minBusyLogShare on, the log and its flushes need the whole disk.
	minBusyLogShare = 0.5
	// A waiting leader asks again at each tick. One that has not for waiterTimeout is stuck, and is skipped.
	waiterTimeout = 200 * time.Millisecond
	// A promoted write is due promotionLeadBytes after the virtual time, so a quiet shard's small writes still pass it.
	promotionLeadBytes = admission.MinLargeWriteBytes
)

// Scheduler divides among a node's leaders what its log and their followers can take. So a split
// multiplies no limit, and a quiet shard goes before the busy ones. It is safe for concurrent use,
// and the zero value is ready for use.
type Scheduler struct {
	mu         sync.Mutex
	windows    map[string]*sharedWindow
	disk       diskShare
	isDiskBusy bool
	// While disk has a limit, the entries so far have used it up to pacedTime. A write waits
	// for its own bytes before it is proposed, so a small one can pass a large one that waits.
	pacedTime time.Duration
	// virtualTime and the order of waiters are those of fair queueing, in bytes.
	virtualTime int
	waiters     []*member
	// promotionDelayBytes must be proposed before the next promotion.
	promotionDelayBytes int
	// woken is the first waiter, once it has been told so.
	woken *member
}

// member is the part of one Pipeline's small or large writes in a Scheduler. Every change holds
// Scheduler.mu. Other tasks than the Pipeline's change only dueTime.
type member struct {
	scheduler *Scheduler
	window    *sharedWindow
	wake      func()
	// grantedBytes are reserved for the next entry.
	grantedBytes int
	isWaiting    bool
	// hasDueTime lasts from a write's first request to its turn, so YieldTurn does not restart its wait.
	hasDueTime  bool
	requestTime time.Duration
	// writeBytes estimates the write with which it last became a waiter.
	writeBytes int
	// finishTime is the virtual time at which its last entry ends, and dueTime that at which its next write would.
	finishTime, dueTime int
}

// SetLogShare reports how much of the disk the node's log takes. It should be called a few times a second.
func (s *Scheduler) SetLogShare(sample LogSample, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disk.update(sample, now)
	s.isDiskBusy = sample.Share >= minBusyLogShare || s.disk.limit > 0
}

// GetUncommittedBytes returns the size of the entries that all leaders have in their logs' and links' queues.
func (s *Scheduler) GetUncommittedBytes() (byteCount int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.windows {
		byteCount += w.proposedBytes - w.committedBytes
	}
	return byteCount
}

// JoinScheduler subjects the Pipeline to s. It shares a window with those that have the same voters, in ascending
// order. Any task may call wake, which must not block, and after which the owner calls IsEntryDue again.
func (p *Pipeline[C]) JoinScheduler(s *Scheduler, voters []ids.NodeID, wake func(), now time.Duration) {
	key := fmt.Sprint(voters)
	if p.member != nil && p.member.window.key == key {
		return
	}
	p.LeaveScheduler(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.windows == nil {
		s.windows = make(map[string]*sharedWindow)
	}
	window := cmp.Or(s.windows[key], &sharedWindow{key: key, limitBytes: initialSharedBytes})
	window.memberCount++
	s.windows[key], p.member = window, &member{scheduler: s, window: window, wake: wake}
	p.largeMember, p.grantee = new(*p.member), p.member
}

// LeaveScheduler undoes JoinScheduler, if that was called.
func (p *Pipeline[C]) LeaveScheduler(now time.Duration) {
	m, large := p.member, p.largeMember
	if p.member, p.largeMember, p.grantee = nil, nil, nil; m == nil {
		return
	}
	m.scheduler.mu.Lock()
	defer m.scheduler.unlockAndWake(now)
	m.withdrawLocked()
	large.withdrawLocked()
	if m.window.memberCount--; m.window.memberCount == 0 {
		delete(m.scheduler.windows, m.window.key)
	}
}

// YieldTurn lets other leaders pass one that cannot propose.
func (p *Pipeline[C]) YieldTurn(now time.Duration) {
	p.member.yieldTurn(p.hasFetched(false), now)
	p.largeMember.yieldTurn(p.hasFetched(true), now)
}

// yieldTurn ends a wait or a grant. The due time is kept if hasWrites.
func (m *member) yieldTurn(hasWrites bool, now time.Duration) {
	if m != nil && (m.isWaiting || m.grantedBytes > 0 || m.hasDueTime && !hasWrites) {
		m.scheduler.mu.Lock()
		defer m.scheduler.unlockAndWake(now)
		m.withdrawLocked()
		m.hasDueTime = m.hasDueTime && hasWrites
	}
}

// requestTurns requests a turn for each class of fetched writes, that of the oldest fetch first, and
// sets grantee. size estimates all fetched writes. Its results are those of IsEntryDue.
func (p *Pipeline[C]) requestTurns(size int, now time.Duration) (isDue bool, delay time.Duration) {
	oldest := slices.IndexFunc(p.fetches, func(f *Fetch[C]) bool { return f.isDone })
	isOldestLarge := oldest >= 0 && p.fetches[oldest].IsLarge
	for _, isLarge := range [...]bool{isOldestLarge, !isOldestLarge} {
		m, request := p.member, turnRequest{uncommittedBytes: p.window.usedBytes, hasProposals: p.HasProposals(), needsEntry: p.needsEntry}
		if request.fetchedBytes, request.writeBytes = p.measureFetched(isLarge); isLarge {
			m, request.fetchedBytes = p.largeMember, size
		}
		if isLarge != isOldestLarge && !p.hasFetched(isLarge) {
			m.yieldTurn(false, now)
			continue
		}
		isClassDue, classDelay := m.requestTurn(request, now)
		if p.grantee = m; m.grantedBytes > 0 {
			return true, 0
		}
		isDue, delay = isDue || isClassDue, cmp.Or(classDelay, delay)
	}
	return isDue, delay
}

// findFirstLocked returns the first waiter whose window has room, or nil.
func (s *Scheduler) findFirstLocked(now time.Duration) *member {
	for _, m := range s.waiters {
		if m.window.getFreeBytes() > 0 && now-m.requestTime < waiterTimeout {
			return m
		}
	}
	return nil
}

func (s *Scheduler) unlockAndWake(now time.Duration) {
	first := s.findFirstLocked(now)
	if first != nil && first != s.woken {
		defer first.wake()
	}
	s.woken = first
	s.mu.Unlock()
}

func (m *member) withdrawLocked() {
	s, w := m.scheduler, m.window
	w.reservedBytes, m.grantedBytes = w.reservedBytes-m.grantedBytes, 0
	if m.isWaiting {
		m.isWaiting, w.waiterCount = false, w.waiterCount-1
		s.waiters = slices.DeleteFunc(s.waiters, func(other *member) bool { return other == m })
	}
}

func (m *member) enqueueLocked(writeBytes int, now time.Duration) {
	s := m.scheduler
	if m.requestTime = now; m.isWaiting && writeBytes == m.writeBytes {
		return
	}
	m.withdrawLocked()
	if !m.hasDueTime {
		m.finishTime = max(m.finishTime, s.virtualTime)
	}
	if !m.hasDueTime || writeBytes != m.writeBytes {
		m.dueTime = m.finishTime + writeBytes
	}
	m.writeBytes, m.hasDueTime, m.isWaiting = writeBytes, true, true
	m.window.waiterCount++
	position, _ := slices.BinarySearchFunc(s.waiters, m.dueTime+1, func(other *member, dueTime int) int {
		return cmp.Compare(other.dueTime, dueTime)
	})
	s.waiters = slices.Insert(s.waiters, position, m)
}

// promoteWaiterLocked advances the large write that others have overtaken for longest. By its size alone, it would
// wait until every busy leader had written as much. Its member is still charged in full, so shares stay equal.
func (s *Scheduler) promoteWaiterLocked() {
	var oldest *member
	startTime, dueTime := s.virtualTime, s.virtualTime+promotionLeadBytes
	for _, m := range s.waiters {
		if m.finishTime < startTime && m.dueTime > dueTime {
			oldest, startTime = m, m.finishTime
		}
	}
	if oldest != nil {
		// Promoted writes get at most half of the bytes.
		oldest.dueTime, s.promotionDelayBytes = dueTime, 2*oldest.writeBytes
		slices.SortStableFunc(s.waiters, func(a, b *member) int { return cmp.Compare(a.dueTime, b.dueTime) })
	}
}

// turnRequest describes a Pipeline whose entry is otherwise due.
type turnRequest struct {
	// writeBytes estimates the first write of fetchedBytes.
	fetchedBytes, writeBytes, uncommittedBytes int
	hasProposals, needsEntry                   bool
}

// requestTurn sets grantedBytes, which is zero for an entry without writes. Its results are those of Pipeline.IsEntryDue.
func (m *member) requestTurn(request turnRequest, now time.Duration) (isDue bool, delay time.Duration) {
	s, w := m.scheduler, m.window
	s.mu.Lock()
	defer s.unlockAndWake(now)
	m.enqueueLocked(request.writeBytes, now)
	turnTime := s.pacedTime + s.getPacingDelayLocked(m.writeBytes)
	isFirst, isPaced := s.findFirstLocked(now) == m, s.disk.limit > 0 && now < turnTime
	isExempt := w.getFreeBytes() <= 0 && request.uncommittedBytes+request.fetchedBytes <= maxExemptBytes
	// Half of a window is free for any leader. Otherwise a queue of waiters, each woken by the last, would outlast its cause.
	fairBytes := w.getFreeBytes() - w.limitBytes/2
	// Until something is saturated, a shard that is the only busy one is left to its own window, and so has no slow start.
	isAlone := !w.hasShrunk && !s.isDiskBusy && w.waiterCount == 1 && w.limitBytes-w.getFreeBytes()-request.uncommittedBytes < minWindowBytes
	switch {
	case isAlone:
		s.virtualTime, fairBytes = max(s.virtualTime, m.finishTime), request.fetchedBytes
	case isFirst && !isPaced:
		s.virtualTime = max(s.virtualTime, m.finishTime)
		fairBytes = max(fairBytes, min(w.getFreeBytes(), w.limitBytes/w.waiterCount))
	case isExempt, s.disk.limit == 0 && fairBytes >= request.writeBytes:
	case !request.hasProposals && (request.needsEntry || w.getFreeBytes() <= 0 && now-w.grantTime >= probeInterval):
		w.grantTime = now
		return true, 0
	case isFirst:
		return false, turnTime - now
	default:
		return false, 0
	}
	if s.disk.limit > 0 {
		fairBytes = min(fairBytes, int(s.disk.limit*turnDuration.Seconds()))
	}
	m.withdrawLocked()
	m.hasDueTime = false
	m.grantedBytes = max(min(fairBytes, request.fetchedBytes), request.writeBytes, maxExemptBytes)
	w.reservedBytes, w.grantTime = w.reservedBytes+m.grantedBytes, now
	m.chargeLocked(m.grantedBytes, now)
	return true, 0
}

// getPacingDelayLocked returns how long byteCount takes at the log's limit, or zero without a limit.
func (s *Scheduler) getPacingDelayLocked(byteCount int) time.Duration {
	if s.disk.limit == 0 {
		return 0
	}
	return min(time.Duration(float64(byteCount)/s.disk.limit*float64(time.Second)), maxEntryDelay)
}

// chargeLocked moves pacedTime by byteCount, which is negative for the unused part of a grant.
func (m *member) chargeLocked(byteCount int, now time.Duration) {
	s := m.scheduler
	if s.disk.limit == 0 {
		return
	}
	// Unused time accumulates up to what the largest waiting write needs, and one turn.
	maxWriteBytes := m.writeBytes
	for _, waiter := range s.waiters {
		maxWriteBytes = max(maxWriteBytes, waiter.writeBytes)
	}
	startTime := max(s.pacedTime, now-turnDuration-s.getPacingDelayLocked(maxWriteBytes))
	s.pacedTime = min(startTime+s.getPacingDelayLocked(byteCount), now+maxEntryDelay)
}

func (m *member) addEntry(byteCount int, now time.Duration) windowEntry {
	s := m.scheduler
	s.mu.Lock()
	defer s.unlockAndWake(now)
	s.disk.byteCount += byteCount
	if m.grantedBytes > 0 { // An entry without writes does not use up the turn.
		m.chargeLocked(byteCount-m.grantedBytes, now)
		m.finishTime += byteCount
		m.withdrawLocked()
	}
	if s.promotionDelayBytes = max(s.promotionDelayBytes-byteCount, 0); s.promotionDelayBytes == 0 {
		s.promoteWaiterLocked()
	}
	return m.window.addEntry(byteCount)
}

// addSharedEntry charges an entry to grantee. An entry of small writes can also log large values of conflicts,
// which the evaluator's rate limits bound. That excess delays the next large write instead, and does not accumulate.
func (p *Pipeline[C]) addSharedEntry(byteCount int, now time.Duration) windowEntry {
	m, large, s := p.grantee, p.largeMember, p.member.scheduler
	if excessBytes := byteCount - m.grantedBytes; m != large && m.grantedBytes > 0 && excessBytes >= admission.MinLargeWriteBytes {
		s.mu.Lock()
		if m.finishTime -= excessBytes; !large.hasDueTime {
			large.finishTime = max(large.finishTime, s.virtualTime+excessBytes)
		}
		s.mu.Unlock()
	}
	return m.addEntry(byteCount, now)
}

func (m *member) recordCommit(entry windowEntry, duration, now time.Duration) {
	m.scheduler.mu.Lock()
	defer m.scheduler.unlockAndWake(now)
	entry.recordCommit(duration, now)
}
