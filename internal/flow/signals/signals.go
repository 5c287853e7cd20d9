// Package signals describes the state of a node's resources, and what a shard's
// load costs them. Admission, splits, leadership and placement all decide on these values.
//
// Each resource has one signal: the time that work waits for it. Utilization
// does not show overload, because batches grow with the load. It only tells a
// resource that the node's own work saturates from one that is slow, which no split relieves.
package signals

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Resources is a recent reading of one node's resources.
type Resources struct {
	// RunQueueDelay is the CPU's signal: the p99 of the waits of tasks for a core.
	RunQueueDelay time.Duration
	// CPUUtilization is the fraction of its cores that the process uses.
	CPUUtilization float64
	// CoreUtilization also counts the kernel's and other processes' use of those cores.
	CoreUtilization float64
	// AvailableCPUShare is the CPUUtilization that the process could reach, by CoreUsage.EstimateAvailableShare. Zero is unknown.
	AvailableCPUShare float64

	// DiskWait is the mean wait of writes for the disk's bandwidth.
	DiskWait time.Duration
	// DiskUtilization is the fraction of the disk's bandwidth that writes need.
	DiskUtilization float64
	// DiskLogShare is the part of that bandwidth that the log takes.
	DiskLogShare float64
	// DiskBytesPerSecond is that bandwidth, or zero while it is unknown.
	DiskBytesPerSecond float64
	// StoragePressure is the highest backlog of flushes and compactions in any store. At 1, writes stop.
	StoragePressure float64
	DiskFreeBytes   int64

	// NetworkWait is how much longer than the shortest the round trips to most peers take.
	NetworkWait time.Duration
	// IsLinkFull means that the node's own entries cause that wait. Its writes then queue in the link before they do in a shard.
	IsLinkFull bool

	// Saturated is the result of the node's NodeDetector.
	Saturated pb.Resource
}
