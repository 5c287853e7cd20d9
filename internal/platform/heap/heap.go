// Package heap keeps garbage collections, page faults and TLB misses off the
// request path.
//
// Most Linux distributions give transparent huge pages only to memory that asks
// for them, and the Go runtime does not ask. In a virtual machine, the first
// touch of a small page costs 4 to 20 microseconds, and each TLB miss two page
// walks. The first touch of a huge page stalls its goroutine for up to 10
// milliseconds, so a busy process touches pages before it needs them. See
// journal/write-path.md and journal/gc-pacing.md.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The heap is populated beyond its size by what the process allocates in
	// marginDuration, up to maxMarginBytes. An idle process populates nothing.
	marginDuration        = 4 * time.Second
	maxMarginBytes        = 512 << 20
	minBusyBytesPerSecond = 4 << 20
)

// getHugePages is cheap only before the heap has grown.
var getHugePages = sync.OnceValue(adviseHugePages)

// UseHugePages backs the heap with huge pages. Call it at start-up.
func UseHugePages() { getHugePages() }

// FollowAllocation calls UseHugePages. Until ctx ends, it then paces the
// collector by the allocation rate, and populates pages ahead of the heap's growth.
func FollowAllocation(ctx context.Context) {
	pages := getHugePages()
	go func() {
		pacer, isPaced := gcPacer{percent: defaultGCPercent}, os.Getenv("GOGC") == ""
		current := readUsage()
		limitBytes := current.limitBytes
		pacer.limitBytes = limitBytes
		for ticks := time.Tick(sampleInterval); ctx.Err() == nil; <-ticks {
			previous := current
			current = readUsage()
			bytesPerSecond := (current.allocatedBytes - previous.allocatedBytes) * uint64(time.Second/sampleInterval)
			goalBytes := current.goalBytes
			if isPaced {
				if pacer.update(bytesPerSecond, current.liveBytes, maxprocs.GetCoreCount()) {
					debug.SetGCPercent(pacer.percent)
				}
				// After a collection, the sampled goal is the new live heap times the old GOGC.
				goalBytes = pacer.getGoalBytes()
			}
			if current.mappedBytes+current.releasedBytes > limitBytes/8*7 {
				pages.withdraw()
			}
			// A burst can fill the other half before the next sample.
			if current.mappedBytes+current.releasedBytes > limitBytes/2 {
				current.deductForeignMemory(limitBytes)
			}
			// Without an idle core, the margin would come out of the first seconds of an overload.
			if bytesPerSecond >= minBusyBytesPerSecond && (maxprocs.IsLimited() || env.HasIdleCore()) {
				marginBytes := min(bytesPerSecond*uint64(marginDuration/time.Second), maxMarginBytes)
				pages.populate(current.mappedBytes, min(current.mappedBytes+marginBytes, getRetainedBytes(goalBytes)))
			}
		}
	}()
}

// Reserve prepares for a known burst of allocation. It collects, populates headroomBytes
// beyond the live heap, and keeps the heap within that memory while two thirds of it
// hold the live objects. restore returns to the previous setting.
func Reserve(headroomBytes uint64) (restore func()) {
	runtime.GC()
	liveBytes := readUsage().liveBytes
	goalBytes := liveBytes + headroomBytes
	setPercent := func() int { return debug.SetGCPercent(max(int(100*goalBytes/liveBytes)-100, defaultGCPercent/2)) }
	previous := setPercent()
	getHugePages().populate(0, getRetainedBytes(goalBytes))
	stop := make(chan struct{})
	go func() {
		// A fixed GOGC would multiply each growth of the live heap, into pages that were never touched.
		for ticks := time.Tick(sampleInterval); ; {
			select {
			case <-stop:
				return
			case <-ticks:
			}
			if current := readUsage().liveBytes; current != liveBytes {
				liveBytes = current
				setPercent()
			}
		}
	}()
	return func() {
		stop <- struct{}{}
		debug.SetGCPercent(previous)
	}
}

// getRetainedBytes returns about how much memory the runtime keeps for a goal.
// It counts the pages beyond that as released, so it would never return them.
func getRetainedBytes(goalBytes uint64) uint64 { return goalBytes + goalBytes/8 }

type usage struct{ allocatedBytes, liveBytes, goalBytes, limitBytes, releasedBytes, totalBytes, mappedBytes, freeBytes uint64 }

func readUsage() usage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	result := usage{
		allocatedBytes: samples[0].Value.Uint64(), liveBytes: samples[1].Value.Uint64(), goalBytes: samples[2].Value.Uint64(),
		limitBytes: samples[3].Value.Uint64(), releasedBytes: samples[4].Value.Uint64(), totalBytes: samples[5].Value.Uint64(),
		freeBytes: samples[8].Value.Uint64(),
	}
	for _, sample := range samples[6:] {
		result.mappedBytes += sample.Value.Uint64()
	}
	return result
}
