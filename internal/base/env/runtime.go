// Package env is the injection point for time, randomness and concurrency.
//
// Code below the gRPC server is written as tasks: functions that may block on
// the file system but never on another task. It starts no goroutine, reads no
// clock and draws no random number except through a Runtime, and it does not
// let map order affect its behavior. A simulation can therefore run a whole
// cluster on one goroutine and replay it from a seed.
package env

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Runtime schedules tasks and supplies time and randomness. Its methods are
// safe for concurrent use, and Go and After never run a task before they return.
type Runtime interface {
	// Now reads the wall clock, which may be wrong and may jump.
	Now() ids.Timestamp
	// Elapsed reads a monotonic clock with an arbitrary origin.
	Elapsed() time.Duration
	// Go runs task concurrently with the caller.
	Go(task func())
	// After runs task once delay has passed, unless cancel is called first.
	After(delay time.Duration, task func()) (cancel func())
	// RunParallel calls work for each index in [0, count), so that the calls'
	// I/O overlaps, and returns an error of one of them once none is running.
	// The calls must not wait for each other: a simulation runs them in turn.
	RunParallel(count int, work func(index int) error) error
	// NewYielder returns the Yielder for one class of work. In a simulation, it is nil.
	NewYielder() *Yielder
	// Uint64 returns a random number, so a Runtime is a math/rand/v2 Source.
	Uint64() uint64
	// HitFailpoint marks a named failpoint beside a durable step. It does nothing
	// in production; a simulation may cut the node's power there.
	HitFailpoint(failpoint string)
}

// Jitter returns a random duration in [0, limit).
func Jitter(runtime Runtime, limit time.Duration) time.Duration {
	return time.Duration(runtime.Uint64() % uint64(limit))
}
