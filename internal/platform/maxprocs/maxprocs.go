// Package maxprocs runs a process on the fewest of Go's processors that keep up with its load.
//
// While a processor is idle, each goroutine that becomes runnable wakes another thread. That
// costs more than most of a node's tasks, and moves their data between caches. On one
// processor, a round's tasks run in turn on one thread. See journal/rounds.md.
package maxprocs

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/platform/cputime"
	"github.com/finchline/splitkv/internal/platform/runqueue"
)

// savedCoreCount is GOMAXPROCS from before the present limit, and zero without a limit.
var savedCoreCount atomic.Int64

// GetCoreCount returns what GOMAXPROCS would be without a limit.
func GetCoreCount() int { return max(runtime.GOMAXPROCS(0), int(savedCoreCount.Load())) }

// IsLimited reports whether the process leaves some of its cores unused.
func IsLimited() bool { return savedCoreCount.Load() != 0 }

// FollowLoad adjusts GOMAXPROCS until ctx ends. Anything that is sized by GOMAXPROCS must
// read it before. The environment variable GOMAXPROCS turns this off, like the runtime's own updates.
func FollowLoad(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" || runtime.GOMAXPROCS(0) == 1 {
		return
	}
	defer setLimit(0)
	var s scaler
	var cycle gcCycle
	for ctx.Err() == nil {
		requests.endSample(IsLimited())
		s.update(sample{time.Now(), cputime.Read(), runqueue.ReadDelays()}, runtime.GOMAXPROCS(0))
		// GOMAXPROCS cannot change during a collection, so this starts each one without a limit.
		if cycle.update(); s.limit != 0 && cycle.isEnding() {
			setLimit(0)
			runtime.GC()
			cycle.update()
			s.discardSamples()
		}
		setLimit(s.limit)
		select {
		case <-time.After(s.getSampleInterval()):
		case <-bursts:
			s.liftLimit(time.Now())
			s.discardSamples()
		}
	}
}

// setLimit takes zero for no limit. Only a change stops the world.
func setLimit(processorCount int) {
	if processorCount != 0 {
		savedCoreCount.CompareAndSwap(0, int64(runtime.GOMAXPROCS(0)))
		runtime.GOMAXPROCS(processorCount)
	} else if IsLimited() {
		runtime.SetDefaultGOMAXPROCS()
		savedCoreCount.Store(0)
	}
}
