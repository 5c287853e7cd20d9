package directory

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// addressBook maps node IDs to addresses. It is safe for concurrent use.
type addressBook struct {
	learnCount atomic.Uint64
	// registryVersion changes with each registry record.
	registryVersion atomic.Uint64

	mu    sync.RWMutex
	nodes map[ids.NodeID]*directorypb.Entry // the registry
	// learned holds handshake addresses that the registry lacks. They let a node
	// come back at a new address while the system shard is down.
	learned map[ids.NodeID]string
	// joinIDs lists the nodes that have answered at the join addresses.
	joinIDs []ids.NodeID
}

func (b *addressBook) get(id ids.NodeID) string {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if address, ok := b.learned[id]; ok {
		return address
	}
	return b.nodes[id].GetNode().GetAddress()
}

func (b *addressBook) learn(id ids.NodeID, address string) {
	if address == "" || address == b.get(id) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.learned[id] = address; address == b.nodes[id].GetNode().GetAddress() {
		delete(b.learned, id)
	}
	b.learnCount.Add(1)
}

// register applies a registry record. A learned address survives unless the
// record confirms it or shows that the node has moved.
func (b *addressBook) register(entry *directorypb.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	node, id := entry.Node, ids.NodeID(entry.Node.Id)
	if previous := b.nodes[id]; b.learned[id] == node.Address || previous != nil && previous.Node.Address != node.Address {
		delete(b.learned, id)
	}
	b.nodes[id] = entry
	b.registryVersion.Add(1)
}

// revertToRegistry deletes the learned address of each registered node other than selfID.
func (b *addressBook) revertToRegistry(selfID ids.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.learned {
		if id != selfID && b.nodes[id] != nil {
			delete(b.learned, id)
			b.learnCount.Add(1)
		}
	}
}

func (b *addressBook) addJoinID(id ids.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(b.joinIDs, id) {
		b.joinIDs = append(b.joinIDs, id)
	}
}

func (b *addressBook) listJoinIDs() []ids.NodeID {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Clip(b.joinIDs)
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

// getEntry returns nil unless id is registered.
func (b *addressBook) getEntry(id ids.NodeID) *directorypb.Entry {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.nodes[id]
}

func (b *addressBook) isRemoved(id ids.NodeID) bool {
	return b.getEntry(id).GetNode().GetState() == pb.Node_STATE_REMOVED
}

// listNodes returns the registry in ID order, without removed nodes.
func (b *addressBook) listNodes() []*pb.Node {
	return b.selectNodes(func(*directorypb.Entry) bool { return true })
}

// selectNodes returns those of listNodes whose entries match.
func (b *addressBook) selectNodes(matches func(*directorypb.Entry) bool) []*pb.Node {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var nodes []*pb.Node
	for _, id := range slices.Sorted(maps.Keys(b.nodes)) {
		if entry := b.nodes[id]; entry.Node.State != pb.Node_STATE_REMOVED && matches(entry) {
			nodes = append(nodes, entry.Node)
		}
	}
	return nodes
}
