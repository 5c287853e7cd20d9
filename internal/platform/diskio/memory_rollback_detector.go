package diskio

import (
	"sync"
)

// MemoryRollbackDetector is a RollbackDetector for simulations. Its zero value is the state
// after a reboot.
type MemoryRollbackDetector struct {
	mu              sync.Mutex
	epoch, position uint64
	isStored        bool
}

// Load implements RollbackDetector.
func (w *MemoryRollbackDetector) Load() (epoch, position uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.epoch, w.position, w.isStored
}

// Store implements RollbackDetector.
func (w *MemoryRollbackDetector) Store(epoch, position uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.epoch, w.position, w.isStored = epoch, position, true
}
