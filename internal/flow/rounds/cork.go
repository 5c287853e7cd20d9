// Package rounds makes a busy node's shards share their packets, syncs and wake-ups.
//
// A Pacer says when the node reads its clients. All shards then work at the same
// time, and a Cork holds back their output until the last has finished. So each
// step of a round costs one log sync and one frame for each peer, whatever the
// number of shards. Both affect only when work is done. See journal/rounds.md.
package rounds

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
)

// maxCorkDuration bounds the delay that a slow or stuck shard adds to the output of the others.
const maxCorkDuration = time.Millisecond

// Cork defers flushes while several tasks may still add output to them. It is
// safe for concurrent use, and a nil Cork defers nothing.
type Cork struct {
	runtime env.Runtime
	// isBypassed makes DeferFlush defer nothing. The Pacer sets it.
	isBypassed atomic.Bool

	mutex     sync.Mutex
	taskCount int
	flushes   []func()
	// cancelTimeout is set while there are flushes.
	cancelTimeout func()
}

// NewCork returns a Cork with no tasks.
func NewCork(runtime env.Runtime) *Cork { return &Cork{runtime: runtime} }

// BeginTasks announces count sources of output. EndTasks must follow.
func (c *Cork) BeginTasks(count int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.taskCount += count
}

// EndTasks runs the deferred flushes if no other task is left.
func (c *Cork) EndTasks(count int) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	c.taskCount -= count
	isDue := c.taskCount == 0 && len(c.flushes) > 0
	if c.mutex.Unlock(); isDue {
		c.runFlushes()
	}
}

// DeferFlush runs flush once all tasks have ended, or after maxCorkDuration. A sole task has
// nothing to share, so flush then runs before DeferFlush returns. flush must not block.
func (c *Cork) DeferFlush(flush func()) {
	if c == nil || c.isBypassed.Load() || !c.addFlush(flush) {
		flush()
	}
}

func (c *Cork) addFlush(flush func()) (isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.flushes) == 0 {
		if c.taskCount <= 1 {
			return false
		}
		c.cancelTimeout = c.runtime.After(maxCorkDuration, c.runFlushes)
	}
	c.flushes = append(c.flushes, flush)
	return true
}

func (c *Cork) runFlushes() {
	c.mutex.Lock()
	flushes := c.flushes
	c.flushes = nil
	c.cancelTimeout()
	c.mutex.Unlock()
	for _, flush := range flushes {
		flush()
	}
}

// GetRuntime returns a Runtime whose Go counts each task, from the call to the task's end.
func (c *Cork) GetRuntime() env.Runtime { return corkedRuntime{c.runtime, c} }

type corkedRuntime struct {
	env.Runtime
	cork *Cork
}

func (r corkedRuntime) Go(task func()) {
	r.cork.BeginTasks(1)
	r.Runtime.Go(func() {
		task()
		r.cork.EndTasks(1)
	})
}
