package diskio

import (
	"maps"
	"slices"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
)

// MemoryRollbackDetector is a RollbackDetector for simulations, and for a
// machine on which no file can hold one. Its zero value is the state after a reboot.
type MemoryRollbackDetector struct {
	mu              sync.Mutex
	epoch, position uint64
	peer            ids.NodeID
	isStored        bool
	peerPositions   map[ids.NodeID]PeerPosition
}

// Load implements RollbackDetector.
func (d *MemoryRollbackDetector) Load() (epoch, position uint64, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.epoch, d.position, d.isStored
}

// Store implements RollbackDetector.
func (d *MemoryRollbackDetector) Store(epoch, position uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.epoch, d.position, d.isStored = epoch, position, true
}

// LoadPeer implements RollbackDetector.
func (d *MemoryRollbackDetector) LoadPeer() ids.NodeID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.peer
}

// StorePeer implements RollbackDetector.
func (d *MemoryRollbackDetector) StorePeer(peer ids.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.peer = peer
}

// LoadPeerPositions implements RollbackDetector.
func (d *MemoryRollbackDetector) LoadPeerPositions() (positions []PeerPosition) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, peer := range slices.Sorted(maps.Keys(d.peerPositions)) {
		positions = append(positions, d.peerPositions[peer])
	}
	return positions
}

// StorePeerPosition implements RollbackDetector.
func (d *MemoryRollbackDetector) StorePeerPosition(position PeerPosition) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.peerPositions == nil {
		d.peerPositions = make(map[ids.NodeID]PeerPosition)
	}
	d.peerPositions[position.Peer] = position
	return nil
}

// Close implements RollbackDetector.
func (*MemoryRollbackDetector) Close() error { return nil }
