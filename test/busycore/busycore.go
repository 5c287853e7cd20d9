// Package busycore shows whether code yields while every core is busy.
package busycore

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Core is the only core of a test, which must not be parallel. Another goroutine is always ready to run on it.
type Core struct {
	hasOtherRun           atomic.Bool
	stepCount, yieldCount int
}

// Occupy returns a Core, which lasts until the end of the test.
func Occupy(t testing.TB) *Core {
	core, coreCount := &Core{}, runtime.GOMAXPROCS(1)
	var other sync.WaitGroup
	other.Go(func() {
		for ; t.Context().Err() == nil; runtime.Gosched() {
			core.hasOtherRun.Store(true)
		}
	})
	t.Cleanup(func() {
		other.Wait()
		runtime.GOMAXPROCS(coreCount)
	})
	return core
}

// RunStep computes for the time slice of an env.Yielder, which is a tenth of the Go scheduler's.
func (c *Core) RunStep() {
	if c.stepCount++; c.hasOtherRun.Load() {
		c.yieldCount++
	}
	for start := time.Now(); time.Since(start) < time.Millisecond; {
		continue
	}
	c.hasOtherRun.Store(false)
}

// GetYieldShare returns the share of the calls of RunStep before which the caller had left the core.
func (c *Core) GetYieldShare() float64 { return float64(c.yieldCount) / float64(c.stepCount) }
