//go:build !linux

package hugepage

// AdviseHeap does nothing outside Linux.
func AdviseHeap() {}
