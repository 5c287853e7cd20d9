//go:build !linux

package hugepage

import "context"

// ManageHeap does nothing outside Linux.
func ManageHeap(context.Context) {}
