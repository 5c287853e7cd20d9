//go:build cgo

package main

import (
	"os"
	"slices"
	"syscall"
)

// init restarts a node with a fixed mmap threshold, which glibc reads only at start-up.
// A plain `go build` lets Pebble allocate from the C heap. After one large block, glibc
// raises that threshold, and each of its arenas then keeps megabytes that were freed.
// Only init runs on the main thread, whose parent-death signal must survive.
func init() {
	const variable = "MALLOC_MMAP_THRESHOLD_"
	if executable, err := os.Executable(); err == nil && slices.Contains(os.Args, "start") && os.Getenv(variable) == "" {
		_ = os.Setenv(variable, "131072")                   // Fails only for a malformed name.
		_ = syscall.Exec(executable, os.Args, os.Environ()) // The node also works without it.
	}
}
