// Package sim runs code written for the task model of package env under a
// seeded scheduler, in simulated time, on simulated disks.
//
// Exactly one task runs at any moment, and every choice (task order, latency,
// what a power loss keeps) comes from one seed. A failure that takes a rare
// interleaving is therefore found by trying seeds and replayed from its seed.
// Time advances only between tasks, so an idle hour costs nothing.
package sim

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/finchline/splitkv/internal/base/ids"
)

// epoch is the true wall-clock time at which every simulation starts.
const epoch ids.Timestamp = 1_800_000_000_000_000

// Scheduler orders the tasks of all processes. It is not safe for concurrent use.
type Scheduler struct {
	random       *rand.Rand
	elapsed      time.Duration
	events       eventHeap
	lastSequence uint64
	traceHash    uint64

	running *coroutine // nil between tasks and in a task that has no process
	idle    []*coroutine
}

// NewScheduler returns a scheduler whose choices depend only on seed.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 0))}
}

// Rand returns the source of all the simulation's choices.
func (s *Scheduler) Rand() *rand.Rand { return s.random }

// Elapsed returns the simulated time since the start.
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// Now returns the true wall-clock time, from which a process's clock may differ.
func (s *Scheduler) Now() ids.Timestamp { return epoch.Add(s.elapsed) }

// DrawDuration returns a uniformly random duration in [low, high].
func (s *Scheduler) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// After runs task, which belongs to no process, after exactly delay. Tasks
// that are due at the same time run in the order of the calls.
func (s *Scheduler) After(delay time.Duration, task func()) (cancel func()) {
	return s.schedule(delay, &event{task: task}).cancel
}

// RunFor runs tasks until duration has passed.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs tasks until condition holds, which it tests between tasks, and
// reports whether that happened within timeout. A task must not call it.
func (s *Scheduler) RunUntil(condition func() bool, timeout time.Duration) bool {
	defer s.stopIdleCoroutines()
	deadline := s.elapsed + max(timeout, 0) // The clock is monotonic.
	for !condition() {
		if len(s.events) == 0 || s.events[0].due > deadline {
			s.elapsed = deadline
			return condition()
		}
		s.runEvent(heap.Pop(&s.events).(*event))
	}
	return true
}

// Trace adds data to the trace hash.
func (s *Scheduler) Trace(data []byte) { s.mixTrace(xxhash.Sum64(data)) }

// TraceHash summarizes the order and time of all tasks so far, and all data
// given to Trace. Two runs from one seed must agree on it.
func (s *Scheduler) TraceHash() uint64 { return s.traceHash }

func (s *Scheduler) mixTrace(value uint64) {
	const fnvPrime = 0x100000001b3
	s.traceHash = (s.traceHash ^ value) * fnvPrime
}

func (s *Scheduler) schedule(delay time.Duration, e *event) *event {
	s.lastSequence++
	e.due, e.sequence = s.elapsed+max(delay, 0), s.lastSequence
	heap.Push(&s.events, e)
	return e
}

func (s *Scheduler) runEvent(e *event) {
	s.elapsed = e.due
	s.mixTrace(e.sequence)
	s.mixTrace(uint64(e.due))
	switch {
	case e.task == nil && e.sleeper == nil: // canceled
	case e.process == nil:
		e.task()
	case e.process.killed:
		if e.sleeper != nil {
			s.resumeCoroutine(e.sleeper)
		}
	case e.process.paused:
		e.process.deferred = append(e.process.deferred, e)
	case e.sleeper != nil:
		s.resumeCoroutine(e.sleeper)
	default:
		s.startCoroutine(e.process, e.task)
	}
}

// event starts a task or wakes one that sleeps.
type event struct {
	due      time.Duration
	sequence uint64
	process  *Process
	task     func()
	sleeper  *coroutine
}

func (e *event) cancel() { e.task = nil }

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}
