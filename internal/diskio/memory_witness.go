package diskio

import (
	"sync"
)

// MemoryWitness is a Witness for simulations. Its zero value is the state
// after a reboot.
type MemoryWitness struct {
	mu              sync.Mutex
	epoch, position uint64
	isStored        bool
}

// Load implements Witness.
func (w *MemoryWitness) Load() (epoch, position uint64, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.epoch, w.position, w.isStored
}

// Store implements Witness.
func (w *MemoryWitness) Store(epoch, position uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.epoch, w.position, w.isStored = epoch, position, true
}
