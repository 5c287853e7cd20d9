package simulation

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// On two cores this package nears the default timeout of go test, and a larger heap saves a quarter of its CPU.
// More cores run more simulations at once, whose memory would add up.
func TestMain(m *testing.M) {
	if runtime.GOMAXPROCS(0) <= 4 {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(5 << 30) // The tests of large values would otherwise take 11 GB.
	}
	m.Run()
}
