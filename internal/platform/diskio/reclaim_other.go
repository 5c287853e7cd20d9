//go:build !linux

package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// ReclaimGradually returns system itself outside Linux.
func ReclaimGradually(system vfs.FS) vfs.FS { return system }
