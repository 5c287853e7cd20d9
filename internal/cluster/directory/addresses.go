package directory

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// addressBook maps node IDs to addresses. It is safe for concurrent use.
type addressBook struct {
	learnCount atomic.Uint64
	// registryVersion changes with each registry record.
	registryVersion atomic.Uint64

	mu    sync.RWMutex
	nodes map[ids.NodeID]*pb.Node // the registry
	// learned holds handshake addresses that the registry lacks. They let a node
	// come back at a new address while the system shard is down.
	learned map[ids.NodeID]string
}

func (b *addressBook) get(id ids.NodeID) string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if address, ok := b.learned[id]; ok {
		return address
	}
	return b.nodes[id].GetAddress()
}

func (b *addressBook) learn(id ids.NodeID, address string) {
	if address == "" || address == b.get(id) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.learned[id] = address; address == b.nodes[id].GetAddress() {
		delete(b.learned, id)
	}
	b.learnCount.Add(1)
}

// register applies a registry record. A learned address survives unless the
// record confirms it or shows that the node has moved.
func (b *addressBook) register(node *pb.Node) {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := ids.NodeID(node.Id)
	if previous := b.nodes[id]; b.learned[id] == node.Address || previous != nil && previous.Address != node.Address {
		delete(b.learned, id)
	}
	b.nodes[id] = node
	b.registryVersion.Add(1)
}

func (b *addressBook) countNodes() int {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return len(b.nodes)
}

// listKnownIDs returns, in order, the nodes that have an address and are not known to be removed.
func (b *addressBook) listKnownIDs() []ids.NodeID {
	known := b.listLearned()
	for _, node := range b.listNodes() {
		known = append(known, ids.NodeID(node.Id))
	}
	slices.Sort(known)
	return slices.Compact(known)
}

func (b *addressBook) listLearned() []ids.NodeID {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Sorted(maps.Keys(b.learned))
}

// listNodes returns the registry in ID order, without removed nodes.
func (b *addressBook) listNodes() []*pb.Node {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var nodes []*pb.Node
	for _, id := range slices.Sorted(maps.Keys(b.nodes)) {
		if node := b.nodes[id]; node.State != pb.Node_STATE_REMOVED {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
