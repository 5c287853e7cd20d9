package heap

import (
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// limitStepBytes keeps changes of the limit rare, because each stops the world.
const limitStepBytes = 16 << 20

// SetLimit makes the collector keep the process's memory below limitBytes, or below
// GOMEMLIMIT if that is lower. Call it before FollowAllocation.
func SetLimit(limitBytes int64) { debug.SetMemoryLimit(min(limitBytes, debug.SetMemoryLimit(-1))) }

// GetLiveBytes returns the size of the heap that the last collection kept.
func GetLiveBytes() int64 { return int64(readUsage().liveBytes) }

// deductForeignMemory lowers the runtime's limit by one step, and by the memory that it does not know of: the
// pages of the binary and, in a build with cgo, Pebble's allocations from the C heap, which keeps what it frees.
func (u usage) deductForeignMemory(limitBytes uint64) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	status, _ := process.NewStatus() // is zero after an error
	// The runtime may have grown or shrunk during that reading.
	knownBytes := max(u.getRuntimeBytes(), readUsage().getRuntimeBytes())
	foreignBytes := min(max(status.RssAnon, knownBytes)-knownBytes+status.RssFile+limitStepBytes, limitBytes/4)
	if next := limitBytes - foreignBytes; max(next, u.limitBytes)-min(next, u.limitBytes) > limitStepBytes {
		debug.SetMemoryLimit(int64(next))
	}
}

func (u usage) getRuntimeBytes() uint64 { return u.totalBytes - u.releasedBytes }
