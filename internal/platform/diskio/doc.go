// Package diskio holds what a node needs from its disk beyond a file system.
//
// A RollbackDetector detects a disk that was replaced by an older copy of itself, and
// the file functions make a change durable. Scheduler and ReclaimGradually wrap
// the real file system, to share its bandwidth and to spread the cost of large
// deletions; they use real time, so a simulation does without them.
package diskio
