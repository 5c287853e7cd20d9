//go:build !linux

package cputime

// ReadCores returns zeros, because the times are unknown.
func ReadCores() CoreTimes { return CoreTimes{} }
