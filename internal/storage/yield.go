package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// yieldIntervalBytes of a flush or compaction take about yieldDuration of CPU.
	yieldIntervalBytes = 1 << 20
	yieldDuration      = time.Millisecond
	// From maxYieldingTables of Options.TableBytes on, a pause would soon cause Pressure.
	maxYieldingTables = 1.25
)

// cpuYielder lets requests go before one flush or compaction, for as long as
// the store keeps up. See journal/background-cpu.md.
type cpuYielder struct {
	store     *Store
	byteCount int
}

// countBytes records byteCount bytes of work, and may block in Options.YieldCPU.
func (y *cpuYielder) countBytes(byteCount int) {
	if y.byteCount += byteCount; y.byteCount < yieldIntervalBytes {
		return
	}
	y.byteCount = 0
	s, options := y.store, &y.store.engine.options
	if options.YieldCPU != nil && s.ReadAmplification() < urgentDepth &&
		float64(s.MemoryBytes()) < maxYieldingTables*float64(options.TableBytes) {
		options.YieldCPU(yieldDuration)
	}
}

// yieldingFile is the output of a compaction, whose loop is Pebble's.
type yieldingFile struct {
	vfs.File
	yielder cpuYielder
}

func (f *yieldingFile) Write(data []byte) (int, error) {
	f.yielder.countBytes(len(data))
	return f.File.Write(data)
}
