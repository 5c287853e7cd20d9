// Package signals describes the state of a node's resources. Admission, splits,
// leadership and placement all decide on these values.
package signals

import "time"

// Resources is a recent reading of one node's resources.
type Resources struct {
	// CPUUtilization is the fraction of the process's cores in use.
	CPUUtilization float64
	// RunQueueDelay is the p99 of the waits of tasks for a core.
	RunQueueDelay time.Duration
	// DiskUtilization is the fraction of the disk's bandwidth that writes need.
	DiskUtilization float64
	DiskFreeBytes   int64
}
