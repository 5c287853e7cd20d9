// Package buildinfo identifies the running binary.
package buildinfo

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain stamped into the
// binary: a tag, a pseudo-version that names the commit, or "(devel)".
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
