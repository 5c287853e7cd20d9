package env

import (
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// maxIdleWorkers bounds the goroutines that System keeps between tasks.
	maxIdleWorkers = 64
	// maxParallelCalls bounds the goroutines of one RunParallel.
	maxParallelCalls = 64
	// RunParallel starts the next call once the last has returned or has run for
	// callStagger. Calls that wait for a slow disk so overlap, and those that
	// compute do not take every core from the requests.
	callStagger = 10 * time.Millisecond
)

// System is the production Runtime. It reuses goroutines, because a new one
// regrows its stack on every trip through Raft or Pebble.
type System struct {
	start time.Time

	mu     sync.Mutex
	idle   []chan func() // last in, first out, to keep few stacks in the CPU cache
	closed bool
}

// NewSystem returns a Runtime backed by the Go scheduler and the system clock.
func NewSystem() *System { return &System{start: time.Now()} }

// Now implements Runtime.
func (*System) Now() ids.Timestamp { return ids.NewTimestamp(time.Now()) }

// Elapsed implements Runtime.
func (s *System) Elapsed() time.Duration { return time.Since(s.start) }

// Uint64 implements Runtime.
func (*System) Uint64() uint64 { return rand.Uint64() }

// HitFailpoint implements Runtime.
func (*System) HitFailpoint(string) {}

// NewYielder implements Runtime.
func (*System) NewYielder() *Yielder { return &Yielder{} }

// After implements Runtime.
func (*System) After(delay time.Duration, task func()) func() {
	timer := time.AfterFunc(delay, task)
	return func() { timer.Stop() }
}

// Go implements Runtime.
func (s *System) Go(task func()) {
	s.mu.Lock()
	last := len(s.idle) - 1
	if last < 0 {
		s.mu.Unlock()
		go s.runWorker(task)
		return
	}
	worker := s.idle[last]
	s.idle = s.idle[:last]
	s.mu.Unlock()
	worker <- task
}

// RunParallel implements Runtime.
func (*System) RunParallel(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for index := range count {
		returned := make(chan struct{})
		group.Go(func() error {
			defer close(returned)
			return work(index)
		})
		select {
		case <-returned:
		case <-time.After(callStagger):
		}
	}
	return group.Wait()
}

func (s *System) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = <-tasks {
		task()
		s.mu.Lock()
		if s.closed || len(s.idle) >= maxIdleWorkers {
			s.mu.Unlock()
			return
		}
		s.idle = append(s.idle, tasks)
		s.mu.Unlock()
	}
}

// Close ends the idle goroutines. Later tasks still run.
func (s *System) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, worker := range s.idle {
		close(worker)
	}
	s.idle, s.closed = nil, true
}
