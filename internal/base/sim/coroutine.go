package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// coroutine gives a task its own stack, so that it can wait for a simulated
// disk while other tasks run. Control passes explicitly, never in parallel.
type coroutine struct {
	process *Process
	task    func() // nil while idle
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
}

func (c *coroutine) runTasks(yield func(struct{}) bool) {
	defer func() {
		// The panic continues on the scheduler's stack, which would hide its origin.
		if value := recover(); value != nil {
			panic(fmt.Sprintf("%s: %v\n%s", c.process.name, value, debug.Stack()))
		}
	}()
	c.yield = yield
	for more := true; more; more = yield(struct{}{}) {
		c.task()
		c.task = nil
	}
}

func (s *Scheduler) startCoroutine(process *Process, task func()) {
	var c *coroutine
	if last := len(s.idle) - 1; last >= 0 {
		c, s.idle = s.idle[last], s.idle[:last]
	} else {
		c = &coroutine{}
		c.resume, c.stop = iter.Pull(c.runTasks)
	}
	c.process, c.task = process, task
	s.resumeCoroutine(c)
}

func (s *Scheduler) resumeCoroutine(c *coroutine) {
	s.running = c
	defer func() { s.running = nil }()
	c.resume()
	if c.task == nil {
		s.idle = append(s.idle, c)
	}
}

func (s *Scheduler) stopIdleCoroutines() {
	for _, c := range s.idle {
		c.stop()
	}
	s.idle = nil
}
